"""One run's pieces, or its carried state: a few segment files that are used over and over."""

import bisect
import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import structs

from lockstep.file_system import FileSystem
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.record import LAG_STEPS_MAX, Key, RunRecord
from lockstep.vault import rules
from lockstep.vault.rules import Urgency, group_of
from lockstep.vault.store.interface import Missing, Store, Unreadable
from lockstep.vault.store.segment import (
    HEAD_BYTES,
    UNKNOWN,
    Entry,
    Segment,
    SegmentSlot,
    create_spare,
    entry_bytes,
)
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.files import remove_drafts, uncache

_GROWTH_BYTES = 1 << 16
_SHARED_BYTES = 32 << 20
"""Copies share a file up to this size. The kernel lets one thread at a time write to a file."""

log = logging.getLogger(__name__)


class _Spare(NamedTuple):
    capacity: int
    path: Path


class SegmentStore(Store[SegmentSlot]):
    def __init__(
        self,
        fs: FileSystem,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        latest: Callable[[], RunRecord | None],
        node: str,
    ) -> None:
        self._node = node
        self.step_bytes = 0  # The most that one step has asked for. The next may be as large.
        self._fs = fs
        self._folder = folder
        self._make_folder = make_folder
        self._space = space
        self._latest = latest
        self._lock = threads.lock()  # For `_groups`, and never held while the disk works.
        self._groups: dict[Key, list[Segment]] = {}  # Oldest first.
        self._arranging = threads.lock()  # For everything below.
        self._recovered = False
        self._spares: list[_Spare] = []  # Smallest first.
        self._numbers = itertools.count(1)
        self._serial = 0
        self.unreadable: list[Path] = []  # Kept, so that a restart finds the damage again.
        self._unopened: list[Segment] = []  # The disk gave errors, so they may hold good copies.
        self._suspect_through: int | None = None  # The last step that they can have held.

    def reserve(self, manifest: Manifest, urgency: Urgency) -> SegmentSlot:
        self._recover()
        packed = msgspec.msgpack.encode(manifest)
        group, nbytes = group_of(manifest.key), entry_bytes(packed, manifest.nbytes)
        with contextlib.ExitStack() as stack:
            own = None
            if nbytes > _SHARED_BYTES:
                own = self._pin_own(group, nbytes, urgency)
                stack.callback(own.unpin)
            with self._arranging:
                if own:
                    segment = self._begin(own, group)
                else:
                    segment = self._pin_shared(manifest.key, nbytes, urgency)
                    stack.callback(segment.unpin)
                    self._make_room(segment, group, nbytes, urgency)
                slot = segment.append(manifest, packed)
                self.step_bytes = max(self.step_bytes, self._group_bytes(group))
                return slot

    def holds(self, manifest: Manifest) -> bool:
        listed = self.lists(manifest.key)
        try:
            return listed and self.verify(manifest.key) == manifest
        except (Damaged, OSError):
            return False

    def lists(self, key: Key) -> bool:
        """Whether it has a copy that no read has found bad."""
        self._recover()
        with self._lock:
            return any(key.partition in s.entries for s in self._groups.get(group_of(key), ()))

    def commit(self, slots: Sequence[SegmentSlot]) -> None:
        segments = dict.fromkeys(slot.segment for slot in slots)
        for slot in slots:
            slot.mark_whole()
        for segment in segments:
            segment.sync()
        with self._lock:
            for slot in slots:
                slot.mark_durable()
                key = slot.entry.manifest.key
                for other in self._groups.get(group_of(key), ()):
                    other.entries.pop(key.partition, None)
                    other.damaged.discard(key.partition)
                    other.unread.pop(key.partition, None)
                slot.segment.entries[key.partition] = slot.entry
        for segment in segments:
            segment.seal()

    @contextlib.contextmanager
    def read(self, key: Key) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        self._recover()
        segment, entry = self._pin_entry(key)
        try:
            yield entry.manifest, segment.chunks(entry)
        except Damaged as error:
            log.warning("dropped a copy in %s: %s", segment.path, error)
            self._space.bad_copies += 1
            with self._lock:
                if segment.entries.get(key.partition) is entry:
                    del segment.entries[key.partition]
                    segment.damaged.add(key.partition)
                    if isinstance(error, Unreadable):
                        segment.unread[key.partition] = entry
                if not isinstance(error, Unreadable):
                    segment.unread.pop(key.partition, None)
            raise
        finally:
            segment.unpin()

    def read_block(self, key: Key, name: str, nbytes: int) -> Iterator[Chunk]:
        """One block of a copy, unchecked. Raises `Missing` unless it has that size."""
        self._recover()
        segment, entry = self._pin_entry(key)
        try:
            offset = entry.data_offset
            for each, blob in entry.manifest.blobs.items():
                if (each, blob.nbytes) == (name, nbytes):
                    yield from segment.raw_chunks(key, offset, nbytes)
                    return
                offset += blob.nbytes
            raise Missing(key)
        finally:
            segment.unpin()

    def manifests(self, kept: RunRecord | None) -> list[Manifest]:
        self._recover()
        with self._lock:
            return [e.manifest for each in self._needed(kept) for e in each.entries.values()]

    def try_again(self) -> None:
        """Lists the copies again that the disk could not read, for a caller that checks them."""
        self._open_again()
        with self._lock:
            for segment in itertools.chain.from_iterable(self._groups.values()):
                segment.entries |= segment.unread
                segment.damaged -= segment.unread.keys()
                segment.unread = {}

    def unread(self, kept: RunRecord | None) -> list[Key | None]:
        """The groups of needed copies for which the disk gave errors. None may be any."""
        with self._lock:
            groups = [each.head.key for each in self._needed(kept) if each.unread or each.error]
        return groups + [None for each in self._unopened if each.head.key is None]

    def is_damaged(self, kept: RunRecord | None) -> bool:
        """Whether a copy that is needed was found bad."""
        with self._lock:
            return any(each.damaged for each in self._needed(kept))

    def dropped(self, kept: RunRecord) -> list[Key]:
        """The copies that were bad when read, and are still needed."""
        with self._lock:
            return [
                structs.replace(segment.head.key, partition=partition)
                for segment in self._needed(kept)
                for partition in segment.damaged - {UNKNOWN}
                if segment.head.key
            ]

    def read_back(self, kept: RunRecord) -> Iterator[int]:
        """Checks every copy that is needed, and yields the size of each read."""
        self._open_again()
        manifests = self.manifests(kept)
        with self._arranging:  # So that none becomes a spare meanwhile.
            with self._lock:
                segments = [each for each in self._needed(kept) if self._pin(each)]
            with contextlib.ExitStack() as pins:
                for segment in segments:
                    pins.callback(segment.unpin)
                for segment in segments:
                    uncache(self._fs, segment.path)
                    segment.mend_heads()
        for manifest in manifests:
            with contextlib.suppress(Damaged), self.read(manifest.key) as (_, chunks):
                yield from map(len, chunks)

    def prune(self, kept: RunRecord, spares_max: int | None) -> bool:
        """Turns obsolete files into spares. False if one of them is still in use."""
        self._recover()
        with self._arranging:
            with self._lock:
                obsolete = [key for key in self._groups if not kept.is_needed_on(self._node, key)]
                obsolete = [key for key in obsolete if not kept.is_held(key)]
                free = [key for key in obsolete if not any(s.pins for s in self._groups[key])]
                retired = [segment for key in free for segment in self._groups.pop(key)]
            self._unopened = [each for each in self._unopened if each not in retired]
            for segment in retired:
                self._retire(segment)
            while spares_max is not None and len(self._spares) > spares_max:
                self._fs.remove(self._spares.pop(0).path)
            self._outlive_unreadable(kept)
        return len(free) == len(obsolete)

    def forget(self) -> None:
        """For a deleted run, whose files go with its folder."""
        with self._lock:
            self._groups.clear()
            self._unopened = []

    def _make_room(self, segment: Segment, group: Key, nbytes: int, urgency: Urgency) -> None:
        end = segment.end + nbytes
        if end <= segment.capacity:
            return
        capacity = end + -end % _GROWTH_BYTES
        needed = capacity - segment.capacity
        if urgency is Urgency.LATER:
            # The oldest step may turn out as large, and the headroom does not know that yet.
            size = self._group_bytes(group) + capacity - segment.end
            needed += max(0, size - self.step_bytes)
            # Lanes overtake each other, and a step that comes late must still fit.
            with self._lock:
                present = {each.step for each in self._groups}
            overtaken = set(rules.later_steps_before(self._latest(), group.step)) - present
            needed += len(overtaken) * max(size, self.step_bytes)
        with self._space.taking(needed, urgency):
            segment.grow(capacity)

    def _group_bytes(self, group: Key) -> int:
        return sum(segment.end for segment in self._groups.get(group, ()))

    def _needed(self, kept: RunRecord | None) -> Iterator[Segment]:
        for key, group in self._groups.items():
            if kept is None or kept.is_needed_on(self._node, key):
                yield from group

    def _pin_entry(self, key: Key) -> tuple[Segment, Entry]:
        """Also one that could not be read before, since the error may have passed."""
        for is_last_try in (False, True):
            with self._lock:
                for segment in self._groups.get(group_of(key), ()):
                    entry = segment.entries.get(key.partition) or segment.unread.get(key.partition)
                    if entry and self._pin(segment):
                        return segment, entry
            errors = (s.error for s in self._unopened if s.head.key in (None, group_of(key)))
            if (error := next(errors, None)) is None:
                break
            if is_last_try:
                raise Unreadable(key, error)
            self._open_again()
        raise Missing(key)

    def _pin(self, segment: Segment) -> bool:
        try:
            segment.pin()
        except FileNotFoundError:
            segment.damaged.update(segment.entries)
            segment.entries.clear()
            segment.unread.clear()
            segment.appendable = False
            return False
        return True

    def _pin_own(self, group: Key, nbytes: int, urgency: Urgency) -> Segment:
        """A file for one large copy. It grows without the lock, as fresh pages take their time."""
        with self._arranging:
            segment = self._pin_spare(nbytes, urgency)
        try:
            self._make_room(segment, group, nbytes, urgency)
        except OSError:
            segment.unpin()
            with self._arranging:
                self._add_spare(segment)
            raise
        return segment

    def _pin_shared(self, key: Key, nbytes: int, urgency: Urgency) -> Segment:
        with self._lock:
            for segment in reversed(self._groups.get(group_of(key), ())):
                fits = segment.end + nbytes <= HEAD_BYTES + _SHARED_BYTES
                if fits and segment.appendable and self._pin(segment):
                    return segment
                if key.partition in segment.entries or key.partition in segment.damaged:
                    break  # After a restart, this copy would count instead of one in an older file.
        return self._begin(self._pin_spare(min(self.step_bytes, _SHARED_BYTES), urgency), key)

    def _begin(self, segment: Segment, key: Key) -> Segment:
        self._serial += 1
        segment.begin(group_of(key), self._serial)
        with self._lock:
            self._groups.setdefault(group_of(key), []).append(segment)
        return segment

    def _pin_spare(self, nbytes: int, urgency: Urgency) -> Segment:
        """The smallest that has room, or else the largest."""
        if self._spares:
            if urgency is Urgency.LATER:
                self._space.demand(0, urgency)  # Without headroom, the oldest step needs the spare.
            index = bisect.bisect_left(self._spares, (nbytes,))
            path = self._spares.pop(min(index, len(self._spares) - 1)).path
        else:
            with self._space.taking(_GROWTH_BYTES, urgency):
                self._make_folder(self._folder)
                names = (self._folder / f"{number}.segment" for number in self._numbers)
                path = next(name for name in names if not self._fs.exists(name))
                create_spare(self._fs, path)
        segment = Segment(self._fs, path)
        segment.pin()
        return segment

    def _add_spare(self, segment: Segment) -> None:
        bisect.insort(self._spares, _Spare(segment.capacity, segment.path))

    def _retire(self, segment: Segment) -> None:
        if not segment.failed and not segment.damaged:
            with contextlib.suppress(OSError):
                segment.pin()
                try:
                    segment.blank()
                finally:
                    segment.unpin()
                self._add_spare(segment)
                return
        self._fs.remove(segment.path)

    def _outlive_unreadable(self, kept: RunRecord) -> None:
        if not self.unreadable:
            return
        if self._suspect_through is None:
            # The record on this disk may trail the one under which the file was written.
            self._suspect_through = kept.published + 2 * (LAG_STEPS_MAX + 1)
        while self.unreadable and kept.released > self._suspect_through:
            self._unopened = [each for each in self._unopened if each.head.key]
            self._fs.remove(self.unreadable.pop())

    def _recover(self) -> None:
        if self._recovered:
            return
        with self._arranging:
            if self._recovered:
                return
            remove_drafts(self._fs, self._folder)
            paths = self._fs.glob(self._folder, "*.segment")
            segments = [*map(self._read_segment, paths)]
            if segments:
                self._fs.sync(self._folder)
            for segment in sorted(segments, key=lambda each: each.head.serial):
                self._adopt(segment)
            self._unopened = [each for each in segments if each.error]
            self._recovered = True

    def _read_segment(self, path: Path) -> Segment:
        segment = Segment(self._fs, path)
        segment.pin()
        try:
            segment.recover()
        finally:
            segment.unpin()
        return segment

    def _open_again(self) -> None:
        if not self._unopened:
            return
        with self._arranging:
            for old in self._unopened:
                if (segment := self._read_segment(old.path)).error:
                    continue
                with self._lock:  # Copies that have come since are the later ones.
                    group = self._groups.get(segment.head.key, []) if segment.head.key else []
                    for partition in [at for each in group for at in each.entries]:
                        segment.entries.pop(partition, None)
                self._adopt(segment)
                with self._lock:
                    if old.head.key:
                        self._groups[old.head.key].remove(old)
                    else:
                        self.unreadable.remove(old.path)
                self._unopened = [each for each in self._unopened if each is not old]

    def _adopt(self, segment: Segment) -> None:
        self._serial = max(self._serial, segment.head.serial)
        if UNKNOWN in segment.damaged:
            log.warning("%s is damaged", segment.path)
        if segment.head.key is None:
            if segment.damaged:
                self.unreadable.append(segment.path)
            else:
                self._add_spare(segment)
            return
        with self._lock:
            group = self._groups.setdefault(segment.head.key, [])
            for older in group:
                for partition in segment.entries:
                    older.entries.pop(partition, None)
            group.append(segment)
