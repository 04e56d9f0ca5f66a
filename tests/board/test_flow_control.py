"""Flow control may delay a task, but never one that the others wait for."""

import pytest

from lockstep.node.boards import shared_board
from lockstep.protocol.graph import Blob
from tests.board.test_board import declared, names_in_order, placed, post
from tests.model.small import add, same


def ends_with_little_memory(simulate, partitions, nbytes=8):
    """Whether all graphs end on a node whose memory is a third full. Partition 0 goes last."""
    board = shared_board(1)
    board.limit(300 << 20)
    table = placed(board, Blob(b"", -1, 0, 100 << 20))
    post(board, declared(simulate, partitions), short=False)
    ready, ended = [], []
    while True:
        jobs, _, done = board.collect() or ([], [], [])
        ready, ended = sorted(ready + jobs, key=lambda job: job.part.partition), ended + done
        if not ready:
            return table.hold and len(ended) == partitions
        ready.pop().finish([placed(board, Blob(b"", -1, 0, nbytes))])


def sweep(step):
    """Each partition's loop starts from where the one before it has ended."""
    first = step.receive("end", step.partition - 1) if step.partition else 0
    last = step.repeat(50, lambda x, turn: add(x, step.broadcast(x)), first)
    if step.partition < 2:
        step.send("end", last, step.partition + 1)
    step.save("x", last)


def test_a_giver_that_lags_is_not_held_for_its_readers():
    def simulate(step):
        def body(x, turn):
            step.exchange(x, to=[1] * (1 - step.partition), sources=[0] * step.partition)
            return same(x)

        step.save("x", step.repeat(100, body, step.previous("x")))

    assert ends_with_little_memory(simulate, 2)


def test_a_few_unread_bytes_hold_no_loop_back():
    assert ends_with_little_memory(sweep, 3)


@pytest.mark.xfail(strict=True, reason="nothing releases a loop whose readers wait for its end")
def test_unread_blocks_that_fit_hold_no_loop_back_for_good():
    assert ends_with_little_memory(sweep, 3, 1 << 18)


@pytest.mark.xfail(strict=True, reason="a loop that waits for its first state is not bounded")
def test_a_task_that_needs_nothing_stays_near_a_loop_that_has_yet_to_start():
    def simulate(step):
        late = step.receive("late", 1) if step.partition == 0 else 0
        step.save("x", step.repeat(1000, lambda x, turn: add(x, same(turn)), late))

    post(board := shared_board(1), declared(simulate, 2)[:1])
    assert len(names_in_order(board)) < 100


@pytest.mark.xfail(strict=True, reason="only a feeder with one reader in its partition is held")
@pytest.mark.parametrize(
    "advance",
    [
        lambda step, x, noise: add(add(x, noise), noise),
        lambda step, x, noise: add(x, *noise.split(2)),
        lambda step, x, noise: step.allreduce(max, add(x, noise)),
        lambda step, x, noise: add(x, step.broadcast(noise)),
    ],
    ids=["two readers", "split", "reduced state", "given out"],
)
def test_the_feeders_of_a_for_loop_stay_near_it(advance):
    def simulate(step):
        x = step.receive("late", 1) if step.partition == 0 else 0
        for turn in range(500):
            x = advance(step, x, same(turn))
        step.save("x", x)

    post(board := shared_board(1), declared(simulate, 2)[:1])
    assert len(names_in_order(board)) < 250
