"""The ranks' working folder on one node. What they write there is kept, or the run fails.

A node's own folders go with the run's program, and no user looks into them. So a local run links
the files into its output folder, and any other has them `carried`.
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

from lockstep import locks
from lockstep.bundle.bundle import entry_of
from lockstep.errors import ProgramError
from lockstep.folders import remove_tree
from lockstep.linux import syscalls
from lockstep.packed import torn
from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.protocol.gang import WORKING_PREFIX, WRITTEN_VARIABLE, Launch
from lockstep.protocol.work import Turn
from lockstep.worker.gang.files.carried import CarriedFolder, Reshaping
from lockstep.worker.gang.files.history import (
    FILE,
    FOLDER,
    Change,
    History,
    Shape,
    has_notes,
    notes_of,
)
from lockstep.worker.gang.files.lengths import Lengths, has_grown_from

_ADVICE = (
    "Let main() change to a folder that all nodes share, with os.chdir(), or to rank.scratch for "
    "files that may go. Or hand the contents over with step.save(), and publish them"
)
_CHUNK_BYTES = 1 << 20
_SKIPPED = (WORKING_PREFIX, "__pycache__")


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
        self._bundle, self._gang, self._launch = bundle.resolve(), gang, launch
        self._scratch = scratch.parent
        self._program = entry_of(self._bundle).parent
        self._kept = kept_folder()
        # Tasks may write to a log too, so it must not fail a run that cannot keep it.
        self.printed = [] if self._kept else [fd for fd in opened if self._is_log(fd, opened[fd])]
        open_files = {path for fd, path in opened.items() if fd not in self.printed}
        self._logs = {os.path.relpath(each, self._program) for each in open_files}
        self._history: History | None = None
        self._lengths: Lengths | None = None
        self._earlier: dict[str, _Version] = {}  # The kept files of other launches.
        self._is_locked = self._has_gone_on = False
        if self._kept:
            with self.locked():
                self._earlier = _versions(self._kept)
                self._history = History(self._kept, _shape_of(self._kept))
                names = {name for name in self._earlier if not self._is_of_a_log(name)}
                self._lengths = Lengths(self._kept, launch, names)
        self._awaited = {*self._earlier}  # Those that are not in this folder yet.
        self._awaited -= self._lengths.unsaved if self._lengths else set()
        for name in self._history.files_of(gang) if self._history else ():
            self._earlier.pop(name, None)
        self._own: dict[str, int] = {}  # The inodes of the kept files that this node has written.
        self._kept_as: dict[str, str] = {}  # For those whose own name another node has taken.
        self._mapped: set[str] = set()
        self._inputs: dict[Path, int] = {}  # The inodes of the links to the program's files.
        self._top = top_of(bundle, gang)
        locks.remove_unheld({*self._top.parent.glob(f"{WORKING_PREFIX}*")} - {self._top})
        try:
            self._top.parent.mkdir(exist_ok=True)
            locks.hold_folder(self._top)  # For as long as this process or a rank lives.
            self._link_bundle(open_files)
        except OSError:  # A full disk must not stop ranks that write nothing.
            remove_tree(self._top, ignore_errors=True)
            self._top, self._inputs = scratch, {}
            self._link_bundle(set())
        self._path = self._top / self._program.relative_to(self._bundle)
        self._awaited -= self._logs
        self.carried = None if self._kept else CarriedFolder(self._path, _ADVICE)
        self.is_carried = False  # Until the ranks say that they want it.
        self._given: Shape = {}  # What earlier launches have left here.
        self._touched: set[str] = set()  # The folders and links that these ranks have changed.
        self._is_starting = True
        self._seen, self._shape = self._look(), _shape_of(self._path)
        self._first_shape = dict(self._shape)
        self._restore(launch.first_step)
        self._replaceable = self._links_that_may_be_made_again()

    def is_blank(self) -> bool:
        """Whether a later launch would find it just as it is, since no rank has written yet."""
        if self._kept and (_versions(self._kept) or _shape_of(self._kept) or has_notes(self._kept)):
            return False
        return not self._look() and _shape_of(self._path) == self._first_shape

    def begin_again(self, gang: str, launch: Launch) -> None:
        """For such a launch, if it `is_blank`."""
        self._gang, self._launch, self._is_starting, self._has_gone_on = gang, launch, True, False
        if self._kept:
            with self.locked():
                self._lengths = Lengths(self._kept, launch, set())

    def enter(self) -> None:
        """In a rank."""
        if Path.cwd() == self._program:  # Or the program has chosen another while it loaded.
            os.chdir(self._path)
        self._move_handlers()
        sys.addaudithook(self._guard_program)
        if self._replaceable:
            sys.addaudithook(self._make_way_for_link)

    def name_of(self, path: Path) -> Path:
        """As a rank would name it."""
        for folder in (self._path, self._program):
            if path.is_relative_to(folder):
                return path.relative_to(folder)
        return path

    def keep(self, ranks: Iterable[int], turn: Turn | None = None) -> None:
        """After the start and each `turn`, while the processes of the `ranks` sleep."""
        step = turn.step if turn else self._launch.first_step
        if not self._launch.is_trial:
            self._go_on(turn)
            self._keep(step, self._seen, self._shape)
            self._mapped = self._mapped_copies(ranks)
        was_starting, self._is_starting = self._is_starting, False
        if self.carried and (was_starting or self.is_carried):
            self._carry_shape(self.carried, step, was_starting)
        if was_starting and self.carried:
            self.carried.end_start(self._seen)
        if was_starting:
            self._restore(step)
        elif turn and turn.is_replay:  # The ranks may have left out what they wrote before.
            self._restore(step + 1)

    def give(self, shape: Reshaping) -> None:
        """The links and folders that earlier ranks have carried here."""
        gone = sorted((name for name, to in shape.items() if to is None), reverse=True)
        for name in (*gone, *sorted(shape.keys() - gone)):
            with contextlib.suppress(OSError):  # A folder keeps its files.
                _give(self._path / name, shape[name])
        self._replaceable |= {str(self._path / name) for name, to in shape.items() if to}
        self._shape = _shape_of(self._path)

    def _carry_shape(self, carried: CarriedFolder, step: int, is_starting: bool) -> None:
        before, self._shape = self._shape, _shape_of(self._path)
        now = {name: self._shape.get(name) for name, _ in before.items() ^ self._shape.items()}
        lasting = {name: to and self._lasting(name, to) for name, to in sorted(now.items())}
        passing = {name for name, to in now.items() if to and not lasting[name]}  # Into scratch.
        carried.reshape({n: to for n, to in lasting.items() if n not in passing}, step, is_starting)
        if is_starting:  # What it has made again gives way to what the steps had made of that.
            of_starts = {
                n: to for n, to in carried.shape(is_starting=False).items() if n not in now
            }
            of_steps = carried.shape(is_starting=True).items()
            self.give(of_starts | {name: to for name, to in of_steps if name not in passing})

    def sizes(self) -> dict[str, int]:
        """Of the files that can be carried, as of the last `keep`."""
        return {name: each.nbytes for name, each in self._seen.items() if self._can_carry(name)}

    def require_saved(self) -> None:
        """After the last turn, if that has ended no step."""
        if self.carried and (name := self.carried.unsaved(self.sizes())):
            raise ProgramError(
                f"a rank has written {name} in a step that it then left, so the file would be "
                "lost: end the step first, or leave the loop when rank.steps() ends"
            )

    def salvage(self, turn: Turn) -> bool:
        """Keeps what a broken turn has written, such as a crash's dump, and removes nothing."""
        with contextlib.suppress(OSError, ProgramError, Clash):
            seen = {name: self._seen[name] for name in self._seen.keys() & self._look()}
            shape = {name: self._shape[name] for name in self._shape.keys() & _shape_of(self._path)}
            if not self._launch.is_trial:
                self._go_on(turn)
                self._keep(turn.step, seen, shape)
            return True
        return False

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """Meanwhile no other node changes the kept files, and no launch lists them."""
        with contextlib.ExitStack() as stack:
            if self._kept and not self._is_locked:
                notes_of(self._kept).mkdir(exist_ok=True)
                lock = stack.enter_context((notes_of(self._kept) / "written.lock").open("ab"))
                fcntl.flock(lock, fcntl.LOCK_EX)
                self._is_locked = True
                stack.callback(setattr, self, "_is_locked", False)
            yield

    def remove(self) -> None:
        """In the background. That ends with the program, whose own folder then takes the rest."""
        with contextlib.suppress(OSError):
            command, variables = ["rm", "-rf", str(self._top)], {"PATH": os.defpath}
            subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd="/", env=variables)

    def _go_on(self, turn: Turn | None) -> None:
        """With its first new step, it takes back the links and empty folders of earlier tries."""
        if not turn or turn.is_replay or self._is_starting or self._has_gone_on:
            return
        self._has_gone_on = True
        if self._kept and self._history:
            with self.locked():
                undone = self._history.go_on(self._gang, turn.step)
                for name in sorted(undone, reverse=True):
                    path = self._kept / name
                    if path.is_symlink() or not path.is_file():
                        with contextlib.suppress(OSError):  # A folder keeps its files.
                            _give(path, undone[name])

    def _keep(self, step: int, before: dict[str, _Version], shape: Shape) -> None:
        """Follows what has changed since the folder had those files and that `shape`."""
        self._copy_renamed_inputs()
        self._seen = self._look()
        changed = [
            name
            for name in sorted(before.keys() | self._seen.keys())
            if self._seen.get(name) != before.get(name) or name in self._mapped
        ]
        lost = (n for n in changed if n.startswith("../") or not (self._kept or self._can_carry(n)))
        unkept = next((n for n in lost if n in self._seen and self._seen[n].nbytes), None)
        if self._kept and self._history and self._lengths:
            self._shape = _shape_of(self._path)
            reshaped = sorted({name for name, _ in shape.items() ^ self._shape.items()})
            files = [name for name in changed if not name.startswith("../")]
            if files or reshaped:
                with self.locked():
                    for name in reshaped:
                        if not self._shape.get(name) and (self._kept / name).is_symlink():
                            (self._kept / name).unlink()
                    for name in (each for each in files if each not in self._seen):
                        self._update(name, self._kept)
                    noted = [name for name in files if not self._is_of_a_log(name)]
                    absent = [name for name in noted if not (self._kept / name).exists()]
                    self._lengths.add_new(name for name in absent if name in self._seen)
                    self._history.add(self._remove_folders(reshaped, shape, step, before))
                    files = [name for name in files if name in self._seen]
                    self._keep_changed(files, before, self._kept, self._history)
                    own = {name: self._path / name for name in noted if name in self._own}
                    self._lengths.add(step, (n for n in absent if n not in self._seen), own)
                    self._history.add(self._reshape(reshaped, step, before, self._kept))
        if unkept:
            raise ProgramError(
                f"a rank has written {unkept}, which would be lost: only files that main() opens "
                f"within the working folder are kept, unless keeps_files is off. {_ADVICE}"
            )

    def _can_carry(self, name: str) -> bool:
        return self.is_carried and not (name.startswith("../") or name in self._logs)

    def _keep_changed(
        self, names: list[str], before: dict[str, _Version], kept: Path, history: History
    ) -> None:
        for name in names:
            self._update(name, kept, name in before and before[name].nbytes > 0)
            if self._is_starting and name in self._own:  # A late node must not take it for old.
                kept_name = self._kept_as.get(name, name)
                history.add([Change(kept_name, FILE, self._launch.first_step, self._gang)])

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

    def _is_of_a_log(self, name: str) -> bool:
        """One that the program has opened while it loaded, or such a log's further file."""
        return any(f"{name}.".startswith(f"{each}.") for each in self._logs)

    def _look(self) -> dict[str, _Version]:
        found = _versions(self._top).items()
        return {os.path.relpath(self._top / name, self._path): each for name, each in found}

    def _link_bundle(self, open_files: set[Path]) -> None:
        for name in _versions(self._bundle):
            link, target = self._top / name, self._bundle / name
            link.parent.mkdir(parents=True, exist_ok=True)
            if target in open_files:
                link.hardlink_to(target)
            else:
                link.symlink_to(target)
                self._inputs[link] = link.lstat().st_ino

    def _is_input(self, link: Path) -> bool:
        return link in self._inputs and self._inputs[link] == _inode_of_link(link)

    def _copy_renamed_inputs(self) -> None:
        """As a link, it would later lead to whatever has taken its old name."""
        gone = [link for link in self._inputs if not self._is_input(link)]
        if not gone:
            return
        moved = {(self._inputs.pop(n), self._bundle / n.relative_to(self._top)) for n in gone}
        for name, to in _shape_of(self._top).items():
            if (_inode_of_link(link := self._top / name), Path(to)) in moved:
                link.unlink()
                shutil.copy2(to, link)

    def _mapped_copies(self, ranks: Iterable[int]) -> set[str]:
        """Of the files that could not be linked, those that can change without a new version."""
        copied = [n for n, each in self._seen.items() if self._own.get(n, each.inode) != each.inode]
        maps = b""
        for thread in itertools.chain(*map(syscalls.threads_below, ranks if copied else ())):
            with contextlib.suppress(OSError):
                maps += Path(f"/proc/{thread}/maps").read_bytes()
        return {name for name in copied if os.fsencode(f"/{name}\n") in maps}

    def _update(self, name: str, kept: Path, had_bytes: bool = False) -> None:
        kept_name = self._kept_as.get(name, name)
        source, target = self._path / name, kept / kept_name
        if name in self._seen and target.is_dir() and not target.is_symlink():
            self._set_aside(target)  # It has the files of a try that was not saved.
        inode = target.exists() and target.stat().st_ino
        is_own = inode == self._own.pop(name, None)
        is_earlier = kept_name in self._earlier and self._earlier[kept_name].inode == inode
        if name not in self._seen:
            if is_earlier and self._is_starting:  # The program takes this for a new run.
                self._set_aside(target)
            elif is_own or is_earlier or (inode and not target.stat().st_size):
                target.unlink()
            return
        is_emptied = is_earlier and had_bytes
        if inode and not (is_own or is_emptied or self._seen[name].nbytes):
            return  # All may open what one writes.
        if inode and not is_own and target.stat().st_size:
            if not is_earlier:
                if _starts_with(target, source):
                    return
                if self._is_of_a_log(name) and name == kept_name:
                    self._kept_as[name] = f"{name}.from-node-{self._launch.node}"
                    self._update(name, kept)
                    return
                raise Clash(f"ranks on two nodes have each written a {name}. {_ADVICE}")
            if self._lengths:
                self._lengths.take_back(name, target, keeps_rest=True)
            if not _continues(source, target):
                self._set_aside(target)
        target.parent.mkdir(parents=True, exist_ok=True)
        if not (target.exists() and target.samefile(source)):
            _put(source, target)
        self._own[name] = target.stat().st_ino

    def _reshape(
        self, names: list[str], step: int, before: dict[str, _Version], kept: Path
    ) -> list[Change]:
        """Keeps the links among the `names`, and the new folders."""
        changes, start = [], self._gang * self._is_starting
        old = {each.inode for each in before.values()} if names else set()
        moved = [n for n, each in self._seen.items() if n not in before and each.inode in old]
        filled = _folders_of(moved)
        for name in names:
            to, target = self._shape.get(name), kept / name
            if to and not (to := self._lasting(name, to)):
                to = None
            if self._is_starting and self._is_made_again(name, to):
                _put_link(self._path / name, self._given[name])
                self._shape[name] = self._given[name]
                continue
            self._touched.add(name)
            if to == FOLDER:
                if target.is_file():
                    self._set_aside(target)
                target.mkdir(parents=True, exist_ok=True)
                changes.append(Change(name, to, step, start, name in filled))
            elif to:
                if not start:  # Each start makes its own again.
                    self._clear(target)
                    _put_link(target, to)
                changes.append(Change(name, to, step, start))
            elif target.is_symlink() or not target.is_dir():
                if target.is_symlink():
                    target.unlink()
                changes.append(Change(name, None, step, start))
        return changes

    def _remove_folders(
        self, names: list[str], shape: Shape, step: int, before: dict[str, _Version]
    ) -> Iterator[Change]:
        assert self._kept
        emptied = _folders_of(before) if names else set()
        for name in reversed(names):
            if shape.get(name) == FOLDER:
                with contextlib.suppress(OSError):  # It has another node's files.
                    (self._kept / name).rmdir()
                    yield Change(name, None, step, is_final=name in emptied)

    def _restore(self, step: int) -> None:
        """Adds what earlier launches had made before that step, and these ranks have not."""
        if not (self._kept and self._history and self._lengths and self._launch.first_step):
            return
        shape = self._history.shape_before(step, self._is_starting)
        given, self._given = self._given, {}
        folders = {""}
        for name, to in sorted(shape.items()):
            if _parent_of(name) in folders and name not in self._earlier:
                self._given[name] = to
                folders.update([name] * (to == FOLDER))
        for name in sorted({name for name, _ in given.items() ^ self._given.items()}):
            if name not in self._touched and (name not in self._seen or self._is_starting):
                with contextlib.suppress(OSError):  # The ranks have put something in its way.
                    _give(self._path / name, self._given.get(name))
        due = {name for name in self._awaited if _parent_of(name) in folders}
        self._awaited -= due
        for name in due:
            if not (name in self._own or (name in self._seen and self._seen[name].nbytes)):
                _copy_over(self._kept, name, self._path / name, self._lengths)
        removed = self._history.removed_before(step, self._is_starting)
        if self._remove_inputs(removed) or due or given != self._given:
            self._seen, self._shape = self._look(), _shape_of(self._path)

    def _remove_inputs(self, removed: set[str]) -> bool:
        """Returns whether there were any. A kept link to one then leads to the program's file."""
        spent = [name for name in removed if self._is_input(self._path / name)]
        for name in spent:
            (self._path / name).unlink()
        for name in sorted(removed & _folders_of(spent), reverse=True):
            with contextlib.suppress(OSError):  # It has other files.
                (self._path / name).rmdir()
        for name, to in self._given.items() if spent else ():
            link, goal = self._path / name, os.path.normpath(Path(name).parent / to)
            if to and goal in spent and link.is_symlink() and not link.exists():
                _put_link(link, str(self._program / goal))
        return bool(spent)

    def _links_that_may_be_made_again(self) -> set[str]:
        """Those that steps have replaced since a start made them, and those of unknown steps."""
        if not (history := self._history):
            return set()
        of_starts = {name for name, _ in history.links_of_starts()}
        links = (name for name, to in self._given.items() if to)
        return {str(self._path / n) for n in links if n in of_starts or history.is_unnoted(n)}

    def _is_made_again(self, name: str, to: str | None) -> bool:
        """Whether this start has repeated a link that a saved step has replaced."""
        assert self._history
        return bool(self._given.get(name)) and (name, to) in self._history.links_of_starts()

    def _lasting(self, name: str, text: str) -> str | None:
        """What a link must say to serve later launches, if it can."""
        link = self._path / name
        goal = Path(os.path.normpath(link.parent / text))
        if goal.is_relative_to(self._bundle) and not goal.is_relative_to(self._top):
            goal = self._top / goal.relative_to(self._bundle)  # Each launch has the input there.
        if goal.is_relative_to(self._top) and goal != link:
            return os.path.relpath(goal, link.parent)
        return None if goal == link or goal.is_relative_to(self._scratch) else text

    def _clear(self, target: Path) -> None:
        if target.is_symlink():
            target.unlink()
        elif target.exists():
            self._set_aside(target)

    def _set_aside(self, target: Path) -> None:
        target.rename(_unused(f"{target}.before-step-{self._launch.first_step}"))

    def _make_way_for_link(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.symlink":
            link = Path(os.fsdecode(arguments[1])).absolute()
            if str(link) in self._replaceable and link.is_symlink():
                self._replaceable.remove(str(link))
                link.unlink(missing_ok=True)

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


def kept_folder() -> Path | None:
    return Path(name) if (name := os.environ.get(WRITTEN_VARIABLE)) else None


def top_of(bundle: Path, gang: str) -> Path:
    """The folder that holds the working folder."""
    is_confined = MEMORY_VARIABLE in os.environ
    return Path(os.environ["TMPDIR"] if is_confined else bundle).resolve() / (WORKING_PREFIX + gang)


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


def _shape_of(folder: Path) -> Shape:
    found = {}
    with contextlib.suppress(OSError):
        for entry in [*os.scandir(folder)]:
            with contextlib.suppress(OSError):
                if entry.is_symlink():
                    found[entry.name] = os.readlink(entry)  # noqa: PTH115
                elif entry.is_dir() and not entry.name.startswith(_SKIPPED):
                    below = _shape_of(folder / entry.name).items()
                    found |= {entry.name: FOLDER} | {f"{entry.name}/{n}": to for n, to in below}
    return found


def _inode_of_link(path: Path) -> int | None:
    return path.lstat().st_ino if path.is_symlink() else None


def _parent_of(name: str) -> str:
    return name.rpartition("/")[0]


def _folders_of(files: Iterable[str]) -> set[str]:
    """At any height above them."""
    return {
        str(folder)
        for name in {*map(_parent_of, files)}
        for folder in (Path(name), *Path(name).parents)
    }


def _give(path: Path, to: str | None) -> None:
    if path.is_symlink():
        path.unlink()
    if to:
        _put_link(path, to)
    elif to == FOLDER:
        path.mkdir(exist_ok=True)
    elif path.is_dir():
        path.rmdir()


def _put_link(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    path.symlink_to(text)


def _put(source: Path, target: Path) -> None:
    """As a hard link where that can be, so that a growing file is not copied in each step."""
    draft = target.with_name(f".{target.name}.partial")
    draft.unlink(missing_ok=True)
    try:
        draft.hardlink_to(source)
    except OSError:
        shutil.copy2(source, draft)
    draft.replace(target)


def _copy_over(kept: Path, name: str, target: Path, lengths: Lengths) -> None:
    """Not through a link to one of the program's files."""
    target.parent.mkdir(parents=True, exist_ok=True)
    if target.is_symlink():
        target.unlink()
    with contextlib.suppress(FileNotFoundError):  # Another node has just moved it.
        shutil.copyfile(kept / name, target)
        is_cut = lengths.take_back(name, target)
        times = target.stat() if is_cut else (kept / name).stat()
        torn.mend(target)
        shutil.copystat(kept / name, target)
        os.utime(target, ns=(times.st_atime_ns, times.st_mtime_ns))


def _starts_with(path: Path, start: Path) -> bool:
    """A gzip file that grows gets its end again."""
    with path.open("rb") as whole, start.open("rb") as part:
        left, *_ = torn.end_of_growing_gzip(part) or (start.stat().st_size,)
        part.seek(0)
        while chunk := part.read(min(left, _CHUNK_BYTES)):
            if whole.read(len(chunk)) != chunk:
                return False
            left -= len(chunk)
    return True


def _continues(new: Path, old: Path) -> bool:
    with new.open("rb") as one, old.open("rb") as other:
        return has_grown_from(one, other) or _starts_with(new, old)


def _unused(name: str) -> Path:
    paths = (Path(f"{name}.{number}" if number else name) for number in itertools.count())
    return next(path for path in paths if not path.exists())
