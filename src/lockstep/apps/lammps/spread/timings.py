"""Takes wall-clock times out of LAMMPS's log, so that two runs of a script write the same bytes."""

import re

from lockstep.apps.lammps.image.files import Files, Piece

_SECONDS = re.compile(rb"(?m)^( *\w[\w ]* CPU = |Loop time of )[\d.e+-]+")
_SUMMARY = re.compile(rb"(?m)^(Performance: |[\d.]+% CPU use with |[A-Z][a-z]+ +\| \S* +\|).*\n")


def zeroed(files: Files) -> list[Piece]:
    """Takes their pieces. What an appended file held before the run stays as it is."""

    def without(piece: Piece) -> bytes:
        start = files.inherited.pop(piece.name, 0) * piece.continues
        data = piece.own_bytes[start:]
        if b" CPU " not in data and b"Loop time of " not in data:
            return piece.own_bytes
        return piece.own_bytes[:start] + _SUMMARY.sub(b"", _SECONDS.sub(rb"\g<1>0", data))

    return [Piece(each.name, without(each), each.continues) for each in files.take_pieces()]
