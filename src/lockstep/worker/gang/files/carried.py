"""Where no output folder is at hand, the ranks' files travel in their pieces.

Each node saves the files that its ranks have written, and what a step has changed in them. The
analysis publishes those changes. Later ranks get the files of all nodes, wherever they run.
See journal/working-folders-on-a-cluster.md.
"""

import io
import os
import stat
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from lockstep.errors import ProgramError
from lockstep.protocol.file_changes import Change, Changes, Claim, Files, SavedFile, between
from lockstep.worker.gang.files.lengths import has_grown_from

WRITTEN_BYTES_MAX = 256 << 20
"""Of the files that one node's ranks have changed. Each step reads them all, and saves them."""

Reshaping = dict[str, str | None]
"""As a `Shape`, with None for what has gone."""

_ROUND_BYTES = 32 << 20  # Of one fence, from all nodes together.
_PART = struct.Struct("<I?Q")  # The node, whether more follows, and the length.
_GZIP, _GZIP_END_BYTES = b"\x1f\x8b", 32  # A growing one gets its end again.


_GONE = SavedFile(None)
_OF_SHAPE = b"\0"
"""Before the name of a link or a folder in a state. It is also the data of one that has gone."""


class CarriedFolder:
    def __init__(self, path: Path, advice: str) -> None:
        self._path, self._advice = path, advice
        self._earlier: Files = {}  # What all earlier ranks have left.
        self._published: Files = {}  # The same, with the changes that were saved since.
        self._own: Files = {}  # This node's pieces have them.
        self._claims: dict[bytes, Claim] = {}
        self._cleared: set[bytes] = set()  # Of the earlier ones: removed before any step.
        self._shape: Files = {}  # Links and folders. A `mode` marks those that a start has made.
        self._since: int | None = None

    def restore(
        self,
        states: list[bytes],
        node: int,
        nodes: int,
        fence: Callable[[bytes], bytes],
        give: Callable[[Reshaping], None],
    ) -> None:
        """From the `state` that this node's pieces have, and those of all other nodes."""
        own = _merged(states)
        shared = _share(msgspec.msgpack.encode(own), node, nodes, fence)
        found = {n: f for n, f in _merged(shared).items() if f.data is not None}
        self._shape = {n: f for n, f in found.items() if n.startswith(_OF_SHAPE)}
        self._earlier = {n: f for n, f in found.items() if n not in self._shape}
        give(self.shape(is_starting=True))
        self._published = dict(self._earlier)
        self._own = {name: each for name, each in own.items() if self._earlier.get(name) == each}
        for name, each in self._earlier.items():
            (path := self._path / os.fsdecode(name)).parent.mkdir(parents=True, exist_ok=True)
            path.unlink(missing_ok=True)  # Not through a link to one of the program's files.
            path.write_bytes(each.data or b"")
            path.chmod(each.mode)
            os.utime(path, ns=(each.changed_ns, each.changed_ns))

    def shape(self, is_starting: bool) -> Reshaping:
        """A start may make again what an earlier one has made, so it does not find that."""
        return {
            os.fsdecode(name[1:]): None if each.data == _OF_SHAPE else os.fsdecode(each.data or b"")
            for name, each in self._shape.items()
            if not (is_starting and each.mode)
        }

    def reshape(self, changes: Reshaping, step: int, is_starting: bool) -> None:
        for name, to in changes.items():
            key, data = _OF_SHAPE + os.fsencode(name), _OF_SHAPE if to is None else os.fsencode(to)
            if not is_starting:
                self._shape[key] = SavedFile(data, step)
            elif key not in self._shape or self._shape[key].mode:
                self._shape[key] = SavedFile(data, -1, mode=1)

    def end_start(self, names: Iterable[str]) -> None:
        """The folder has those files. Ranks that have removed one take this for a new run."""
        self._cleared = self._earlier.keys() - map(os.fsencode, names)

    def unsaved(self, sizes: dict[str, int]) -> str | None:
        """A file with bytes that no step has saved. The folder has files of these `sizes`."""
        changed = (name for name, each in self._changed(sizes, -1).items() if each.data)
        return next(map(os.fsdecode, changed), None)

    def end_step(self, sizes: dict[str, int], step: int) -> bytes:
        """Returns the packed `Changes`, or nothing if these ranks have yet to write."""
        since = self._since = step if self._since is None else self._since
        changes: list[tuple[Change, bytes]] = []
        for name, new in self._changed(sizes, since).items():
            old = self._published.get(name, _GONE)
            if new.data == old.data and new.mode == old.mode:  # Only its time is another.
                self._published[name] = new
                self._own |= {name: new} if name in self._own else {}
                continue
            earlier = self._earlier.get(name, _GONE).data or b""
            is_continued = bool(earlier) and _continues(new.data or b"", earlier)
            is_afresh = not is_continued and (new.data is not None or name in self._cleared)
            if earlier and is_afresh and name not in self._claims:
                aside = name + f".before-step-{since}".encode()
                changes.append(self._claim(aside, _GONE, self._earlier[name], False))
            changes.append(self._claim(name, old, new, is_continued))
            self._own[name] = self._published[name] = new
        if not self._claims:
            return b""
        parts = [change for change, _ in changes], [data for _, data in changes]
        return msgspec.msgpack.encode(Changes(self._claims, *parts))

    def state(self) -> bytes:
        files = self._own | self._shape
        return msgspec.msgpack.encode(files) if files else b""

    def _claim(
        self, name: bytes, old: SavedFile, new: SavedFile, builds: bool
    ) -> tuple[Change, bytes]:
        change, data = between(name, old.data or b"", new)
        self._claims[name] = Claim(-1 if new.data is None else change.nbytes, change.digest, builds)
        return change, data

    def _changed(self, sizes: dict[str, int], since: int) -> Files:
        """It reads every file, since neither a time nor a size shows every write."""
        there = {os.fsencode(name): nbytes for name, nbytes in sizes.items()}
        known = {name: len(each.data or b"") for name, each in self._published.items()}
        ours = {n: size for n, size in there.items() if n in self._claims or size != known.get(n)}
        if sum(ours.values()) > WRITTEN_BYTES_MAX:
            raise ProgramError(
                f"with {os.fsdecode(max(ours, key=ours.__getitem__))}, the ranks of one node have "
                f"written over {WRITTEN_BYTES_MAX >> 20} MiB to their working folder, which a "
                f"cluster saves in every step. {self._advice}"
            )
        found = {}
        for name in sorted(there.keys() | self._published.keys()):
            old, new = self._published.get(name, _GONE), SavedFile(None, since)
            if name in there:
                new = _read(self._path / os.fsdecode(name), since)
            if (new.data, new.mode, new.changed_ns) != (old.data, old.mode, old.changed_ns):
                found[name] = new
        return found


def _read(path: Path, since: int) -> SavedFile:
    with path.open("rb") as file:
        found = os.fstat(file.fileno())
        return SavedFile(file.read(), since, stat.S_IMODE(found.st_mode), found.st_mtime_ns)


def _merged(states: Iterable[bytes]) -> Files:
    merged: Files = {}
    for state in states:
        for name, each in msgspec.msgpack.decode(state, type=Files).items():
            merged[name] = max(merged.get(name, each), each, key=SavedFile.rank)
    return merged


def _share(own: bytes, node: int, nodes: int, fence: Callable[[bytes], bytes]) -> list[bytes]:
    """Every node's bytes, in the order of the nodes."""
    parts, share, has_more = defaultdict[int, list[bytes]](list), _ROUND_BYTES // nodes, True
    while has_more:
        part, own = own[:share], own[share:]
        total, at, has_more = fence(_PART.pack(node, bool(own), len(part)) + part), 0, False
        while at < len(total):
            giver, more, nbytes = _PART.unpack_from(total, at)
            parts[giver].append(total[at + _PART.size : (at := at + _PART.size + nbytes)])
            has_more |= more
    return [b"".join(parts[each]) for each in sorted(parts)]


def _continues(new: bytes, old: bytes) -> bool:
    start = old[:-_GZIP_END_BYTES] if old.startswith(_GZIP) else old
    return new.startswith(start) or has_grown_from(io.BytesIO(new), io.BytesIO(old))
