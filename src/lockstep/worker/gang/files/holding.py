"""One partition's share of the saved folder. A step adds only its new chunks, in new packs."""

import contextlib
from collections.abc import Callable, Collection, Iterable

from lockstep import durable
from lockstep.model.packs import shelf
from lockstep.protocol.record import LAG_STEPS_MAX
from lockstep.protocol.saved_folder import DIGEST_BYTES, Index, Pack, digest_of

PACK_BYTES = 2 << 20
IN_PIECES_BYTES_MAX = 64 << 20
"""Of a local node's packs. They are in memory, and its vault reads them back in each step."""


class Shelf:
    """Takes a local run's further packs. On a cluster it takes none."""

    def __init__(self, launcher: str, node: int) -> None:
        self._folder, self._launcher, self._node = shelf(), launcher, node
        self.in_pieces_bytes = 0
        self._dropped: list[tuple[int, str]] = []  # With the first step that does without each.
        self._count = 0

    def put(self, data: bytes) -> str | None:
        """Returns its name, once it would outlast a power cut, or None if a piece must have it."""
        if not self._folder or self.in_pieces_bytes + len(data) <= IN_PIECES_BYTES_MAX:
            return None
        self._count += 1
        name = f"{self._launcher}-{self._node}-{self._count}"
        if not self._folder.exists():
            self._folder.mkdir(exist_ok=True)
            durable.sync(self._folder.parent)
        durable.replace_file(self._folder / name, data)
        return name

    def drop(self, names: Iterable[str], step: int) -> None:
        self._dropped += [(step, name) for name in names]

    def drop_others(self, used: Collection[str], step: int) -> None:
        """At a start: those of unsaved steps, and those that earlier ranks had yet to remove."""
        there = (each.name for each in self._folder.glob("*")) if self._folder else ()
        self.drop((n for n in there if n not in used and self._launcher not in n), step)

    def clear(self, step: int) -> None:
        """After that step, whose credit shows that no start will need the older ones."""
        while self._folder and self._dropped and self._dropped[0][0] < step - LAG_STEPS_MAX - 1:
            with contextlib.suppress(OSError):
                (self._folder / self._dropped.pop(0)[1]).unlink()


class Holding:
    def __init__(self, index: Index, shelf: Shelf) -> None:
        self.index, self._shelf = index, shelf
        self.has_changed = True  # Since its index was last put into a piece.
        self.new_packs: dict[str, bytes] = {}  # Since then.
        self._loose: dict[bytes, bytes] = {}  # Chunks that do not fill a pack yet, by digest.
        self._open = ""  # The pack that has those for now.
        self._full = {digest for each in index.packs.values() for digest in each.chunks}
        shelf.in_pieces_bytes += sum(map(_bytes_in_piece, index.packs.values()))

    def has(self, digest: bytes) -> bool:
        return digest in self._full or digest in self._loose

    def add(self, digest: bytes, chunk: bytes) -> None:
        if not self.has(digest):
            self._loose[digest] = chunk

    def add_file(self, chunks: Iterable[bytes]) -> bytes:
        """For one that is not in the folder. Returns its digests, joined."""
        digests = []
        for chunk in chunks:
            self.add(digest := digest_of(chunk), chunk)
            digests.append(digest)
            self._fill_packs()
        return b"".join(digests)

    def settle(self, step: int, read_again: Callable[[bytes, int], bytes]) -> None:
        """Packs what the entries need, and drops the rest.

        `read_again` gives a chunk of a file in the folder, by its number.
        """
        entries = (*self.index.entries.items(), *self.index.marked.items())
        needed: dict[bytes, tuple[bytes, int]] = {}
        for file, entry in entries:
            if entry and len(entry.chunks) == DIGEST_BYTES:  # As most are.
                needed[entry.chunks] = file, 0
            elif entry:
                needed |= {digest: (file, at) for at, digest in enumerate(entry.digests())}
        self._loose = {digest: chunk for digest, chunk in self._loose.items() if digest in needed}
        for name, pack in [*self.index.packs.items()]:
            live = {digest: nbytes for digest, nbytes in pack.chunks.items() if digest in needed}
            if name != self._open and 2 * sum(live.values()) < PACK_BYTES:
                chunks = {digest: read_again(*needed[digest]) for digest in live}
                if all(digest_of(chunk) == digest for digest, chunk in chunks.items()):
                    self._full -= pack.chunks.keys()
                    self._loose |= chunks
                    self._drop(name, step)
        self._fill_packs()
        self.pack_the_rest(step)

    def pack_the_rest(self, step: int) -> None:
        if not (self._open and self.index.packs[self._open].chunks.keys() == self._loose.keys()):
            if self._open:
                self._drop(self._open, step)
            self._open = self._pack(self._loose, may_shelve=False) if self._loose else ""

    def _fill_packs(self) -> None:
        if sum(map(len, self._loose.values())) < PACK_BYTES:
            return
        chunks, nbytes = {}, 0
        for digest, chunk in [*self._loose.items()]:
            chunks[digest], nbytes = chunk, nbytes + len(chunk)
            if nbytes >= PACK_BYTES:
                self._pack(chunks, may_shelve=True)
                self._full.update(chunks)
                for each in chunks:
                    del self._loose[each]
                chunks, nbytes = {}, 0

    def _pack(self, chunks: dict[bytes, bytes], may_shelve: bool) -> str:
        data, sizes = b"".join(chunks.values()), {d: len(chunk) for d, chunk in chunks.items()}
        shelved = self._shelf.put(data) if may_shelve else None
        name = shelved or digest_of(b"".join(sizes)).hex()
        self.index.packs[name] = pack = Pack(sizes, bool(shelved))
        if not shelved:
            self.new_packs[name] = data
        self._shelf.in_pieces_bytes += _bytes_in_piece(pack)
        return name

    def _drop(self, name: str, step: int) -> None:
        pack = self.index.packs.pop(name)
        self.new_packs.pop(name, None)
        self._shelf.in_pieces_bytes -= _bytes_in_piece(pack)
        self._shelf.drop([name] * pack.is_shelved, step)


def _bytes_in_piece(pack: Pack) -> int:
    return 0 if pack.is_shelved else sum(pack.chunks.values())
