"""The ranks' working folder on one node. What they write there is kept, or the run fails.

A node's own folders go with the run's program, and no user looks into them.
See journal/bugs/files-of-ranks-vanish.md.
"""

import contextlib
import fcntl
import itertools
import os
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from lockstep.errors import ProgramError
from lockstep.folders import remove_tree
from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.protocol.gang import WRITTEN_VARIABLE

_ADVICE = (
    "Let main() change to a folder that all nodes share, with os.chdir(), or to rank.scratch for "
    "files that may go. Or hand the contents over with step.save(), and publish them"
)
_CHUNK_BYTES = 1 << 20


class _Version(NamedTuple):
    inode: int
    nbytes: int
    changed_ns: int


class WorkingFolder:
    """It has links to the files in the `program`'s folder, and copies of earlier ranks' files."""

    def __init__(self, program: Path, gang: str, first_step: int, scratch: Path) -> None:
        self._program, self._first_step = program.resolve(), first_step
        self._kept = Path(name) if (name := os.environ.get(WRITTEN_VARIABLE)) else None
        self._earlier = _versions(self._kept) if self._kept else {}  # Of other launches.
        self._own: dict[str, int] = {}  # The inodes of the kept files that this node has written.
        is_confined = MEMORY_VARIABLE in os.environ
        parent = Path(os.environ["TMPDIR"]) if is_confined else self._program.parent
        self._path = parent / f".ranks-{gang}"
        try:
            self._link_program()
        except OSError:  # A full disk must not stop ranks that write nothing.
            self.remove()
            self._path = scratch
            self._link_program()
        if self._kept and self._earlier and first_step:
            shutil.copytree(self._kept, self._path, dirs_exist_ok=True, copy_function=_copy_over)
        self._seen = _versions(self._path)

    def enter(self) -> None:
        """In a rank."""
        if Path.cwd() == self._program:  # Or the program has chosen another while it loaded.
            os.chdir(self._path)
        sys.addaudithook(self._guard_program)

    def keep(self) -> None:
        """After each turn, while the ranks sleep. All ranks may open a file that one writes."""
        before, self._seen = self._seen, _versions(self._path)
        for name in sorted(before.keys() | self._seen.keys()):
            version = self._seen.get(name)
            matters = name in self._own or (version and version.nbytes)
            if version == before.get(name) or not matters:
                continue
            if self._kept is None:
                raise ProgramError(
                    f"a rank has written {name} in its working folder, which only `lockstep run` "
                    f"keeps. {_ADVICE}"
                )
            with _locked(self._kept):
                self._update(name, self._kept / name)

    def remove(self) -> None:
        remove_tree(self._path, ignore_errors=True)

    def _link_program(self) -> None:
        self._path.mkdir(exist_ok=True)
        for name in _versions(self._program):
            (self._path / name).parent.mkdir(parents=True, exist_ok=True)
            (self._path / name).symlink_to(self._program / name)

    def _update(self, name: str, target: Path) -> None:
        source, inode = self._path / name, target.exists() and target.stat().st_ino
        is_own = inode == self._own.pop(name, None)
        if name not in self._seen:
            if is_own:
                target.unlink()
            return
        if inode and not is_own:
            if name not in self._earlier or self._earlier[name].inode != inode:
                if _starts_with(target, source):
                    return
                raise ProgramError(f"ranks on two nodes have each written a {name}. {_ADVICE}")
            if not _starts_with(source, target):
                target.rename(_unused(f"{target}.before-step-{self._first_step}"))
        target.parent.mkdir(parents=True, exist_ok=True)
        if not (target.exists() and target.samefile(source)):
            _put(source, target)
        self._own[name] = target.stat().st_ino

    def _guard_program(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Refuses a file beside `__file__`, which nothing would keep."""
        if event != "open" or isinstance(arguments[0], int) or not arguments[2] & os.O_CREAT:
            return
        path = Path(os.path.abspath(os.fsdecode(arguments[0])))  # noqa: PTH100
        is_ours = path.is_relative_to(self._path) or "__pycache__" in path.parts
        if path.is_relative_to(self._program.parent) and not is_ours:
            raise PermissionError(
                f"{path.name} would be lost with this node's copy of the program. {_ADVICE}"
            )


def _versions(folder: Path) -> dict[str, _Version]:
    """Of the regular files, by their paths within it."""
    found = {}
    with contextlib.suppress(FileNotFoundError):
        for entry in [*os.scandir(folder)]:
            with contextlib.suppress(FileNotFoundError):
                if entry.is_file(follow_symlinks=False):
                    file = entry.stat()
                    found[entry.name] = _Version(file.st_ino, file.st_size, file.st_mtime_ns)
                elif entry.is_dir(follow_symlinks=False) and entry.name != "__pycache__":
                    below = _versions(folder / entry.name).items()
                    found |= {f"{entry.name}/{name}": version for name, version in below}
    return found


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
        shutil.copy(source, draft)
    draft.replace(target)


def _copy_over(source: str, target: str) -> None:
    """Not through a link to one of the program's files."""
    Path(target).unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):  # Another node has just moved it.
        shutil.copy(source, target)


def _starts_with(path: Path, start: Path) -> bool:
    with path.open("rb") as whole, start.open("rb") as part:
        chunks = iter(lambda: part.read(_CHUNK_BYTES), b"")
        return all(whole.read(len(chunk)) == chunk for chunk in chunks)


def _unused(name: str) -> Path:
    paths = (Path(f"{name}.{number}" if number else name) for number in itertools.count())
    return next(path for path in paths if not path.exists())
