"""The files that a script's other ranks have: who has each, and copies for a rank that reads one.

Each rank writes into a folder of its own. Names are those of `Places`.
See journal/files-of-other-ranks.md.
"""

import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import IO, NamedTuple

from lockstep.apps.lammps.image import ranks


class Copy(NamedTuple):
    data: bytes
    taken: int | None  # So many of those bytes are in pieces.


class Holdings(NamedTuple):
    """What one rank tells the others after a command."""

    names: list[str]
    begun: Mapping[str, bool]
    """Those that it has opened to write meanwhile, and whether only to append."""
    writing: set[str]
    """Those that it has open."""


class Succession(NamedTuple):
    """Another rank has gone on with a file that one had closed."""

    name: str
    before: int
    heir: int | None  # If it has appended.


class OtherRanks:
    def __init__(self) -> None:
        self.names: set[str] = set()  # Those that they have told, and that this rank lacks.
        self._holders: dict[str, list[int]] = {}
        self.told: list[str] = []  # Those of this rank that they know of.
        self._copies: dict[str, list[IO[bytes]]] = {}

    def share(self, own: Holdings) -> list[Succession]:
        """All ranks call it together, and get the same."""
        self._copies.clear()
        is_shared = any(self._holders.get(name) != [ranks.number()] for name in own.begun)
        if not ranks.anywhere(is_shared or own.names != self.told):
            return []
        self._holders, successions = ranks.broadcast(_settled(ranks.gather(own)))
        self.told = sorted(name for name, each in self._holders.items() if ranks.number() in each)
        self.names = self._holders.keys() - self.told
        return successions

    def copy_of(self, name: str, is_steady: bool) -> Path | None:
        """For a file that this rank lacks, or has only opened. It lasts until the next `share`.

        The first rank may have begun the file since then, so it is asked about any name.
        """
        if is_steady and name in self._copies:
            return Path(self._copies[name][-1].name)
        holders = self._holders.get(name, [0])
        found = None
        for holder in (each for each in holders if each != ranks.number()):
            found = ranks.ask(holder, name) or found
            if found and found.data:
                break
        if found is None:
            return None
        file = tempfile.NamedTemporaryFile()  # noqa: SIM115
        self._copies.setdefault(name, []).append(file)
        file.write(found.data)
        file.flush()
        return Path(file.name)


def _settled(everyone: list[Holdings]) -> tuple[dict[str, list[int]], list[Succession]]:
    holders: dict[str, list[int]] = {}
    for rank, each in enumerate(everyone):
        for name in each.names:
            holders.setdefault(name, []).append(rank)
    successions = []
    for name, own in holders.items():
        if own[1:] and (later := [rank for rank in own if name in everyone[rank].begun]):
            heir = later[0] if all(everyone[rank].begun[name] for rank in later) else None
            done = [e for e in own if e not in later and name not in everyone[e].writing]
            successions += [Succession(name, rank, heir) for rank in reversed(done)]
            holders[name] = [rank for rank in own if rank not in done]
    return holders, successions
