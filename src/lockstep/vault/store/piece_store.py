"""One run's pieces. A gang's large state, which many steps hand on, lies on the disk only once.

Each such block has a file of its own, and a piece's segment has only a reference in its place.
Callers see whole pieces. See docs/internals/formats.md and journal/gang-state.md.
"""

import contextlib
import os
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path

import msgspec
import xxhash

from lockstep.file_system import FileSystem
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest
from lockstep.protocol.gang import PACK, STATE
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Key, RunRecord
from lockstep.vault.rules import Urgency, group_of
from lockstep.vault.store.interface import Unreadable
from lockstep.vault.store.segment import UNKNOWN, Segment, SegmentSlot
from lockstep.vault.store.segment_store import SegmentStore
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.files import uncache

_APART_BYTES_MIN = 1 << 19
_PACKS_BYTES_PER_S, _PACK_RESTS_S_MAX = 16 << 20, 3600.0  # The pace of reading them back.
_REFERENCE = b"@"  # The form of an empty block. The real block's description follows.


class _Draft:
    """A block on its way in. It holds no descriptor, as a batch may have hundreds."""

    def __init__(self, fs: FileSystem, path: Path, target: Path) -> None:
        self.target = target
        self.path = path
        self._fs = fs
        self._written = 0

    def write(self, chunk: Chunk) -> None:
        with self._fs.open(self.path, os.O_RDWR) as file:
            file.write_at(chunk, self._written)
            file.uncache(self._written, len(chunk))  # Starts the write to disk.
        self._written += len(chunk)


class SplitSlot(SegmentSlot):
    """Parts a piece's bytes among its segment and its drafts, and drops those that are there."""

    def __init__(self, slot: SegmentSlot, whole: Manifest, released: Callable[[], None]) -> None:
        super().__init__(slot.segment, slot.offset, slot.entry.manifest, slot.entry.packed)
        self.drafts: dict[str, _Draft | None] = {}  # None for a block that the disk has.
        self._left = deque((name, blob.nbytes) for name, blob in whole.blobs.items() if blob.nbytes)
        self._released = released

    def do_without(self, names: Collection[str]) -> set[str]:
        """Returns those of the blocks whose bytes it then no longer expects."""
        spared = {name for name, draft in self.drafts.items() if draft is None and name in names}
        self._left = deque(each for each in self._left if each[0] not in spared)
        return spared

    def write(self, chunk: Chunk) -> None:
        rest = memoryview(chunk)
        while rest:
            name, nbytes = self._left.popleft()
            part, rest = rest[:nbytes], rest[nbytes:]
            if len(part) < nbytes:
                self._left.appendleft((name, nbytes - len(part)))
            if name not in self.drafts:
                super().write(part)
            elif draft := self.drafts[name]:
                draft.write(part)

    def release(self) -> None:
        super().release()
        self._released()


class PieceStore(SegmentStore):
    def __init__(
        self,
        fs: FileSystem,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        latest: Callable[[], RunRecord | None],
        node: str,
    ) -> None:
        super().__init__(fs, folder, make_folder, space, latest, node)
        self._naming = threads.lock()
        self._sharing = threads.lock()  # For these six.
        self._users: dict[Path, set[Key]] = {}  # The groups of segments that refer to each file.
        self._has_listed = False  # Also the files to which none does.
        self._good: set[Path] = set()  # This process wrote them, and no read has put them in doubt.
        self._rests: dict[Path, tuple[float, float]] = {}  # Of packs: last known good, next read.
        self._blanks: list[Path] = []  # Files to write over, since fresh pages are slow.
        self._wanted = Counter[Path]()  # By slots.

    def reserve(self, manifest: Manifest, urgency: Urgency) -> SegmentSlot:
        if not (paths := self._paths(manifest)):
            return super().reserve(manifest, urgency)
        self._recover()
        with contextlib.ExitStack() as stack:
            with self._sharing:
                self._wanted.update(paths.values())
            stack.callback(self._let_go, paths.values())
            drafts = {
                name: self._draft(name, path, manifest.blobs[name].nbytes, urgency, stack)
                for name, path in paths.items()
            }
            blobs = {n: _reference(b) if n in paths else b for n, b in manifest.blobs.items()}
            inner = super().reserve(Manifest(manifest.key, blobs), urgency)
            slot = SplitSlot(inner, manifest, stack.pop_all().close)
        slot.drafts = drafts
        with self._sharing:
            for path in paths.values():
                self._users.setdefault(path, set()).add(group_of(manifest.key))
        return slot

    def commit(self, slots: Sequence[SegmentSlot]) -> None:
        """A block is durable before any reference to it."""
        split = (slot for slot in slots if isinstance(slot, SplitSlot))
        if drafts := [draft for slot in split for draft in slot.drafts.values() if draft]:
            for draft in drafts:
                self._fs.sync(draft.path)
            with self._naming:  # Two steps may bring one block at once. A good file stays.
                for draft in drafts:
                    if not self._is_intact(draft.target):
                        self._fs.rename(draft.path, draft.target)
            self._fs.sync(self._folder)
            with self._sharing:
                self._good.update(draft.target for draft in drafts)
        super().commit(slots)

    @contextlib.contextmanager
    def read(self, key: Key) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        with super().read(key) as (stored, chunks):
            whole = resolved(stored)
            try:
                yield whole, chunks if whole is stored else whole.checked(self._chunks(whole))
            except Damaged:
                with self._sharing:
                    self._good.difference_update(self._paths(whole).values())
                raise

    def read_block(self, key: Key, name: str, nbytes: int) -> Iterator[Chunk]:
        with super().read(key) as (stored, _):
            path = self._paths(resolved(stored)).get(name)
        yield from (
            self._file_chunks(key, path, nbytes) if path else super().read_block(key, name, nbytes)
        )

    def manifests(self, kept: RunRecord | None) -> list[Manifest]:
        return [*map(resolved, super().manifests(kept))]

    def read_back(self, kept: RunRecord) -> Iterator[int]:
        for manifest in self.manifests(kept):
            for path in self._paths(manifest).values():
                with contextlib.suppress(OSError):
                    uncache(self._fs, path)
        yield from super().read_back(kept)

    def prune(self, kept: RunRecord, spares_max: int | None) -> bool:
        is_done, blanks = super().prune(kept, spares_max), []
        with self._sharing:
            for path in self._unneeded():
                self._good.discard(path)
                self._rests.pop(path, None)
                with contextlib.suppress(FileNotFoundError):
                    self._fs.rename(path, blank := self._new_name())
                    blanks.append(blank)
                del self._users[path]
            self._trim_blanks(spares_max)
        if blanks:
            with contextlib.ExitStack() as on_error:
                for blank in blanks:
                    on_error.callback(self._fs.remove, blank)
                self._fs.sync(self._folder)  # Or a power cut could leave a file with two names.
                on_error.pop_all()
            with self._sharing:
                self._blanks += blanks
                self._trim_blanks(spares_max)
        return is_done

    def _trim_blanks(self, spares_max: int | None) -> None:
        while spares_max is not None and len(self._blanks) > spares_max:
            self._fs.remove(self._blanks.pop())

    def _unneeded(self) -> list[Path]:
        """A block goes only after every segment that may refer to it, whatever became of those."""
        with self._lock:
            groups = {*self._groups}
            # What a restart could not read may be readable after the next one.
            is_unsure = any(UNKNOWN in s.damaged for each in self._groups.values() for s in each)
        if not (self._has_listed or is_unsure or self.unreadable):
            for path in self._fs.glob(self._folder, "*.block"):
                self._users.setdefault(path, set())
            self._has_listed = True
        for users in self._users.values():
            users &= groups
        unused = (path for path, users in self._users.items() if not (users or self._wanted[path]))
        return [path for path in unused if self._has_listed or path in self._good]

    def _adopt(self, segment: Segment) -> None:
        with self._sharing:
            for entry in segment.entries.values():
                for path in self._paths(resolved(entry.manifest)).values():
                    self._users.setdefault(path, set()).add(group_of(entry.manifest.key))
            super()._adopt(segment)

    def _group_bytes(self, group: Key) -> int:
        """With the state, since the headroom must do for a step that brings a new one."""
        entries = (e for each in self._groups.get(group, ()) for e in [*each.entries.values()])
        sizes = (resolved(e.manifest).nbytes - e.manifest.nbytes for e in entries)
        return super()._group_bytes(group) + (sum(sizes) if self._users else 0)

    def _paths(self, manifest: Manifest) -> dict[str, Path]:
        """Of the blocks that lie apart. No generation relies on what an earlier one wrote."""
        key = manifest.key
        return {
            name: self._folder / f"{key.generation}-{key.partition}-{blob.digest.hex()}.block"
            for name, blob in manifest.blobs.items()
            if blob.nbytes >= _APART_BYTES_MIN and name.startswith(STATE)
        }

    def _draft(
        self, name: str, path: Path, nbytes: int, urgency: Urgency, stack: contextlib.ExitStack
    ) -> _Draft | None:
        if path in self._good:
            if self._is_good_pack(path, nbytes) if name.startswith(PACK) else self._is_intact(path):
                return None
            self._space.bad_copies += 1
        with self._sharing:
            blank = self._blanks.pop() if self._blanks else self._new_name()
        stack.callback(self._discard, draft := _Draft(self._fs, blank, path))
        had = self._fs.size(blank) if self._fs.exists(blank) else 0
        with self._space.taking(max(0, nbytes - had), urgency):
            if not self._fs.exists(self._folder):
                with self._arranging:
                    self._make_folder(self._folder)
            with self._fs.open(draft.path, os.O_RDWR | os.O_CREAT) as file:
                if (size := file.size()) < nbytes:
                    file.allocate(size, nbytes - size)
                elif size > nbytes:
                    file.truncate(nbytes)
        return draft

    def _is_good_pack(self, path: Path, nbytes: int) -> bool:
        """Every step refers to all packs of a working folder, so they are read back in turn.

        One that has been written to, cut or removed is read at once.
        """
        now = threads.now()
        good_at, due_at = self._rests.get(path, (now, now))
        with contextlib.suppress(OSError):
            if now < due_at and self._fs.age_s(path) > now - good_at:
                return True
        rests_s = min(len(self._good) * nbytes / _PACKS_BYTES_PER_S, _PACK_RESTS_S_MAX)
        is_intact = self._is_intact(path)
        with self._sharing:
            self._rests[path] = now, now + is_intact * rests_s * threads.random().uniform(0.5, 1.5)
        return is_intact

    def _is_intact(self, path: Path) -> bool:
        """On the disk, since the page cache would hide rot."""
        state = xxhash.xxh3_128()
        with contextlib.suppress(OSError), self._fs.open(path) as file:
            file.uncache()
            while chunk := file.read(CHUNK_BYTES):
                state.update(chunk)
        return path.stem.endswith(state.hexdigest())

    def _new_name(self) -> Path:
        return self._folder / f"{os.urandom(8).hex()}.partial"

    def _discard(self, draft: _Draft) -> None:
        with contextlib.suppress(OSError):
            self._fs.remove(draft.path)

    def _let_go(self, paths: Collection[Path]) -> None:
        with self._sharing:
            self._wanted -= Counter(paths)

    def _chunks(self, whole: Manifest) -> Iterator[Chunk]:
        paths = self._paths(whole)
        for name, blob in whole.blobs.items():
            if name in paths:
                yield from self._file_chunks(whole.key, paths[name], blob.nbytes)
            else:
                yield from super().read_block(whole.key, name, blob.nbytes)

    def _file_chunks(self, key: Key, path: Path, nbytes: int) -> Iterator[Chunk]:
        """Too few, if the file is gone or short. The checksum then judges."""
        try:
            with contextlib.suppress(FileNotFoundError), self._fs.open(path) as file:
                for offset in range(0, nbytes, CHUNK_BYTES):
                    if chunk := file.read_at(min(CHUNK_BYTES, nbytes - offset), offset):
                        yield chunk
        except OSError as error:
            raise Unreadable(key, error) from None


def resolved(stored: Manifest) -> Manifest:
    """A segment's manifest, with the real blocks in the places of the references."""
    real = {
        name: msgspec.msgpack.decode(blob.form[1:], type=Blob)
        for name, blob in stored.blobs.items()
        if blob.form.startswith(_REFERENCE)
    }
    return Manifest(stored.key, stored.blobs | real) if real else stored


def _reference(blob: Blob) -> Blob:
    return Blob(_REFERENCE + msgspec.msgpack.encode(blob), -1, 0, 0, xxhash.xxh3_128_digest(b""))
