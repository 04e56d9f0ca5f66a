"""Takes wall-clock times out of LAMMPS's log, so that two runs of a script write the same bytes."""

import re

from lockstep.apps.lammps.image.files import Piece

_SECONDS = re.compile(rb"(?m)^( *\w[\w ]* CPU = |Loop time of )[\d.e+-]+")
_SUMMARY = re.compile(rb"(?m)^(Performance: |[\d.]+% CPU use with |[A-Z][a-z]+ +\| \S* +\|).*\n")


def zeroed(pieces: list[Piece]) -> list[Piece]:
    def without(data: bytes) -> bytes:
        has_times = b" CPU " in data or b"Loop time of " in data
        return _SUMMARY.sub(b"", _SECONDS.sub(rb"\g<1>0", data)) if has_times else data

    return [Piece(each.name, without(each.data), each.continues) for each in pieces]
