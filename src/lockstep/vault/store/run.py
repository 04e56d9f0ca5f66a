"""Everything that a node's disk holds of one run, and the record that governs it."""

import contextlib
import errno
import functools
import logging
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from msgspec import structs

from lockstep.errors import check_format
from lockstep.file_system import FileSystem
from lockstep.protocol import homes, replicas
from lockstep.protocol.bulk import Damaged, Manifest
from lockstep.protocol.control import Lack, Unread
from lockstep.protocol.record import RECORD_FORMAT, Key, Kind, Phase, RunRecord
from lockstep.protocol.vault import Cause, Done, Failed, Reply, Surveyed
from lockstep.vault import rules
from lockstep.vault.store.archive import Archive
from lockstep.vault.store.assignment import Share
from lockstep.vault.store.bundles import Bundles
from lockstep.vault.store.interface import Store
from lockstep.vault.store.logs import Logs
from lockstep.vault.store.piece_store import PieceStore
from lockstep.vault.store.seals import Seals
from lockstep.vault.store.segment_store import SegmentStore
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BatchPool
from lockstep.vault.util.files import Register, make_folder

Respond = Callable[[Reply], None]

FENCED = Failed(Cause.FENCED, "the run has moved on to a later generation")

STILL_S = 3600.0
_IDLE_S = 30.0

log = logging.getLogger(__name__)


class StoredRun:
    def __init__(
        self,
        fs: FileSystem,
        run: str,
        root: Path,
        node: str,
        space: Space,
        mend: Callable[["StoredRun"], None],
    ) -> None:
        """`mend` is called whenever this node may have come to lack something."""
        self.id = run
        self.space = space
        self._fs = fs
        self._node = node
        self._folder = folder = root / "runs" / run
        self._register: Register[RunRecord] = Register(
            fs, root / "records" / run, RunRecord, first="plan"
        )
        self._mend = mend
        self._making = threads.lock()
        self._keeping: BatchPool[Respond] = BatchPool(self._keep)
        self._tidying: BatchPool[None] = BatchPool(self._tidy)
        self._step_bytes = 0
        self._attempt_tidied = 0
        self._moved_at = threads.now()
        self._counting = threads.lock()
        self.lack: Lack | None = None  # For `Disk.lacking`.
        self.sought_in_vain = b""  # The last bundle that no other node gave it.
        self.denied_by_all = b""  # The same, if all of them answered.

        lock = threads.rlock()  # For the four values below.
        self.changed = threads.condition(lock)  # A record is on disk, or the fence has moved.
        self.committed = threads.condition(lock)
        self.kept = self._register.load()  # On disk, so it may delete and publish.
        if self.kept:
            check_format(max(self.kept.format, RECORD_FORMAT), RECORD_FORMAT, f"run {run}")
        self.latest = self.kept  # It fences.
        self.committing: set[object] = set()  # Intakes that have passed the fence.
        self._keep_error: OSError | None = None

        self.pieces = PieceStore(
            fs, folder / "pieces", self._make_folder, space, lambda: self.latest, node
        )
        self.carried = SegmentStore(
            fs, folder / "carried", self._make_folder, space, lambda: self.latest, node
        )
        self.archive = Archive(fs, folder / "results", self._make_folder, space, self.doubt)
        self.archives = {
            Kind.RESULT: self.archive,
            Kind.KEPT: Archive(fs, folder / "kept", self._make_folder, space, self.doubt),
            Kind.WRITTEN: Archive(fs, folder / "written", self._make_folder, space, self.doubt),
        }
        self.shares = {
            kind: Share(node, kind, functools.partial(archive.present, run, kind))
            for kind, archive in self.archives.items()
        }
        self._vouching = threads.lock()  # It never vouches for a copy that it is deleting.
        self.bundles = Bundles(fs, folder / "bundles", self._make_folder, space, self.tidy)
        self.seals = Seals(fs, run, folder / "seals", self._make_folder, space, self.kept)
        self.logs = Logs(fs, folder / "logs", self._make_folder)
        self.stores: dict[Kind, Store[Any]] = {
            Kind.PIECE: self.pieces,
            Kind.CARRY: self.carried,
            **self.archives,
        }

    @property
    def is_keeper(self) -> bool:
        kept = self.kept
        return kept is not None and self._node in kept.keepers and not rules.is_deleted(kept)

    @property
    def is_in_place(self) -> bool:
        """Whether it is a keeper. Unless workers have the program, that takes a copy of it."""
        kept = self.kept
        if kept is None or not self.is_keeper:
            return False
        if kept.phase.active or kept.phase is Phase.UPLOADING:
            return True
        digest = kept.spec.bundle
        is_lost = kept.phase.stopped and self.denied_by_all == digest  # So nothing is on its way.
        return is_lost or self.bundles.known(digest) or self.bundles.exists(digest)

    @property
    def lacks_program(self) -> bool:
        """For `Disk.without_program`."""
        digest, kept = self.sought_in_vain, self.kept
        return kept is not None and kept.spec.bundle == digest and not self.bundles.known(digest)

    def holds(self, key: Key) -> bool:
        """Of a piece or carried state."""
        return (self.carried if key.kind is Kind.CARRY else self.pieces).lists(key)

    def lacking_result(self, kept: RunRecord) -> Key | None:
        """The last result, if it belongs beside a copy on this disk and is not here."""
        step = kept.published
        if self._node in homes.beside_snapshot(kept, step):
            # The running attempt published it only once it was here.
            is_due = kept.phase is not Phase.RUNNING or kept.era(step) != kept.attempt
        else:  # A former holder's copy may yet be the last.
            is_due = step == kept.saved and self.pieces.lists(kept.key(Kind.PIECE, step, 0))
        lacks = is_due and step >= 0 and self.archive.lacks_latest(kept)
        return rules.result_key(kept, step) if lacks else None

    def lies_still(self, kept: RunRecord) -> bool:
        """Whether its snapshots stay for long. An active run, too, can wait for days."""
        return not kept.phase.active or threads.now() - self._moved_at > STILL_S

    def rotten(self, kept: RunRecord) -> list[list[Key]]:
        """By kind, the copies that were found bad here. A run that gets on replaces them."""
        shelves = (self.pieces, self.carried) if self.lies_still(kept) else ()
        return [keys for shelf in shelves if (keys := shelf.dropped(kept))]

    def count_lacking(self) -> int:
        """Also brings `lack` up to date."""
        with self._counting:
            if (kept := self.kept) is None:
                return 0
            copies = replicas.count_lacking(kept, self._node, self.holds)
            self.lack = Lack(kept.attempt, copies) if copies or replicas.is_moving(kept) else None
            return copies

    def nbytes(self) -> int:
        """About what its copies take here."""
        with contextlib.suppress(OSError):
            return self.pieces.step_bytes + sum(each.nbytes() for each in self.archives.values())
        return 0

    def filled(self) -> tuple[int, int] | None:
        """For `Disk.filled`."""
        kept = self.kept
        if kept is None or kept.plan.homes.filling is None:
            return None
        return kept.plan.homes.serial, min(share.filled(kept) for share in self.shares.values())

    def is_catching_up(self) -> bool:
        """For `Disk.catching_up`."""
        kept = self.kept
        return kept is not None and any(each.is_catching_up(kept) for each in self.shares.values())

    def is_handing_over(self) -> bool:
        """For `Disk.handing_over`."""
        kept = self.kept
        return kept is not None and any(each.is_handing_over(kept) for each in self.shares.values())

    def has_left(self, record: RunRecord) -> bool:
        """Whether the homes that a record names have been replaced."""
        return self.latest is None or not rules.same_homes(self.latest, record)

    def vouch(self, key: Key) -> bool:
        """Whether this node is a home of the copy, and has just read it."""
        with self._vouching:
            if not all(rules.is_home(each, self._node, key) for each in (self.kept, self.latest)):
                return False
        try:
            for _ in self.archives[key.kind].read_back(key):
                pass
            # A large copy's file can be read before its name and its row are durable.
            return self.archives[key.kind].has(key)
        except (Damaged, OSError):
            self.miss(key)
            return False

    def let_go(self, keys: list[Key], record: RunRecord) -> None:
        """Deletes copies for which both of their homes in `record` have vouched."""
        with self._vouching:
            try:
                if not self.has_left(record):
                    self.archives[keys[0].kind].remove(keys)
            except OSError:
                self.shares[keys[0].kind].overlook(record, keys)

    def miss(self, key: Key) -> None:
        """A read found no such copy."""
        kept, share = self.kept, self.shares.get(key.kind)
        if kept and share and rules.is_home(kept, self._node, key):
            counted = min(share.filled(kept), homes.due_through(kept, key.kind))
            if key.step <= counted and key == kept.key(key.kind, key.step, key.partition):
                self.doubt()

    def doubt(self) -> None:
        """Has the archives compared with the record again, from their first step."""
        for share in self.shares.values():
            share.doubt()
        self.tidy()

    def keep(self, record: RunRecord, respond: Respond) -> None:
        with self.changed:
            if rules.supersedes(record, self.latest) and not rules.is_deleted(self.latest):
                if self.latest is None or self.latest.plan.serial != record.plan.serial:
                    self._step_bytes = rules.step_bytes(record, self._node)
                fences = self.latest is None or rules.is_fenced(record, self.latest.generation)
                if self.latest is None or _place(record) != _place(self.latest):
                    self._moved_at = threads.now()
                self.latest = record
                if fences:
                    self.changed.notify_all()
        self.claim_space()
        self._keeping.put(respond)

    def claim_space(self) -> None:
        if self.latest is not None and self.latest.phase.active:
            self.space.claims[self.id] = max(self._step_bytes, self.pieces.step_bytes)
        else:
            self.space.claims.pop(self.id, None)

    def tidy(self) -> None:
        """Soon deletes what the kept record allows, and looks for what it demands."""
        with contextlib.suppress(OSError):
            if not rules.is_deleted(self.kept) or self._fs.exists(self._folder):
                self._tidying.nudge(None)

    def look_after(self, short_of_space: bool) -> None:
        """For a timer."""
        self.rest(_IDLE_S if self.id in self.space.claims else 0)
        if self.id in self.space.claims:
            with contextlib.suppress(OSError):
                self.logs.rotate("output")
            if short_of_space:
                self.tidy()

    def rest(self, idle_s: float) -> None:
        for archive in self.archives.values():
            archive.rest(idle_s)

    def erase(self) -> bool:
        """Removes a deleted run's last trace, its tombstone. False while anything else is left."""
        if not rules.is_deleted(self.kept):
            return False
        if self.committing or self._fs.exists(self._folder):
            self.tidy()
            return False
        self._register.erase()
        return True

    def drop_old_bundles(self) -> None:
        def needed() -> set[bytes]:
            return {record.spec.bundle for record in (self.kept, self.latest) if record}

        if self.kept is not None:
            self.bundles.drop_others(needed, rules.bundle_grace_s(self.kept))

    def survey(self, generation: int, respond: Respond) -> None:
        """Replies under the lock under which intakes announce copies, so none is overlooked."""
        with self.changed:
            self.changed.wait_for(lambda: self._may_survey(generation))
            earlier = set(self.committing)
            self.committed.wait_for(lambda: earlier.isdisjoint(self.committing))
        self.pieces.try_again()
        self.carried.try_again()
        for manifest in self._manifests():
            if rules.is_fenced(self.latest, generation):
                break
            with contextlib.suppress(Damaged):  # The shelf remembers.
                self.stores[manifest.key.kind].verify(manifest.key)
        kept = self.kept
        results, damaged, unread = self.archive.unpublished(kept) if kept else ([], False, [])
        behind = kept is not None and self.archive.lacks_latest(kept)
        is_search = kept is not None and kept.generation > kept.attempt
        seals, archived = self.seals.beyond(kept) if is_search else [], self._last_archived()
        with self.changed:
            if rules.is_fenced(self.latest, generation):
                respond(FENCED)
            elif self._keep_error is not None:
                respond(Failed(Cause.DAMAGED, str(self._keep_error)))
            else:
                copies = [manifest.copy for manifest in self._manifests()]
                damaged |= self.pieces.is_damaged(self.kept) or self.carried.is_damaged(self.kept)
                unreadable = bool(self.pieces.unreadable or self.carried.unreadable)
                shelves = (self.pieces, self.carried) if damaged or unreadable else ()
                groups = (*unread, *(key for each in shelves for key in each.unread(self.kept)))
                more = seals, Unread.of(groups if is_search else ()), archived
                respond(Surveyed(copies, damaged, results, unreadable, behind, *more))

    def _last_archived(self) -> int:
        """For `Inventory.last_archived`."""
        if (kept := self.kept) is None or not kept.remnants:
            return -1
        return max(archive.last_step(kept, kind) for kind, archive in self.archives.items())

    def _may_survey(self, generation: int) -> bool:
        if self._keep_error is not None or rules.is_fenced(self.latest, generation):
            return True
        return self.kept is not None and self.kept.generation >= generation

    def _manifests(self) -> list[Manifest]:
        return self.pieces.manifests(self.kept) + self.carried.manifests(self.kept)

    def _make_folder(self, folder: Path) -> None:
        with self._making:
            if rules.is_deleted(self.latest):
                raise OSError(errno.ENOENT, f"run {self.id} was deleted")
            make_folder(self._fs, self._folder)
            make_folder(self._fs, folder)

    def _keep(self, waiting: list[Respond]) -> None:
        record, kept = self.latest, self.kept
        assert record is not None
        failure = None
        if record is not kept:
            fences = kept is None or rules.is_fenced(record, kept.generation)
            try:
                self.space.insist(self.id, lambda: self._register.save(record, twice=fences))
            except OSError as error:
                failure = error
            with self.changed:
                self.kept, self._keep_error = kept if failure else record, failure
                self.changed.notify_all()
        if rules.is_deleted(self.kept):
            self._remove()
        if _chores(self.kept) != _chores(kept):
            self.tidy()
        for respond in waiting:
            respond(Failed(Cause.DAMAGED, str(failure)) if failure else Done())

    def _remove(self) -> None:
        self.lack = None
        for archive in self.archives.values():
            archive.close()
        self.pieces.forget()
        self.carried.forget()
        with self._making, contextlib.suppress(OSError):  # The next start tries again.
            if self._fs.exists(self._folder):
                self._fs.remove_folder(self._folder)
                self._fs.sync(self._folder.parent)

    def _tidy(self, again: list[None]) -> list[None]:
        kept = self.kept
        if kept is None:
            return []
        if rules.is_deleted(kept):
            self._remove()  # A write that was under way may have added a file.
            return again[:1] if self.committing else []
        starved = self.space.starved()
        spares_max = 0 if kept.phase.stopped or self.id in starved else 1 if starved else None
        done = []
        with self._trying():
            # A checkpoint gives way when the disk is short.
            needs = structs.replace(kept, holds={}) if starved else kept
            done = [shelf.prune(needs, spares_max) for shelf in (self.pieces, self.carried)]
        if kept.attempt != self._attempt_tidied:
            with self._trying():
                for kind, archive in self.archives.items():
                    archive.remove_void(kept, kind)
                self.drop_old_bundles()
                self._attempt_tidied = kept.attempt
        if self.is_keeper and kept.phase is not Phase.UPLOADING:
            with self._trying():
                self.archive.advance(kept)
        self._mend(self)
        if kept.phase.stopped:
            self.rest(0)
        return [] if all(done) else again[:1]

    @contextlib.contextmanager
    def _trying(self) -> Iterator[None]:
        """One chore's error holds up no other, least of all the repair."""
        try:
            yield
        except OSError as error:
            log.warning("could not tidy run %s: %s", self.id, error)


def _chores(record: RunRecord | None) -> object:
    """What tidying depends on. Half of all records only save a step, and change none of it."""
    if record is None:
        return None
    steps = record.published, record.released, record.holds, record.checkpoints.wanted
    holders = record.keepers, record.plan.homes.serial
    at_rest = replicas.is_at_rest(record) and record.revision
    return steps, holders, at_rest, record.phase, record.attempt, record.spec.bundle


def _place(record: RunRecord) -> object:
    return record.saved, record.published, record.phase.active
