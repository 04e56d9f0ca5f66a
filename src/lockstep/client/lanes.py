"""Downloads a snapshot's pieces from several nodes at once, each straight to its place in the file.

A piece's place follows from the sizes of those before it, so the lanes take turns to say those.
"""

import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from contextlib import closing

from lockstep.client.feed import TICK_S
from lockstep.client.leader import Leader
from lockstep.client.links import LinkFailed, Links
from lockstep.output.snapshots import Writer
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.record import Key, Member

LANES = 8
_TIMEOUT_S = 3.0

Sources = Callable[[int], tuple[Key, Sequence[Member]]]
"""From a partition: its piece, and the nodes that should have it."""


def take_what_comes(
    leader: Leader, writer: Writer, partitions: int, sources: Sources, tick: Callable[[], object]
) -> None:
    """Adds pieces up to the first that gives any trouble. The caller has patience for the rest."""
    download = _Download(leader, writer, partitions, sources)
    try:
        with futures.ThreadPoolExecutor(LANES) as pool:
            lanes = [pool.submit(download.work) for _ in range(LANES)]
            try:
                while futures.wait(lanes, TICK_S).not_done:
                    tick()
            except BaseException:
                download.end_at(0)
                raise
        for lane in lanes:
            lane.result()
    finally:
        writer.keep_only(download.end)


class _Download:
    def __init__(self, leader: Leader, writer: Writer, partitions: int, sources: Sources) -> None:
        self.end = partitions  # Every piece before this is whole, or will be.
        self._leader, self._writer, self._sources = leader, writer, sources
        self._partitions = itertools.count(writer.pieces)
        self._turn = threading.Condition()
        self._silent: set[str] = set()

    def end_at(self, partition: int) -> None:
        with self._turn:
            self.end = min(self.end, partition)
            self._turn.notify_all()

    def work(self) -> None:
        with closing(Links(self._leader, share=LANES)) as links:
            while (partition := next(self._partitions)) < self.end:
                is_whole = False
                try:
                    is_whole = self._take(links, partition)
                finally:
                    if not is_whole:
                        self.end_at(partition)

    def _take(self, links: Links, partition: int) -> bool:
        key, members = self._sources(partition)
        # Neighbours have the same nodes, which so share the reading.
        for member in members[:: 1 if partition % 2 else -1]:
            has_begun = False
            try:
                copies = (
                    () if member.name in self._silent else links.read(member, [key], _TIMEOUT_S)
                )
                for manifest, chunks in copies:
                    has_begun = True
                    self._write(partition, manifest, chunks)
            except LinkFailed:
                self._silent.add(member.name)
            except (Damaged, _Ended):
                return False
            else:
                if has_begun:
                    return True
            if has_begun:
                break
        return False

    def _write(self, partition: int, manifest: Manifest, chunks: Iterator[Chunk]) -> None:
        def unless_ended(chunk: Chunk) -> Chunk:
            if partition >= self.end:
                raise _Ended
            return chunk

        with self._turn:
            self._turn.wait_for(lambda: self._writer.pieces == partition or partition >= self.end)
            unless_ended(b"")
            fill = self._writer.reserve(manifest)
            self._turn.notify_all()
        fill(map(unless_ended, chunks))


class _Ended(Exception):
    """An earlier piece has not come."""
