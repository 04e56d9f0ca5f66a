"""The ranks' working folder on one node. What they write there is kept, or the run fails.

A node's own folders go with the run's program, and no user looks into them.
See journal/bugs/files-of-ranks-vanish.md.
"""

import contextlib
import fcntl
import itertools
import logging
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from lockstep import linux
from lockstep.bundle.bundle import entry_of
from lockstep.errors import ProgramError
from lockstep.folders import remove_tree
from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.protocol.gang import WRITTEN_VARIABLE, Launch
from lockstep.worker.gang import torn

_ADVICE = (
    "Let main() change to a folder that all nodes share, with os.chdir(), or to rank.scratch for "
    "files that may go. Or hand the contents over with step.save(), and publish them"
)
_CHUNK_BYTES = 1 << 20
_TOP = ".ranks-"
_SKIPPED = (_TOP, "__pycache__")


class Clash(Exception):
    """Two nodes have written one file. The argument is the message."""


class _Version(NamedTuple):
    inode: int
    nbytes: int
    changed_ns: int


class WorkingFolder:
    """It has links to the program's files, and copies of earlier ranks' files."""

    def __init__(
        self, bundle: Path, gang: str, launch: Launch, scratch: Path, opened: dict[int, Path]
    ) -> None:
        """The program has `opened` those descriptors for writing while it loaded."""
        self._bundle, self._launch = bundle.resolve(), launch
        self._scratch = scratch.parent
        self._program = entry_of(self._bundle).parent
        self._kept = Path(name) if (name := os.environ.get(WRITTEN_VARIABLE)) else None
        self._earlier = _versions(self._kept) if self._kept else {}  # Of other launches.
        self._own: dict[str, int] = {}  # The inodes of the kept files that this node has written.
        self._kept_as: dict[str, str] = {}  # For those whose own name another node has taken.
        self._mapped: set[str] = set()
        # Tasks may write to a log too, so it must not fail a run that cannot keep it.
        self._printed = [] if self._kept else [fd for fd in opened if self._is_log(fd, opened[fd])]
        open_files = {path for fd, path in opened.items() if fd not in self._printed}
        self._logs = {os.path.relpath(each, self._program) for each in open_files}
        self._top = top_of(bundle, gang)
        try:
            self._link_bundle(open_files)
        except OSError:  # A full disk must not stop ranks that write nothing.
            remove_tree(self._top, ignore_errors=True)
            self._top = scratch
            self._link_bundle(set())
        self._path = self._top / self._program.relative_to(self._bundle)
        self._restored_links: dict[str, str] = {}
        if self._kept and launch.first_step:
            for name in self._earlier.keys() - self._logs:
                _copy_over(self._kept / name, self._path / name)
            _make_folders(self._path, _folders(self._kept))
            for name, text in _links(self._kept).items():
                _put_link(link := self._path / name, text)
                self._restored_links[str(link)] = text
        self._seen, self._folders = self._look(), _folders(self._path)
        self._links, self._is_starting = _links(self._path), True

    def enter(self) -> None:
        """In a rank."""
        if Path.cwd() == self._program:  # Or the program has chosen another while it loaded.
            os.chdir(self._path)
        for fd in self._printed:
            os.dup2(1, fd, inheritable=False)
        self._move_handlers()
        sys.addaudithook(self._guard_program)
        if self._restored_links:
            sys.addaudithook(self._make_way_for_link)

    def keep(self, ranks: Iterable[int]) -> None:
        """After each turn, while the processes of the `ranks` sleep."""
        if self._launch.is_trial:
            return
        before, self._seen = self._seen, self._look()
        new_links = self._drop_old_links(self._kept) if self._kept else {}
        for name in sorted(before.keys() | self._seen.keys()):
            version = self._seen.get(name)
            has_changed = version != before.get(name) or name in self._mapped
            if has_changed and self._kept and not name.startswith("../"):
                with _locked(self._kept):
                    self._update(name, self._kept, name in before and before[name].nbytes > 0)
            elif has_changed and version and version.nbytes:
                raise ProgramError(
                    f"a rank has written {name}, which would be lost: only `lockstep run` keeps "
                    f"files, and only those within the working folder. {_ADVICE}"
                )
        if self._kept:
            known, self._folders = self._folders, _folders(self._path)
            _make_folders(self._kept, self._folders - known)
            for gone in sorted(known - self._folders, reverse=True):
                with contextlib.suppress(OSError):  # It has another node's files.
                    (self._kept / gone).rmdir()
            for name, text in new_links.items():
                self._keep_link(name, text, self._kept)
        self._mapped, self._is_starting = self._mapped_copies(ranks), False

    def salvage(self) -> None:
        """Keeps what a failed turn has written, such as a crash's dump, and removes nothing."""
        with contextlib.suppress(OSError, ProgramError, Clash):
            self._seen = {name: self._seen[name] for name in self._seen.keys() & self._look()}
            self._links = dict(self._links.items() & _links(self._path).items())
            self._folders &= _folders(self._path)
            self.keep(())

    def remove(self) -> None:
        """In the background. That ends with the program, whose own folder then takes the rest."""
        with contextlib.suppress(OSError):
            command, variables = ["rm", "-rf", str(self._top)], {"PATH": os.defpath}
            subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd="/", env=variables)

    def _move_handlers(self) -> None:
        """A rotating log opens its next file by the path that it had as the program loaded."""
        for handler in (each() for each in logging._handlerList):  # type: ignore[attr-defined]
            path = Path(getattr(handler, "baseFilename", ""))
            if path.is_relative_to(self._bundle) and not path.is_relative_to(self._top):
                moved = self._top / path.relative_to(self._bundle)
                handler.baseFilename = str(moved) if self._kept else "/proc/self/fd/1"

    def _is_log(self, fd: int, path: Path) -> bool:
        appends = bool(fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND)
        return appends and path.is_relative_to(self._bundle)

    def _look(self) -> dict[str, _Version]:
        found = _versions(self._top).items()
        return {os.path.relpath(self._top / name, self._path): each for name, each in found}

    def _link_bundle(self, open_files: set[Path]) -> None:
        for name in _versions(self._bundle):
            link, target = self._top / name, self._bundle / name
            link.parent.mkdir(parents=True, exist_ok=True)
            (link.hardlink_to if target in open_files else link.symlink_to)(target)

    def _mapped_copies(self, ranks: Iterable[int]) -> set[str]:
        """Of the files that could not be linked, those that can change without a new version."""
        copied = [n for n, each in self._seen.items() if self._own.get(n, each.inode) != each.inode]
        maps = b""
        for thread in itertools.chain(*map(linux.threads_below, ranks if copied else ())):
            with contextlib.suppress(OSError):
                maps += Path(f"/proc/{thread}/maps").read_bytes()
        return {name for name in copied if os.fsencode(f"/{name}\n") in maps}

    def _update(self, name: str, kept: Path, had_bytes: bool = False) -> None:
        kept_name = self._kept_as.get(name, name)
        source, target = self._path / name, kept / kept_name
        inode = target.exists() and target.stat().st_ino
        is_own = inode == self._own.pop(name, None)
        is_earlier = kept_name in self._earlier and self._earlier[kept_name].inode == inode
        if name not in self._seen:
            if is_earlier and self._is_starting:  # The program takes this for a new run.
                self._set_aside(target)
            elif is_own or is_earlier or (inode and not target.stat().st_size):
                target.unlink()
            return
        is_emptied = is_earlier and had_bytes and self._is_ours_alone(target)
        if inode and not (is_own or is_emptied or self._seen[name].nbytes):
            return  # All may open what one writes.
        if inode and not is_own and target.stat().st_size:
            if not is_earlier:
                if _starts_with(target, source):
                    return
                is_log = any(f"{name}.".startswith(f"{each}.") for each in self._logs)
                if is_log and name == kept_name:
                    self._kept_as[name] = f"{name}.from-node-{self._launch.node}"
                    self._update(name, kept)
                    return
                raise Clash(f"ranks on two nodes have each written a {name}. {_ADVICE}")
            if not _starts_with(source, target):
                self._set_aside(target)
        target.parent.mkdir(parents=True, exist_ok=True)
        if not (target.exists() and target.samefile(source)):
            _put(source, target)
        self._own[name] = target.stat().st_ino

    def _is_ours_alone(self, target: Path) -> bool:
        """A node that starts late takes another node's new file for that of an earlier launch."""
        return len(self._launch.hosts) == 1 or not (self._is_starting or target.stat().st_nlink > 1)

    def _drop_old_links(self, kept: Path) -> dict[str, str]:
        """Returns the links that the last step has made. Each start makes its own again."""
        before, self._links = self._links, _links(self._path)
        for name in before.keys() - self._links.keys():
            if (kept / name).is_symlink():
                (kept / name).unlink(missing_ok=True)
        return {} if self._is_starting else dict(self._links.items() - before.items())

    def _keep_link(self, name: str, text: str, kept: Path) -> None:
        link = self._path / name
        goal = Path(os.path.normpath(link.parent / text))
        if goal.is_relative_to(self._bundle) and not goal.is_relative_to(self._top):
            goal = self._top / goal.relative_to(self._bundle)  # Each launch has the input there.
        if goal.is_relative_to(self._top) and goal != link:
            text = os.path.relpath(goal, link.parent)
        elif goal == link or goal.is_relative_to(self._scratch):
            return
        with _locked(kept):
            if (kept / name).exists() and not (kept / name).is_symlink():
                self._set_aside(kept / name)
            _put_link(kept / name, text)

    def _set_aside(self, target: Path) -> None:
        target.rename(_unused(f"{target}.before-step-{self._launch.first_step}"))

    def _make_way_for_link(self, event: str, arguments: tuple[Any, ...]) -> None:
        """A step that is computed again makes its links again."""
        if event == "os.symlink":
            with contextlib.suppress(OSError):
                link = Path(os.fsdecode(arguments[1])).absolute()
                if self._restored_links.pop(str(link), None) == str(link.readlink()):
                    link.unlink()

    def _guard_program(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Refuses a file beside `__file__`, which nothing would keep."""
        if event != "open" or isinstance(arguments[0], int) or not arguments[2] & os.O_CREAT:
            return
        path = Path(os.path.realpath(os.fsdecode(arguments[0])))
        is_ours = path.is_relative_to(self._top) or "__pycache__" in path.parts
        if path.is_relative_to(self._bundle) and not is_ours:
            raise PermissionError(
                f"{path.name} would be lost with this node's copy of the program. {_ADVICE}"
            )


def top_of(bundle: Path, gang: str) -> Path:
    """The folder that holds the working folder."""
    is_confined = MEMORY_VARIABLE in os.environ
    return (Path(os.environ["TMPDIR"]) if is_confined else bundle.resolve()) / (_TOP + gang)


def _versions(folder: Path) -> dict[str, _Version]:
    """Of the regular files, by their paths within it."""
    found = {}
    with contextlib.suppress(FileNotFoundError):
        for entry in [*os.scandir(folder)]:
            with contextlib.suppress(FileNotFoundError):
                if entry.is_file(follow_symlinks=False):
                    file = entry.stat()
                    found[entry.name] = _Version(file.st_ino, file.st_size, file.st_mtime_ns)
                elif entry.is_dir(follow_symlinks=False) and not entry.name.startswith(_SKIPPED):
                    below = _versions(folder / entry.name).items()
                    found |= {f"{entry.name}/{name}": version for name, version in below}
    return found


def _folders(top: Path) -> set[Path]:
    found = (Path(parent, name) for parent, names, _ in os.walk(top) for name in names)
    real = (each for each in found if not each.is_symlink())
    return {each.relative_to(top) for each in real if not each.name.startswith(_SKIPPED)}


def _links(top: Path) -> dict[str, str]:
    """What each symbolic link says, by its path within the folder."""
    found = {}
    for parent, folders, files in os.walk(top):
        for path in (Path(parent, name) for name in folders + files):
            with contextlib.suppress(OSError):  # It is no link.
                text = str(path.readlink())
                found[str(path.relative_to(top))] = text
    return found


def _put_link(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    path.symlink_to(text)


def _make_folders(top: Path, folders: set[Path]) -> None:
    for each in folders:
        (top / each).mkdir(parents=True, exist_ok=True)


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    folder.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, fd := os.open(folder, os.O_DIRECTORY))
        fcntl.flock(fd, fcntl.LOCK_EX)
        yield


def _put(source: Path, target: Path) -> None:
    """As a hard link where that can be, so that a growing file is not copied in each step."""
    draft = target.with_name(f".{target.name}.partial")
    draft.unlink(missing_ok=True)
    try:
        draft.hardlink_to(source)
    except OSError:
        shutil.copy2(source, draft)
    draft.replace(target)


def _copy_over(source: Path, target: Path) -> None:
    """Not through a link to one of the program's files."""
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):  # Another node has just moved it.
        shutil.copyfile(source, target)
        torn.mend(target)
        shutil.copystat(source, target)


def _starts_with(path: Path, start: Path) -> bool:
    with path.open("rb") as whole, start.open("rb") as part:
        chunks = iter(lambda: part.read(_CHUNK_BYTES), b"")
        return all(whole.read(len(chunk)) == chunk for chunk in chunks)


def _unused(name: str) -> Path:
    paths = (Path(f"{name}.{number}" if number else name) for number in itertools.count())
    return next(path for path in paths if not path.exists())
