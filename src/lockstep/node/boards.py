"""Makes a node's boards, each with an arena of its own, and shares its memory out among them."""

import gc
import itertools
import os
import resource
import weakref
from collections.abc import Collection
from pathlib import Path

from lockstep.board import BOARD_BYTES_MAX, Board
from lockstep.linux import syscalls
from lockstep.protocol.arena import Source

_ARENA_BYTES_MAX = 1 << 41  # A page costs memory only once it is written.

# Under `ulimit -v`. A worker maps an arena twice, and an agent maps the boards of all its runs.
_ARENA_SHARE, _BOARD_SHARE = 4, 128

_serials = itertools.count()


def arena_bytes_max() -> int:
    """The most that one run's blocks can take on a node, under this process's limits."""
    return _allowed(_ARENA_BYTES_MAX, _ARENA_SHARE)


def shared_board(rows: int) -> Board:
    board = syscalls.shared_memory("lockstep-board", _allowed(BOARD_BYTES_MAX, _BOARD_SHARE))
    try:
        arena = syscalls.shared_memory("lockstep-arena", arena_bytes_max())
    except OSError:
        os.close(board)
        raise
    # In a namespace, `getpid` need not be the name that /proc has for this process.
    source = Source(Path("/proc/self").readlink().name, next(_serials), board, arena)
    return Board(rows, source)


class Boards:
    def __init__(self, memory_bytes: int) -> None:
        self.memory_bytes = min(memory_bytes, arena_bytes_max())
        self._boards: weakref.WeakSet[Board] = weakref.WeakSet()

    def make(self, rows: int) -> Board:
        self._boards.add(board := shared_board(rows))
        board.limit(self.memory_bytes)
        return board

    def share_out(self, current: Collection[Board]) -> int:
        """Sets what each attempt's tasks may take from now on, and returns the bytes in use."""
        if len(self._boards) > len(current):
            gc.collect()  # A dropped attempt is a cycle, and goes once its last task has ended.
        used = {board: board.used for board in current}
        # A run that only stores copies here has no blocks, and takes no share.
        total, users = sum(used.values()), sum(map(bool, used.values()))
        for board, nbytes in used.items():
            even = self.memory_bytes // (users + (not nbytes))
            # Only a run above its even share is refused, so that it cannot stop the others.
            board.limit(max(even, self.memory_bytes - total + nbytes))
        return total

    def trim(self) -> None:
        """Free pages are kept, since fresh ones are 30 times slower, until memory is short."""
        boards = list(self._boards)
        files = (os.fstat(board.source.arena_fd) for board in boards)
        if sum(512 * each.st_blocks for each in files) > self.memory_bytes:
            for board in boards:
                board.trim()


def _allowed(nbytes: int, share: int) -> int:
    """Shared memory is a file, so `ulimit -f` applies to it as well."""
    for kind, divisor in ((resource.RLIMIT_FSIZE, 1), (resource.RLIMIT_AS, share)):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            nbytes = min(nbytes, limit // divisor)
    return nbytes
