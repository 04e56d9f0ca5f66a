"""Where one node's working folder lies, and how its saved names map to its paths."""

import functools
import os
import re
import shutil
import stat
import time
from pathlib import Path

from lockstep.protocol.gang import WORKING_PREFIX
from lockstep.protocol.saved_folder import GONE, Entry, Kind, digest_of
from lockstep.worker.gang.files import versions
from lockstep.worker.gang.files.versions import Stamp

OUTSIDE = b"../"
_TICK_S, _TICKS_MAX = 0.001, 20


class Tree:
    """`top` mirrors the `bundle`, and `path` the folder of the program's own file."""

    def __init__(
        self,
        top: Path,
        bundle: Path,
        program: Path,
        scratch: Path,
        logs: dict[Path, bool],
        node: int,
    ) -> None:
        """The program has opened the `logs` while it loaded, so each node has its own.

        Each says whether it rotates.
        """
        self.top, self.path = top, top / program.relative_to(bundle)
        self._bundle, self._program, self._scratch = bundle, program, scratch
        self._prefix = b"" if program == bundle else os.fsencode(program.relative_to(bundle)) + b"/"
        self._logs = {
            os.fsencode(os.path.relpath(path, program)): its for path, its in logs.items()
        }
        forms = (re.escape(log) + rb"(\.\d[\d_-]*)?" * its for log, its in self._logs.items())
        self._of_a_log = re.compile(rb"(%s)(\.from-node-\d+)?" % b"|".join(forms))
        self._suffix = f".from-node-{node}".encode() * (node > 0)
        self.inputs = {
            name: stamp
            for name, stamp in self._named(bundle).items()
            if not name.rpartition(b"/")[2].startswith(WORKING_PREFIX.encode())
        }
        """The program's files and folders."""

    def scan(self) -> dict[bytes, Stamp]:
        found = self._named(self.top)
        if not (self._logs and self._suffix):
            return found
        return {name + self._suffix * self.is_of_a_log(name): each for name, each in found.items()}

    def path_of(self, name: bytes) -> Path:
        name = name.removesuffix(self._suffix) if self.is_of_a_log(name) else name
        return self.path / os.fsdecode(name)

    def input_of(self, name: bytes) -> Path:
        return self._program / os.fsdecode(name)

    def is_of_a_log(self, name: bytes) -> bool:
        """Also a further file of one that rotates."""
        return bool(self._logs and self._of_a_log.fullmatch(name))

    def give_input(self, name: bytes, as_link: bool = False) -> None:
        source, target = self.input_of(name), self.path / os.fsdecode(name)
        target.parent.mkdir(parents=True, exist_ok=True)
        if stat.S_ISDIR(self.inputs[name].mode):
            target.mkdir(exist_ok=True)
        elif name in self._logs and source.stat().st_dev == self.top.stat().st_dev:
            target.hardlink_to(source)
        elif as_link or name in self._logs:
            target.symlink_to(source)
        else:
            shutil.copy2(source, target)

    def link_at(self, name: bytes) -> Entry:
        """As it must be to serve later ranks. One into their scratch cannot."""
        link = Path(os.path.normpath(self.path_of(name)))
        text = os.readlink(link)  # noqa: PTH115
        goal = Path(os.path.normpath(link.parent / text))
        is_to_input = goal.is_relative_to(self._bundle) and not goal.is_relative_to(self.top)
        if is_to_input:
            goal = self.top / goal.relative_to(self._bundle)
        if goal.is_relative_to(self.top):
            text = os.path.relpath(goal, link.parent) if is_to_input or text[0] == "/" else text
        elif goal.is_relative_to(self._scratch):
            return GONE
        return link_entry(os.fsencode(text), is_to_input)

    def give(self, name: bytes, entry: Entry) -> None:
        """Makes the name a link, a folder or nothing. A folder keeps its files."""
        if (path := self.path_of(name)).is_symlink():
            path.unlink()
        elif path.is_dir() and entry.kind is not Kind.FOLDER and not any(path.iterdir()):
            path.rmdir()
        if entry.kind is Kind.GONE or os.path.lexists(path):
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        if entry.kind is Kind.FOLDER:
            path.mkdir()
        elif entry.is_to_input:
            path.symlink_to(os.path.normpath(self.input_of(name).parent / os.fsdecode(entry.link)))
        else:
            path.symlink_to(os.fsdecode(entry.link))

    @functools.cached_property
    def has_leases(self) -> bool:
        """A network's file system may have none."""
        fd = os.open(probe := self.top / f"{WORKING_PREFIX}probe", os.O_RDONLY | os.O_CREAT)
        try:
            return not versions.has_writer(fd)
        finally:
            os.close(fd)
            probe.unlink()

    def now_ns(self) -> int:
        """By the clock of this file system, whose ticks may be long."""
        os.utime(self.top)
        return self.top.stat().st_ctime_ns

    def await_tick(self) -> int:
        """Returns a time after that of all changes so far, unless that takes long."""
        began = self.now_ns()
        for _ in range(_TICKS_MAX):
            if (now := self.now_ns()) > began:
                return now
            time.sleep(_TICK_S)
        return began

    def _named(self, top: Path) -> dict[bytes, Stamp]:
        found, prefix, stamps = {}, self._prefix, versions.scan(os.fsencode(top))
        if not prefix:
            return stamps
        for name, stamp in stamps.items():
            if name.startswith(prefix):
                found[name[len(prefix) :]] = stamp
            elif not prefix.startswith(name + b"/"):
                found[os.path.relpath(b"/" + name, b"/" + prefix)] = stamp
        return found


def link_entry(text: bytes, is_to_input: bool = False) -> Entry:
    return Entry(Kind.LINK, digest_of(text), link=text, is_to_input=is_to_input)
