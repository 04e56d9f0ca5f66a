"""Writes a node's part of the checkpoints that records ask for to the shared folder.

All vaults write into one draft, and the run's first keeper names it once it is whole. Each run has
one thread for this, so a shared file system that hangs holds up nothing else.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Generator, Iterable
from pathlib import Path

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.net import checkpoint_files as files
from lockstep.net.checked_files import copy_head
from lockstep.protocol.bulk import Chunk, Damaged
from lockstep.protocol.checkpoints import Outcome, Wanted
from lockstep.protocol.client import Origin
from lockstep.protocol.doubts import Doubt, through
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.vault.store.run import StoredRun
from lockstep.vault.util import threads

_LOOK_EVERY_S = 0.25
_STAND_IN_AFTER_S = 10.0
"""If a draft has not grown for so long, any holder writes what it lacks."""

_GIVE_UP_AFTER_S = 3 * _STAND_IN_AFTER_S


class Exporter:
    def __init__(self, folder: Path, node: str) -> None:
        self.outcomes: dict[str, Outcome] = {}  # By run.
        self._folder = folder
        self._node = node
        self._begun: dict[str, Wanted] = {}
        self._busy: set[str] = set()
        self._noted: dict[str, tuple[Doubt, ...]] = {}

    def tick(self, runs: Iterable[StoredRun]) -> bool:
        """Returns whether it is at work."""
        for run in (each for each in runs if each.id not in self._busy):
            if (record := run.latest) is None or (wanted := record.checkpoints.wanted) is None:
                self._begun.pop(run.id, None)
                self.outcomes.pop(run.id, None)
            elif self._begun.get(run.id) != wanted:
                self._begun[run.id] = wanted
                self._busy.add(run.id)
                threads.spawn(self._write, run, record, wanted)
            is_idle_keeper = record and self._node in record.keepers and run.id not in self._busy
            if record and is_idle_keeper and record.doubts != self._noted.get(run.id, ()):
                self._noted[run.id] = record.doubts
                self._busy.add(run.id)
                threads.spawn(self._note_doubts, record)
        return bool(self._busy)

    def _note_doubts(self, record: RunRecord) -> None:
        with contextlib.suppress(OSError, LockstepError):  # The next checkpoint tries again.
            files.note_doubts(self._folder / record.id, record)
        self._busy.remove(record.id)

    def _write(self, run: StoredRun, record: RunRecord, wanted: Wanted) -> None:
        export = _Export(self._folder / run.id, self._node, run, record, wanted)
        try:
            if path := export.write():
                self.outcomes[run.id] = Outcome(wanted.step, str(path))
        except (OSError, LockstepError) as error:
            self.outcomes[run.id] = Outcome(wanted.step, trouble=str(error))
        export.tidy_when_over()
        self._busy.remove(run.id)


class _Export:
    def __init__(
        self, folder: Path, node: str, run: StoredRun, record: RunRecord, wanted: Wanted
    ) -> None:
        self._node, self._run, self._record, self._wanted = node, run, record, wanted
        origin = Origin(wanted.step, wanted.digest, wanted.chain)
        doubts = through(record.doubts, wanted.step)
        self._head = files.Head(run=run.id, spec=record.spec, origin=origin, doubts=doubts)
        self._target = folder / files.step_name(wanted.step)
        self._draft = folder / f"{files.DRAFT}{wanted.step:015d}-{wanted.chain.hex()}"
        self._ahead: list[Path] = []  # The checkpoints of later steps, when this one appeared.
        self._unreached: set[Path] = set()  # Those that the run had not come to when it began.
        made = {Kind.PIECE: wanted.generation, Kind.CARRY: record.era(wanted.step) or 0}
        self._keys = {
            files.part_name(kind, partition): Key(run.id, wanted.step, kind, partition, made[kind])
            for kind, partition in files.parts(record.spec)
        }

    def write(self) -> Path | None:
        """Returns the checkpoint, if it is for this node to say so."""
        if self._node in self._record.keepers:
            saved, record = files.saved_in(self._target.parent), self._run.latest or self._record
            self._unreached = {e for e in saved if files.step_of(e) > record.published}
        held = {name for name, key in self._keys.items() if self._run.holds(key)}
        layout = self._record.plan.layout(self._wanted.step)
        self._copy(name for name in held if layout.owner(self._keys[name].partition) == self._node)
        grown_at = looked_at = threads.now()
        size = None
        while latest := self._latest():
            is_keeper = self._node in latest.keepers[:1]
            if is_keeper and (self._is_done() or not self._lacking()):
                return self._finish()
            held = {name for name in held if not (self._draft / name).exists()}
            if (held or is_keeper) and threads.now() - looked_at > _STAND_IN_AFTER_S / 2:
                looked_at, before, size = threads.now(), size, self._size()
                grown_at = looked_at if size != before else grown_at
                if is_keeper and looked_at - grown_at > _GIVE_UP_AFTER_S:
                    lacking = min(self._lacking(), default="a file")
                    raise LockstepError(f"no node has written {lacking} to {self._target.parent}")
                if looked_at - grown_at >= _STAND_IN_AFTER_S:
                    self._copy(held)
            threads.sleep(_LOOK_EVERY_S * (1 + len(self._keys) / 2000))
        return None

    def tidy_when_over(self) -> None:
        """A draft that is still there when the record no longer asks for it has failed."""
        while self._latest():
            threads.sleep(_LOOK_EVERY_S)
        with contextlib.suppress(OSError):
            for path in list(self._draft.parent.glob(f"{self._draft.name}*")):
                _discard(path)
            self._supersede_later_ones()

    def _supersede_later_ones(self) -> None:
        """If the leader calls this one the latest in spite of them, the run was put back."""
        if (record := self._run.latest) and record.checkpoints.latest == str(self._target):
            for path in self._ahead:
                path.rename(path.with_name(f"superseded-{path.name}-{os.urandom(4).hex()}"))

    def _latest(self) -> RunRecord | None:
        latest = self._run.latest
        return latest if latest and latest.checkpoints.wanted == self._wanted else None

    def _is_done(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return (self._target / files.HEAD).read_bytes() == files.text_of(self._head)
        return False

    def _lacking(self) -> set[str]:
        return self._keys.keys() - {each.name for each in self._draft.glob("*")}

    def _size(self) -> tuple[int, int]:
        nbytes = 0
        for path in self._draft.glob(durable.DRAFTS):
            with contextlib.suppress(FileNotFoundError):
                nbytes += path.stat().st_size
        return len(self._lacking()), nbytes

    def _copy(self, names: Iterable[str]) -> None:
        if not (due := sorted(names)) or self._is_done():
            return
        # Not the shared folder itself, which may be the place of a file system that is not mounted.
        self._draft.parent.mkdir(exist_ok=True)
        self._discard_earlier_drafts()  # They may have the room that this one needs.
        self._draft.mkdir(exist_ok=True)
        for name in itertools.takewhile(lambda _: self._latest(), due):
            with contextlib.suppress(Damaged):  # The other holder stands in.
                self._put(name, self._bytes_of(self._keys[name]))

    def _put(self, name: str, chunks: Generator[Chunk, None, None]) -> None:
        """Through a generator, or a store would take the shared folder's errors for its own."""
        with contextlib.closing(chunks):
            durable.replace_file(self._draft / name, chunks, racing=True)

    def _bytes_of(self, key: Key) -> Generator[Chunk, None, None]:
        with self._run.stores[key.kind].read(key) as (manifest, chunks):
            yield copy_head(manifest)
            yield from chunks

    def _bundle(self) -> Generator[Chunk, None, None]:
        with self._run.bundles.read(self._head.spec.bundle) as (_, chunks):
            yield from chunks

    def _finish(self) -> Path:
        draft, target, folder = self._draft, self._target, self._target.parent
        if not self._is_done():
            self._put(files.BUNDLE, self._bundle())
            # Other nodes may discard the draft, and begin it again, while this one checks it.
            own = draft.rename(f"{draft}-{os.urandom(8).hex()}")
            files.checked_parts(own, self._head)
            (own / files.AUTOMATIC).touch()
            durable.replace_file(own / files.HEAD, files.text_of(self._head), racing=True)
            if target.exists() and not self._is_done():  # The run was put back to before it.
                target.rename(folder / f"superseded-{draft.name.removeprefix(files.DRAFT)}")
            own.rename(target)
        durable.sync(folder)
        durable.sync(folder.parent)
        saved = files.saved_in(folder)
        older = saved[saved.index(target) + 2 :] if target in saved else []
        later = saved[: saved.index(target)] if target in saved else []
        # A user may have written one meanwhile.
        self._ahead = [e for e in later if e in self._unreached or (e / files.AUTOMATIC).exists()]
        record = self._run.latest or self._record
        files.note_doubts(folder, record)
        for path in files.outdated(folder, older, record):
            _discard(path)
        self._discard_earlier_drafts()
        return target

    def _discard_earlier_drafts(self) -> None:
        for path in list(self._draft.parent.glob(f"{files.DRAFT}*")):
            if path < self._draft:
                _discard(path)


def _discard(folder: Path) -> None:
    """The name goes first, so that half a folder is never taken for a checkpoint.

    The new name sorts before every draft's, so the next try removes what is left of it.
    """
    with contextlib.suppress(OSError):
        shutil.rmtree(folder.rename(folder.with_name(f"{files.DRAFT}-{os.urandom(8).hex()}")))
