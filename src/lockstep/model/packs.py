"""Reads the chunks of a gang's saved files, for the ranks' launcher and for the analysis."""

import functools
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from lockstep.errors import ProgramError
from lockstep.protocol.gang import SHELF_VARIABLE
from lockstep.protocol.saved_folder import Pack, digest_of


def shelf() -> Path | None:
    """Where a local run has the packs that would make its pieces large."""
    return Path(name) if (name := os.environ.get(SHELF_VARIABLE)) else None


class Chunks:
    def __init__(self, packs: Mapping[str, Pack], block_of: Callable[[str], Any]) -> None:
        """`block_of` gives a pack that is not shelved."""
        self._packs, self._block_of = packs, block_of

    def read(self, digest: bytes) -> bytes:
        name, at, nbytes = self._places[digest]
        if not self._packs[name].is_shelved:
            return bytes(self._block_of(name)[at : at + nbytes])
        if not ((folder := shelf()) and (folder / name).exists()):
            raise ProgramError(
                "the ranks' files were too large for this snapshot, and lie only in the data of "
                "the local run that made it, while it is that run's latest: resume that run"
            )
        with (folder / name).open("rb") as file:
            if digest_of(data := os.pread(file.fileno(), nbytes, at)) != digest:
                raise ProgramError(f"{folder / name}, which has the ranks' files, is damaged")
        return data

    @functools.cached_property
    def _places(self) -> dict[bytes, tuple[str, int, int]]:
        places = {}
        for name, pack in self._packs.items():
            at = 0
            for digest, nbytes in pack.chunks.items():
                places[digest], at = (name, at, nbytes), at + nbytes
        return places
