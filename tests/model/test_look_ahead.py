"""The tasks that feed a `for` loop run only a few rounds ahead of it."""

import pytest

import lockstep
from lockstep.model import look_ahead
from lockstep.model.unfold import unfold
from lockstep.protocol.graph import Side

ROUNDS, CORES = 200, 4
AHEAD = look_ahead.rounds_for(CORES, 1)


@lockstep.task
def noise(*_):
    return 1


@lockstep.task
def advance(x, *others):
    return x + sum(others)


def unfolded(feed):
    def simulate(step):
        x = advance(0)
        for turn in range(ROUNDS):
            x = advance(x, feed(step, turn))
        step.save("x", x)

    program = lockstep.Program(
        simulate=simulate,
        analyse=lambda step: step.publish("x", step.reduce(max, step.snapshot("x"))),
        partitions=1,
        steps=1,
    )
    assert next(lockstep.run_inline(program))["x"] == ROUNDS
    return unfold(program, Side.SIMULATION, 0, 0, {}, CORES).tasks


def can_run_without_the_chain(tasks):
    made = set()
    for task in tasks:
        if task.name == "noise" and made.issuperset([*task.inputs, *task.after]):
            made.add(task.output)
    return len(made)


@pytest.mark.parametrize(
    ("feed", "tasks_a_round"),
    [(lambda _, turn: noise(turn), 1), (lambda _, turn: noise(noise(turn), noise()), 3)],
)
def test_only_a_few_rounds_are_fed_before_the_chain_moves(feed, tasks_a_round):
    assert AHEAD <= can_run_without_the_chain(unfolded(feed)) / tasks_a_round <= AHEAD + 2


def test_a_task_that_a_partition_may_wait_for_is_never_held_back():
    def feed(step, turn):
        step.send(turn, block := noise(turn), 0)
        return block

    assert can_run_without_the_chain(unfolded(feed)) == ROUNDS


def test_one_long_task_starts_at_once_although_only_the_chains_end_needs_it():
    tasks = unfolded(lambda _, turn: noise() if turn == ROUNDS - 1 else 1)
    assert can_run_without_the_chain(tasks) == 1
