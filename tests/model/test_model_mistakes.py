"""Each mistake in a program gets a message that names it."""

import ctypes
import operator
import re

import numpy as np
import pytest

import lockstep
from lockstep.model import builder, publishing
from tests.model.small import add, nothing, results, same


def refused(words):
    return pytest.raises(lockstep.ProgramError, match=re.escape(words))


def total(step):
    return step.reduce(operator.add, 1)


def looping(step, body):
    return step.repeat(2, body, same(0))


def escaped(step, make):
    """What `make(state, turn)` gives in the body of a loop."""
    made = []
    looping(step, lambda x, turn: made.append(make(x, turn)) or x)
    return made[0]


def from_a_body(step):
    return escaped(step, lambda x, turn: same(x))


def to_the_right(step):
    return step.exchange(1, to=step.neighbours[1:], sources=step.neighbours[1:])[0]


OUTSIDE = "made in the body of repeat() is used outside it"
NOT_GIVEN = "from partition 1, which gives it only to [2]"

IN_A_STEP = [
    (lambda s: same(from_a_body(s)), OUTSIDE),
    (lambda s: s.carry("k", from_a_body(s)), OUTSIDE),
    (lambda s: s.exchange(from_a_body(s)), OUTSIDE),
    (lambda s: from_a_body(s).split(2), OUTSIDE),
    (lambda s: same.options(after=[from_a_body(s)])(1), OUTSIDE),
    (lambda s: same(escaped(s, lambda x, turn: x)), OUTSIDE),
    (lambda s: s.publish("k", escaped(s, lambda x, turn: s.allreduce(max, x))), OUTSIDE),
    (lambda s: (old := from_a_body(s), looping(s, lambda x, turn: same([x, old]))), OUTSIDE),
    (lambda s: same(escaped(s, lambda x, turn: turn)), "turn of repeat() exists only in its body"),
    (lambda s: same(to_the_right(s)), NOT_GIVEN),
    (lambda s: looping(s, lambda x, turn: same(to_the_right(s))), NOT_GIVEN),
    (lambda s: same(1) * 2, "compute with it in a @lockstep.task"),
    (lambda s: same(1) == 1, "compute with it in a @lockstep.task"),
    (lambda s: bool(same(1)), "compute with it in a @lockstep.task"),
    (lambda s: np.sum(same(1)), "compute with it in a @lockstep.task"),
    (lambda s: same(1).value, "only blocks from previous() and snapshot() have .value"),
    (lambda s: [*same((1, 2))], "@lockstep.task(outputs=2)"),
    (lambda s: same.options(outputs=2)((1, 2, 3)), "of 2 values, not 3"),
    (lambda s: same.options(outputs=2)(1), "of 2 values, not one int"),
    (lambda s: same.options(outputs=0), "task same needs at least one output"),
    (lambda s: same(1).split(0), "at least one part, not 0"),
    (lambda s: add(*same([1, 2]).split(2)), "split() was called on a block that is not a NumPy"),
    (lambda s: lockstep.task(lockstep.empty)(1, object), "cannot hold an array of object"),
    (lambda s: s.snapshot("x"), "simulate() of step 0 saved no block 'x'"),
    (lambda s: s.exchange_each([1]), "for each of the program's `neighbours`: 2, not 1"),
    (lambda s: s.read("k", s.partition), "reads 'k' from 0, which is not among its neighbours"),
    (lambda s: s.send("k", 1, 3), "there is no partition 3 among 3"),
    (lambda s: s.share(0.5, 1), "a key is text, an integer or a tuple of those, not 0.5"),
    (lambda s: [s.share("k", 1), s.share("k", 2)], "'k' is given out twice"),
    (lambda s: s.exchange(total(s)), "allreduce() or broadcast() gives it to every partition"),
    (lambda s: [s.carry("k", 1), s.carry("k", 2)], "carry() is called twice for 'k'"),
    (lambda s: s.carry(same(1), "k"), "carry() takes a name first, not Block"),
    (lambda s: s.publish(total(s), "k"), "publish() takes a name first, not Block"),
    (lambda s: s.publish("k", same(1)), "publish('k') is given a block of one partition"),
    (lambda s: s.publish("step", 1), "already has a value named 'step'"),
    (lambda s: s.publish("k", 1j), "'k' cannot be published as JSON: it holds a complex"),
    (lambda s: s.publish("k", {(0, 1): 2}), "'k' cannot be published as JSON"),
    (lambda s: s.publish("../k", b""), "'../k' names a file"),
    (lambda s: s.publish_all([1]), "publish_all() needs a dict, not list"),
    (lambda s: lockstep.File(b"", "csv"), "suffix looks like '.txt', not 'csv'"),
    (lambda s: s.repeat(-1, nothing, 0), "a count of 0 or more, not -1"),
    (lambda s: looping(s, lambda x, turn: turn + 1), "pass its turn to a task"),
    (lambda s: looping(s, lambda x, turn: turn == 0), "pass its turn to a task"),
    (lambda s: looping(s, lambda x, turn: (x, x)), "took 1 blocks and gave 2"),
    (lambda s: looping(s, lambda x, turn: None), "must return the next state, not None"),
    (lambda s: looping(s, lambda x, turn: s.carry("k", x)), "carry() cannot be called in the body"),
    (lambda s: looping(s, lambda x, turn: looping(s, add)), "repeat() cannot be called in the"),
    (lambda s: lockstep.input_file(__file__), "too late for the file to travel"),
    (lambda s: lockstep.task(lockstep.input_file)(__file__), "too late for the file to travel"),
    (lambda s: add(s.read("k", s.neighbours[0])), "task add waits for 'k' from partition 2"),
    (lambda s: s.share("k", add(s.read("k", s.neighbours[1]))), "partition 2: task add waits"),
    (lambda s: s.reduce(max if s.partition else min, 1), "waits for reduce min (collective call"),
    (lambda s: [total(s) for _ in range(1 + s.partition)], "(collective call 1 of 2)"),
    (lambda s: s.publish("k", [same(1)]), "publish('k') is given a block of one partition"),
    (lambda s: s.publish_all({"a": total(s), "b": same(1)}), "publish_all() is given a block of"),
    (lambda s: s.publish("m", add(s.counter, s.partition)), "publish('m') is given a block of one"),
    (lambda s: s.publish("n", [add(s.allsum([1]), s.partition)]), "publish('n') is given a block"),
    (lambda s: s.publish("o", s.allsum([np.arange(3)]).split(3)[s.partition]), "publish('o') is"),
    (lambda s: s.allsum([same(None), 1.0]), "allsum() is given None"),
]


@pytest.mark.parametrize(("analyse", "words"), IN_A_STEP, ids=[words for _, words in IN_A_STEP])
def test_a_mistake_in_a_step(analyse, words):
    with refused(words):
        results(analyse)


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ({"partitions": 0}, "partitions must be an integer from 1 to 65,536, not 0"),
        ({"steps": 1e3}, "steps must be an integer from 1 to"),
        ({"simulate": None}, "simulate must be a function, not None"),
        ({"simulate": same}, "remove @lockstep.task"),
        ({"neighbours": lambda p, n: [p + 1]}, "has neighbour 1, but not the other way round"),
        ({"neighbours": lambda p, n: [-1]}, "partition 0's neighbour -1 does not exist"),
        ({"neighbours": lockstep.Grid((2, 2))}, "a (2, 2) grid has 4 partitions, not 3"),
        ({"simulate": lambda step: step.previous("x")}, "the program's start() saved no block"),
        (
            {"start": lambda step: step.save("a", 1), "simulate": lambda step: step.previous("b")},
            "saved no block 'b', only 'a'",
        ),
    ],
)
def test_a_mistake_in_the_program(arguments, words):
    with refused(words):
        results(**arguments)


@pytest.mark.parametrize("first_read", [0, 1])
@pytest.mark.parametrize("reduced", [False, True])
def test_a_misspelt_carried_name_does_not_restart_the_sum(first_read, reduced):
    def analyse(step):
        before = step.carried("totl") if step.number >= first_read else None
        count = lockstep.task(lambda before: (before or 0) + 1)(before)
        step.carry("total", total(step) if reduced else count)

    with refused("carried('totl') names nothing that the step before carried. It carried 'total'"):
        results(analyse, steps=2)


@pytest.mark.parametrize("function", ["start", "simulate"])
@pytest.mark.parametrize("surplus", [lambda s: s.broadcast(300), lambda s: s.exchange(300)])
def test_unequal_collective_calls_never_pair_up(function, surplus):
    def declare(step):
        if step.partition == 0:
            surplus(step)
        step.save("dt", surplus(step))

    with refused("the program cannot go on"):
        results(**{function: declare})


def test_a_block_cannot_be_smuggled_out_of_its_step():
    kept = []
    with refused("a block belongs to one step and partition"):
        results(lambda step: add(*kept), lambda step: kept.append(same(1)))
    with refused("for use while a step unfolds"):
        same.options()(1)


def test_a_block_has_none_of_an_arrays_methods():
    with pytest.raises(AttributeError, match=r"no \.sum, because a block stands for a value"):
        results(lambda step: same(1).sum())


@pytest.mark.parametrize("wrap", [lambda array: array, lambda array: {"x": array}])
def test_a_task_cannot_change_its_input(wrap):
    @lockstep.task
    def spoil(given):
        (given["x"] if isinstance(given, dict) else given)[0] = 1

    with pytest.raises(ValueError, match="read-only") as caught:
        results(lambda step: spoil.options(name="spoiler")(same(wrap(np.zeros(2)))), partitions=1)
    advice, where = caught.value.__notes__
    assert "change a copy" in advice and where == "in task spoiler of analysis step 0, partition 0"


@pytest.mark.parametrize("returned", [False, True])
@pytest.mark.parametrize(("shape", "beyond"), [((1024,), 0), ((3,), 7), ((0,), 0), ((4, 100), 99)])
def test_a_task_that_writes_past_the_end_of_its_array_is_named(shape, beyond, returned):
    @lockstep.task
    def overrun():
        out = lockstep.empty(shape)
        ctypes.c_double.from_address(out.ctypes.data + out.nbytes + 8 * beyond).value = 0.0
        return out if returned else None

    with refused(f"past the end of an array of shape {shape}") as caught:
        results(lambda step: overrun.options(name="careless")(), partitions=1)
    assert caught.value.__notes__ == ["in task careless of analysis step 0, partition 0"]


@pytest.mark.parametrize("size", [1024, 100_000])
@pytest.mark.parametrize("index", [lambda n: n + 600, lambda n: 4 * n, lambda n: 2**31 - 1])
def test_a_task_that_writes_far_past_the_end_of_its_array_is_named(size, index):
    @lockstep.task
    def overrun():
        out, *others = (lockstep.empty(each) for each in (size, 7, 200_000))
        ctypes.c_double.from_address(out.ctypes.data + 8 * index(size)).value = 0.0
        return others

    with refused(f"past the end of an array of shape {(size,)}"):
        results(lambda step: overrun(), partitions=1)


@pytest.mark.parametrize("size", [1024, 100_000])
def test_no_write_beside_an_array_changes_another_block(size, capsys):
    @lockstep.task
    def scribble(*given):
        out = lockstep.empty(size)
        for at in (*range(-300_000, 0, 500), *range(size + 600, size + 300_000, 500)):
            ctypes.c_double.from_address(out.ctypes.data + 8 * at).value = 1.0
        print(any(each.any() for each in given))

    with refused("past the end of an array"):
        results(lambda step: scribble(same(np.zeros(size)), same(np.zeros(size))), partitions=1)
    assert capsys.readouterr().out == "False\n"


def test_a_task_may_make_more_arrays_than_a_process_has_mappings():
    count = lockstep.task(lambda: len([lockstep.empty(6) for _ in range(70_000)]))
    assert results(lambda step: step.publish("n", count()), partitions=1)[0]["n"] == 70_000


def test_a_task_may_read_past_the_end_of_its_array_as_a_vector_does():
    @lockstep.task
    def peek():
        out = lockstep.empty(1024)
        return len(ctypes.string_at(out.ctypes.data + out.nbytes, 64))

    assert results(lambda step: step.publish("n", peek()), partitions=1)[0]["n"] == 64


def test_the_limits_are_named(monkeypatch):
    monkeypatch.setattr(publishing, "RESULT_BYTES_MAX", 1000)
    with refused("a result has at most 1,000 bytes"):
        results(lambda step: step.publish("big", bytes(1000)))
    monkeypatch.setattr(builder, "TASKS_MAX", 10)
    with refused("at most 10 tasks in one step"):
        results(lambda step: step.repeat(11, add, 0))
