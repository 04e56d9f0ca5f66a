"""LAMMPS's files under a driver, which reads and writes them too. So they lie where it says."""

import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from lockstep.apps.lammps.image.files import Files, ReadLater, SavedFiles
from lockstep.apps.lammps.image.places import Places


class _AsNamed(Places):
    def of(self, name: str) -> str:
        return os.path.normpath(name)

    claim = of


class FilesInPlace(Files):
    """An image has only their streams. The gang keeps their contents."""

    def __init__(self, base: int, inputs: Mapping[str, Path], potentials: Path) -> None:
        super().__init__(base, inputs, potentials)
        self._places = _AsNamed()

    def save(self, read_later: ReadLater) -> SavedFiles:
        self.flush()
        streams = {address: self._as_it_stands(address) for address in self._streams}
        return SavedFiles(streams, {}, entered=self._entered)

    def load(self, saved: SavedFiles) -> None:
        self.close_all()
        self._entered = saved.entered
        for address, stream in saved.streams.items():
            self._reopen(address, stream)
        self.look_again()

    def look_again(self) -> None:
        """All ranks call it together, and learn of the files that the driver has written."""
        self._has_news = True
        self.share_names()

    def to_keep_open(self) -> list[str]:
        """What `flush` has emptied: the open files, and the programs that compress them."""
        streams = self._streams.values()
        programs = [word for each in streams if each.program for word in each.program.split()[:1]]
        return [each.name for each in streams if each.writes] + programs + ["sh"] * bool(programs)

    def _prepare_to_write(self, name: str, appends: bool) -> None:
        """Python opens it first, so that the rank knows of it."""
        path, self._has_news = Path(name), True
        if path.is_symlink() and (earlier := self._travelling(name)) and path.samefile(earlier):
            path.unlink()
            shutil.copyfile(earlier if appends else os.devnull, path)
        if not name.startswith("/dev/"):
            path.open("ab" if appends else "wb").close()
