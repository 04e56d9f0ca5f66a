"""An agent does not wait while the system frees a large arena, which can take seconds."""

import os
import time

import pytest

from lockstep.node.boards import shared_board
from lockstep.protocol.graph import Blob
from tests.waiting import eventually


@pytest.mark.parametrize("end", [lambda boards: boards[0].trim(), list.clear], ids=["trim", "drop"])
def test_another_thread_returns_the_pages(end):
    boards = [shared_board(1)]
    blob = Blob(b"", -1, 0, 400 << 20)
    assert boards[0].make_room([blob])
    file = os.dup(boards[0].source.arena_fd)
    os.posix_fallocate(file, blob.offset, blob.nbytes)
    del blob
    own_s, all_s = time.thread_time(), time.process_time()
    end(boards)
    own_s = time.thread_time() - own_s
    eventually(lambda: not os.fstat(file).st_blocks)
    assert own_s < (time.process_time() - all_s) / 2
    eventually(lambda: not any(board.used for board in boards))
    os.close(file)
