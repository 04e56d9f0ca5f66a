"""Follows one node's working folder from the last saved step on. It reads only what changed."""

import contextlib
import os
import stat
from collections import defaultdict
from collections.abc import Callable

from msgspec import structs

from lockstep.errors import ProgramError
from lockstep.protocol.saved_folder import CHUNK_BYTES, FOLDER, Entry, Kind, Maker
from lockstep.worker.gang.files import versions
from lockstep.worker.gang.files.building import Saved
from lockstep.worker.gang.files.stand_ins import StandIns
from lockstep.worker.gang.files.tree import Tree
from lockstep.worker.gang.files.versions import ABSENT, Sample, Stamp, Version

INPUT = Version(Entry(Kind.FILE, b"as in the bundle"))
_FOLDER = Version(FOLDER)

Lacks = Callable[[bytes], bool]
"""Whether the chunk with that digest has to be stored."""


class Watch:
    def __init__(self, tree: Tree, saved: Saved, guards: StandIns) -> None:
        """For a folder that has just been built."""
        self._tree, self._guards = tree, guards
        self.unpublished = {*saved.unpublished}
        self.saved: dict[bytes, Version] = {}  # As the last step left them.
        self.changed: dict[bytes, Version] = {}  # Since then. Some may have changed back.
        self.chunks: dict[bytes, bytes] = {}  # Those of their chunks that are needed, by digest.
        self.open: set[bytes] = set()  # For writing, at the last look.
        self._written: set[bytes] | None = None
        stamps = tree.scan()
        self._stand_ins = {n for n, stamp in stamps.items() if self.is_stand_in(stamp)}
        for name, stamp in stamps.items():
            if not tree.is_of_a_log(name):
                self.saved[name] = _FOLDER if stat.S_ISDIR(stamp.mode) else INPUT
        for name, entry in saved.entries.items():
            self.saved[name] = self._as_built(name, entry, name in stamps)
        self.stamps = stamps
        clock = tree.await_tick() if stamps else 0
        self._doubtful = {name for name, stamp in stamps.items() if stamp.touched_ns >= clock}
        self._doubtful -= self._stand_ins
        self._twins = _twins(stamps)

    def renew_inputs(self) -> None:
        """A resume may bring other bytes for one of which ranks have changed only the mode."""
        for name, (entry, *_) in self.saved.items():
            if entry.is_as_given and name in self._tree.inputs and name not in self._stand_ins:
                with (path := self._tree.path_of(name)).open("rb") as file:
                    if not self._has_bytes_of_input(name, file.fileno()):
                        path.unlink()
                        self._tree.give_input(name)
                        path.chmod(entry.mode)

    def now(self, name: bytes) -> Version:
        return self.changed.get(name) or self.saved.get(name, ABSENT)

    def is_stand_in(self, stamp: Stamp) -> bool:
        return stamp.inode in self._guards.inodes

    def doubt(self, name: bytes) -> None:
        """The next look reads it."""
        self._doubtful.add(name)

    def look(self, lacks_for: Callable[[bytes, Stamp], Lacks | None]) -> set[bytes]:
        """Returns the names that differ from the last look.

        `lacks_for` gives None for a file that another node holds, until it has changed here.
        """
        clock, before = self._tree.now_ns(), self.stamps
        self.stamps = stamps = self._tree.scan()
        twins, self._twins = self._twins, _twins(stamps)
        for name in self._stand_ins & stamps.keys() & before.keys():  # It may have been moved back.
            before[name] = structs.replace(before[name], touched_ns=stamps[name].touched_ns)
        names = {name for name, stamp in stamps.items() if before.get(name) != stamp}
        names |= {name for name, _ in twins.items() ^ self._twins.items()}
        if any(n in self._stand_ins or self.is_stand_in(stamps[n]) for n in names & stamps.keys()):
            raise self._guards.ask_for_more()
        names |= self._doubtful | (before.keys() - stamps.keys())
        self._doubtful, self.open, self._written, differing = set(), set(), None, set()
        for name in sorted(names):
            version = ABSENT
            if stamp := stamps.get(name):
                with contextlib.suppress(FileNotFoundError):  # A monitor may be at work.
                    version = self._read(name, stamp, lacks_for)
                if stamp.touched_ns >= clock or name in self.open:
                    self._doubtful.add(name)
            if not version.entry.is_like((was := self.now(name)).entry):
                differing.add(name)
            elif version.entry.kind is not Kind.FILE:
                version = was
            self.changed[name] = version
        return differing

    def note_maker(self, name: bytes, maker: Maker) -> None:
        version = self.now(name)
        self.changed[name] = version._replace(entry=structs.replace(version.entry, maker=maker))

    def read_again(self, name: bytes, number: int) -> bytes:
        if name in self.stamps and name not in self._stand_ins:
            with contextlib.suppress(OSError), self._tree.path_of(name).open("rb") as file:
                return os.pread(file.fileno(), CHUNK_BYTES, number * CHUNK_BYTES)
        return b""

    def _as_built(self, name: bytes, entry: Entry, is_there: bool) -> Version:
        if entry.kind is not Kind.FILE or name in self._stand_ins:
            return Version(entry)
        if self._tree.is_of_a_log(name) or not (is_there and self._tree.path_of(name).is_file()):
            return Version(entry, samples=(Sample(0, entry.nbytes, entry.digest),))
        with self._tree.path_of(name).open("rb") as file:
            version = versions.read(file.fileno())
        if version.entry.digest != entry.digest:
            raise ProgramError(f"{os.fsdecode(name)} is not as it was saved, on this node's disk")
        return version._replace(entry=structs.replace(entry, chunks=version.entry.chunks))

    def _read(
        self, name: bytes, stamp: Stamp, lacks_for: Callable[[bytes, Stamp], Lacks | None]
    ) -> Version:
        if stat.S_ISDIR(stamp.mode):
            return _FOLDER
        if stat.S_ISLNK(stamp.mode):
            return Version(self._tree.link_at(name))
        saved, twin = self.saved.get(name, ABSENT), self._twins.get(name, b"")
        with self._tree.path_of(name).open("rb") as file:
            if self._has_writer(fd := file.fileno(), name):
                self.open.add(name)
            was_given = saved is INPUT or saved.entry.is_as_given
            is_as_given = was_given and self._has_bytes_of_input(name, fd)
            is_plain = saved is INPUT and not twin
            if is_as_given and is_plain and self._tree.inputs[name].mode == stamp.mode:
                return INPUT
            lacks = lacks_for(name, stamp)
            if not lacks and stamp.nbytes == saved.entry.nbytes:
                version = _with_twin(versions.read(fd, saved), twin)
                if version.entry.is_like(saved.entry):
                    return version
            is_whole = name in self.unpublished

            def take(digest: bytes, chunk: bytes, differs: bool) -> None:
                if differs or is_whole or not lacks or lacks(digest):
                    self.chunks.setdefault(digest, chunk)

            version = _with_twin(versions.read(fd, saved, take), twin)
        return version._replace(entry=structs.replace(version.entry, is_as_given=is_as_given))

    def _has_writer(self, fd: int, name: bytes) -> bool:
        if self._tree.has_leases:
            return versions.has_writer(fd)
        if self._written is None:
            self._written = versions.written_by_ranks()
        return os.fsencode(self._tree.path_of(name)) in self._written

    def _has_bytes_of_input(self, name: bytes, fd: int) -> bool:
        if (given := self._tree.inputs.get(name)) is None or given.nbytes != os.fstat(fd).st_size:
            return False
        with self._tree.input_of(name).open("rb") as source:
            return versions.read(source.fileno()).entry.digest == versions.read(fd).entry.digest


def _twins(stamps: dict[bytes, Stamp]) -> dict[bytes, bytes]:
    """For each file with several names in the folder, the first."""
    names = defaultdict[int, list[bytes]](list)
    for name, stamp in stamps.items():
        if stamp.names > 1 and stat.S_ISREG(stamp.mode):
            names[stamp.inode].append(name)
    return {name: min(its) for its in names.values() if its[1:] for name in its}


def _with_twin(version: Version, twin: bytes) -> Version:
    return version._replace(entry=structs.replace(version.entry, link=twin)) if twin else version
