"""LAMMPS's files under a driver, which reads and writes them too. So they lie where it says."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

from lockstep.apps.drivers.state import places as state
from lockstep.apps.lammps.image.files import Files, ReadLater, SavedFiles
from lockstep.apps.lammps.image.places import Places
from lockstep.apps.lammps.image.streams import Stream


class _AsNamed(Places):
    """But for libraries' temporary folders, whose names are the same in every rank and run."""

    def __init__(self, private: Path) -> None:
        super().__init__()
        self.private, self.temporary = str(private), tuple[str, ...]()

    def of(self, name: str) -> str:
        name = os.path.normpath(name)
        return self.private * name.startswith(self.temporary) + name

    claim = of


class FilesInPlace(Files):
    """An image has only their streams, and temporary files. The gang keeps the others."""

    places: state.Places
    opened_before: Mapping[str, int] = {}
    """The lengths of the files that 0.10.0 had open, in the order of their opening."""

    def __init__(self, base: int, inputs: Mapping[str, Path], potentials: Path) -> None:
        super().__init__(base, inputs, potentials)
        self.private = Path.cwd()  # The session's own folder.
        self._places = self._as_named = _AsNamed(self.private)

    def full_name(self, name: str) -> str:
        return super().full_name(self.places.present(name))

    def enter(self, folder: str) -> None:
        """As in LAMMPS, `shell cd` also moves the driver."""
        with contextlib.suppress(OSError):
            os.chdir(self.full_name(folder))
            self._entered = ""

    def make_temporary(self, template: str) -> str:
        self._as_named.temporary += (os.path.normpath(template[:-6]),)
        name = super().make_temporary(template)
        Path(self._local(name)).mkdir(parents=True, exist_ok=True)
        return name

    def save(self, read_later: ReadLater) -> SavedFiles:
        self.flush()
        streams = {address: self.streams.as_it_stands(address) for address in self.streams}
        for stream in streams.values():
            stream.name = self.places.lasting(stream.name)
        private = self._as_named.private
        contents = {
            str(path).removeprefix(private): (path.read_bytes(), path.stat().st_size)
            for folder in self._temporary
            for path in sorted(Path(folder).iterdir())
        }
        temporary = [each.removeprefix(private) for each in self._temporary]
        return SavedFiles(streams, contents, entered=self._entered, temporary=temporary)

    def load(self, saved: SavedFiles) -> None:
        self.close_all()
        self._entered = saved.entered
        self._as_named.temporary += tuple(saved.temporary)
        self._temporary = [*map(self._places.of, saved.temporary)]
        for folder in self._temporary:
            Path(folder).mkdir(parents=True, exist_ok=True)
        for name, (data, _) in saved.contents.items():
            Path(self._places.of(name)).write_bytes(data)
        for address, stream in saved.streams.items():
            stream.name = self.places.present(self._locate(stream))
            self._reopen(address, stream)
        self.look_again()

    def _locate(self, stream: Stream) -> str:
        """0.10.0 has not saved the folder in which a stream was opened."""
        ending = os.path.normpath(f"/{stream.name}")
        fitting = [name for name in reversed([*self.opened_before]) if name.endswith(ending)]
        if Path(stream.name).is_absolute() or not (fitting and stream.writes):
            return stream.name
        return max(fitting, key=lambda name: self.opened_before[name] == stream.position)

    def look_again(self) -> None:
        """All ranks call it together, and learn of the files that the driver has written."""
        self._has_news = True
        self.share_names()

    def to_keep_open(self) -> list[str]:
        """What `flush` has emptied: the open files, and the programs that compress them."""
        streams = self.streams.values()
        programs = [word for each in streams if each.program for word in each.program.split()[:1]]
        names = [self._places.of(each.name) for each in streams if each.writes]
        return names + programs + ["sh"] * bool(programs)

    def _open_at(self, address: int, stream: Stream, mode: str) -> int:
        """The driver may change its folder while the file is open."""
        if os.path.lexists(stream.name) and not self.is_temporary(stream.name):
            stream.name = str(Path(self._places.of(stream.name)).absolute())
        return super()._open_at(address, stream, mode)

    def _prepare_to_write(self, name: str, appends: bool) -> None:
        """Python opens it first, so that the rank knows of it."""
        path, self._has_news = Path(self._places.of(name)), True
        if not name.startswith("/dev/"):
            path.open("ab" if appends else "wb").close()
