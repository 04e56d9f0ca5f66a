"""The ranks' working folder on one node. What they write there is saved, or the step fails.

Each start builds it anew, so nothing depends on what earlier ranks have left on this disk.
See journal/the-folder-is-part-of-the-step.md.
"""

import contextlib
import fcntl
import functools
import logging.handlers
import os
import shutil
import stat
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from lockstep import durable, locks
from lockstep.bundle.bundle import entry_of
from lockstep.errors import ProgramError
from lockstep.folders import remove_tree
from lockstep.linux import syscalls
from lockstep.model.packs import Chunks
from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.protocol.file_changes import Changes, with_suffix
from lockstep.protocol.gang import (
    INDEX,
    PACK,
    WHOLE_FILES,
    WORKING_PREFIX,
    WRITTEN_VARIABLE,
    Launch,
    dealt,
)
from lockstep.protocol.layout import unpack_indices
from lockstep.protocol.saved_folder import Entry, Index
from lockstep.worker.gang.baton import native
from lockstep.worker.gang.files import building, earlier_releases
from lockstep.worker.gang.files.building import Peers
from lockstep.worker.gang.files.carried import CarriedFolder
from lockstep.worker.gang.files.holding import Holding, Shelf
from lockstep.worker.gang.files.replayed import Replayed
from lockstep.worker.gang.files.stand_ins import StandIns
from lockstep.worker.gang.files.tree import OUTSIDE, Tree
from lockstep.worker.gang.files.versions import Stamp
from lockstep.worker.gang.files.watch import Watch
from lockstep.worker.gang.files.writes import Writes

_ADVICE = (
    "Let main() change to a folder that all nodes share, with os.chdir(), or to rank.scratch for "
    "files that may go. Or hand the contents over with step.save(), and publish them"
)

Blocks = Mapping[str, Any]
"""Those of one piece that have the folder. A mark is None."""


class WorkingFolder:
    def __init__(
        self,
        bundle: Path,
        gang: str,
        launch: Launch,
        fence: Callable[[bytes], bytes],
        scratch: Path,
        opened: dict[int, Path],
        keeps_files: bool,
    ) -> None:
        """The program has `opened` those descriptors for writing while it loaded."""
        self._bundle, self._launch, self._keeps_files = bundle.resolve(), launch, keeps_files
        self._peers, self._scratch = Peers(launch.node, len(launch.hosts), fence), scratch
        self._program, self._written = entry_of(self._bundle).parent, written_folder()
        # Tasks may write to a log too, so its bytes depend on the nodes. Only a local run keeps it.
        self._keeps_logs = bool(self._written)
        self.printed = [
            fd for fd in opened if not self._keeps_logs and self._is_log(fd, opened[fd])
        ]
        self._logs = {path for fd, path in opened.items() if fd not in self.printed}
        kinds = logging.handlers.BaseRotatingHandler
        self._rotating = {
            Path(each.baseFilename) for each in _handlers() if isinstance(each, kinds)
        }
        self._tree = self._tree_at(top := top_of(bundle, gang))
        self._stand_ins, self._shelf = StandIns(top.parent), Shelf(gang, launch.node)
        self._writes = self._writes_in(self._tree)
        self._replayed = Replayed(self._tree, {}, 0)
        self.carried: CarriedFolder | None = None
        self.notes: Path | None = None  # Of an earlier release, if its files are taken over.
        self._first: dict[bytes, Stamp] = {}  # The folder as it was built, if it is not carried.
        self._replaceable: set[str] = set()
        self._is_starting, self._next_step = True, launch.first_new

    def build(self, pieces: Mapping[int, Blocks]) -> None:
        """From this node's pieces and, in fences, those of all others."""
        top = self._tree.top
        locks.remove_unheld({*top.parent.glob(f"{WORKING_PREFIX}*")} - {top})
        with contextlib.suppress(OSError):
            top.parent.mkdir(exist_ok=True)
            locks.hold_folder(top)  # For as long as this process or a rank lives.
        if not self._keeps_files:
            self._give_inputs({})
            self._first = self._tree.scan()
            return
        peers = self._peers if self._launch.first_new else Peers(self._peers.node, 1, bytes)
        holdings = {at: self._holding(at, blocks) for at, blocks in pieces.items()}
        indexes = {at: holding.index for at, holding in holdings.items()}
        saved = building.survey(indexes, self._stand_ins.wanted(self._tree), peers)
        self._stand_ins.sharing = saved.sharing
        self._give_inputs(saved.entries)
        tree, own = (
            self._tree,
            {at: (indexes[at], _chunks(holdings[at], pieces[at])) for at in pieces},
        )
        building.give_saved(tree, saved, own, peers, self._stand_ins)
        if self._launch.node == 0 and not self._launch.is_trial:
            self._shelf.drop_others(saved.shelved, self._launch.first_new)
        watch, since = Watch(tree, saved, self._stand_ins), self._launch.first_new
        partition_of = _partitions_of_ranks(self._launch, [*pieces]).__getitem__
        self.carried = CarriedFolder(
            tree, watch, saved, holdings, self._writes, partition_of, since
        )
        self._replaceable = {str(tree.path_of(name)) for name in self.carried.links_of_starts()}
        watch.renew_inputs()
        self._replayed = Replayed(tree, saved.entries, self._launch.first_step)
        self._replayed.hide()
        syscalls.return_freed_memory()

    def is_blank(self) -> bool:
        """Whether a later launch would find it just as it is, since no rank has written yet."""
        return not self._keeps_files and self._tree.scan() == self._first

    def enter(self, rank: int) -> None:
        """In that rank."""
        if Path.cwd() == self._program:  # Or the program has chosen another while it loaded.
            os.chdir(self._tree.path)
        self._move_handlers()
        self._stand_ins.leave_to_launcher()
        os.environ.update(self._writes.variable(rank))
        if self.carried:  # Otherwise only the programs that it starts take notes.
            native.lockstep_begin_noting()
        sys.addaudithook(self._guard_program)
        if self._replaceable:
            sys.addaudithook(self._make_way_for_link)

    def name_of(self, path: Path) -> Path:
        """As a rank would name it."""
        for folder in (self._tree.path, self._program):
            if path.is_relative_to(folder):
                return path.relative_to(folder)
        return path

    def glance(self) -> None:
        """While the ranks run. Raises `Lacking`."""
        if self._stand_ins.was_opened:
            raise self._stand_ins.ask_for_more()
        if self.carried:
            self._writes.glance()

    def look(self, marks: bool = False) -> None:
        """After a turn, or for `Rank.mark_files`. Raises `Lacking`, or a failed write's error."""
        self.glance()
        self._writes.read()
        if not self.carried:
            self._writes.require_success(has_files=False)
            found = self._tree.scan().items() - self._first.items()
            lost = (name for name, stamp in found if stat.S_ISREG(stamp.mode) and stamp.nbytes)
            if self._written and not self._launch.is_trial:
                self._show(self._written, lost)
                return
        else:
            self._replayed.bring_back()
            self.carried.look(self._is_starting)
            self._replayed.hide(has_ended_step=not (self._is_starting or marks))
            self._writes.require_success(self.carried.has_files())
            if marks:
                self.carried.mark()
            self._is_starting = False
            lost = (name for name in self.carried.unsaved() if name.startswith(OUTSIDE))
        if not self._launch.is_trial and (name := min(lost, default=None)):
            raise ProgramError(
                f"a rank has written {os.fsdecode(name)}, which would be lost: only files within "
                "the working folder are kept, and only of a gang with keeps_files. " + _ADVICE
            )

    def end_step(self, step: int) -> dict[int, Changes]:
        assert self.carried
        changes = self.carried.end_step(step)
        self._shelf.clear(step)
        self._next_step = step + 1
        return changes

    def leave_step(self) -> None:
        """After the last turn, if that has ended no step. Only a local run has a place for it."""
        if self.carried and self._written:
            changes = self.carried.end_step(self._next_step)
            (home := earlier_releases.notes_of(self._written) / "left").mkdir(exist_ok=True)
            for partition, its in changes.items():
                path = home / f"{self._next_step}.{partition}"
                durable.replace_file(path, msgspec.msgpack.encode(its))
            durable.sync(home.parent)
        elif self.carried and (name := min(self.carried.unsaved(), default=None)):
            raise ProgramError(
                f"a rank has written {os.fsdecode(name)} in a step that it then left, so the file "
                "would be lost: end the step first, or leave the loop when rank.steps() ends"
            )

    def salvage(self) -> str:
        """In a local run, keeps what a broken turn has written, such as a crash's dump.

        Returns a remark for the failure.
        """
        if not (self._written and self.carried) or self._launch.is_trial:
            return ""
        home, names = earlier_releases.notes_of(self._written) / "unsaved", self.carried.touched()
        for name in names:
            with contextlib.suppress(OSError):
                _put(self._tree.path_of(name), home / os.fsdecode(name))
        return f"\nThe files that this step has changed are in {home}" * bool(names)

    def remove(self) -> None:
        """In the background. That ends with the program, whose own folder then takes the rest."""
        with contextlib.suppress(OSError):
            command, variables = ["rm", "-rf", str(self._tree.top)], {"PATH": os.defpath}
            subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd="/", env=variables)

    def _show(self, written: Path, names: Iterable[bytes]) -> None:
        """A local run does not fail for the files of a gang that keeps none. No step has them."""
        node, step = self._launch.node, self._launch.first_new
        for name in names:
            suffix = f".from-node-{node}" * (node > 0 and not self._tree.is_of_a_log(name))
            shown = with_suffix(
                name.replace(OUTSIDE, b""), suffix + f".from-step-{step}" * (step > 0)
            )
            _put(self._tree.path_of(name), written / os.fsdecode(shown))

    def _tree_at(self, top: Path) -> Tree:
        logs = {path: path in self._rotating for path in self._logs}
        return Tree(top, self._bundle, self._program, self._scratch, logs, self._launch.node)

    def _writes_in(self, tree: Tree) -> Writes:
        return Writes(self._scratch.resolve() / f"node-{self._launch.node}", tree.top, tree.path)

    def _give_inputs(self, saved: Mapping[bytes, Entry]) -> None:
        """Ranks that write nothing need no copies."""
        give = functools.partial(building.give_inputs, saved=saved, as_links=not self._keeps_files)
        try:
            give(self._tree)
        except OSError:  # A full disk must not stop such ranks.
            remove_tree(self._tree.top, ignore_errors=True)
            self._tree = self._tree_at(self._scratch / f"{WORKING_PREFIX}{self._launch.node}")
            self._writes = self._writes_in(self._tree)
            give(self._tree)

    def _holding(self, partition: int, blocks: Blocks) -> Holding:
        packed, launch = blocks.get(INDEX), self._launch
        index = Index() if packed is None else msgspec.msgpack.decode(packed, type=Index)
        holding = Holding(index, self._shelf)
        if blocks.get(WHOLE_FILES) is not None:
            earlier_releases.add_whole_files(holding, blocks[WHOLE_FILES])
        elif not blocks and launch.first_new and self._written and not launch.is_trial:
            self.notes = earlier_releases.notes_of(self._written) / "ranks"
            if partition == 0 and earlier_releases.has_local_files(self._written):
                earlier_releases.add_local_files(
                    holding, self._written, launch.first_new, self._tree.top
                )
        return holding

    def _move_handlers(self) -> None:
        """A rotating log opens its next file by the path that it had as the program loaded."""
        for handler in _handlers():
            path, top = Path(getattr(handler, "baseFilename", "")), self._tree.top
            if path.is_relative_to(self._bundle) and not path.is_relative_to(top):
                moved = top / path.relative_to(self._bundle)
                handler.baseFilename = str(moved) if self._keeps_logs else "/proc/self/fd/1"

    def _is_log(self, fd: int, path: Path) -> bool:
        appends = bool(fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND)
        return appends and path.is_relative_to(self._bundle)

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
        is_ours = path.is_relative_to(self._tree.top) or "__pycache__" in path.parts
        if path.is_relative_to(self._bundle) and not is_ours:
            raise PermissionError(
                f"{path.name} would be lost with this node's copy of the program. {_ADVICE}"
            )


def written_folder() -> Path | None:
    """A local run's."""
    return Path(name) if (name := os.environ.get(WRITTEN_VARIABLE)) else None


def top_of(bundle: Path, gang: str) -> Path:
    """The folder that holds the working folder."""
    is_confined = MEMORY_VARIABLE in os.environ
    return Path(os.environ["TMPDIR"] if is_confined else bundle).resolve() / (WORKING_PREFIX + gang)


def _handlers() -> list[Any]:
    return [each() for each in logging._handlerList]  # type: ignore[attr-defined]


def _chunks(holding: Holding, blocks: Blocks) -> Chunks:
    new = holding.new_packs
    return Chunks(
        holding.index.packs, lambda name: new[name] if name in new else blocks[PACK + name]
    )


def _partitions_of_ranks(launch: Launch, partitions: list[int]) -> dict[int, int]:
    """For each of the node's ranks, the first that it saves, or else the node's first."""
    ranks = [rank for rank, node in enumerate(unpack_indices(launch.owners)) if node == launch.node]
    hands = zip(ranks, dealt(partitions, len(ranks)), strict=True)
    return {rank: (hand or partitions)[0] for rank, hand in hands}


def _put(source: Path, target: Path) -> None:
    """As a hard link where that can be."""
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)
    try:
        target.hardlink_to(source)
    except OSError:
        shutil.copy2(source, target)
