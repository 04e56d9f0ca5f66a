import io
import math
import operator

import msgspec
import numpy as np
import pytest
import threadpoolctl
from PIL import Image

import lockstep
from lockstep.model import context
from tests.model.small import add, everywhere, results, same


def test_state_passes_from_start_through_each_step_to_its_analysis():
    def start(step):
        step.save("x", step.partition + step.number)
        step.save("only at first", 0)

    def simulate(step):
        assert step.names == (("x",) if step.number else ("only at first", "x"))
        step.save("x", add(step.previous("x"), 10))

    def analyse(step):
        step.publish("x", step.gather(step.snapshot("x")))

    assert results(analyse, simulate, start=start, steps=2) == [
        {"step": 0, "x": [9, 10, 11]},
        {"step": 1, "x": [19, 20, 21]},
    ]


def test_a_task_is_a_plain_function_outside_a_step_and_inside_a_task():
    assert add(1, 2) == 3
    assert everywhere(lambda step: lockstep.task(lambda: add(1, 2) * 2)()) == [6, 6, 6]


def test_blocks_are_found_within_arguments():
    def declare(step):
        return same(value={"a": [same(1), (same(2), 3)]})

    assert everywhere(declare, partitions=1) == [{"a": [1, [2, 3]]}]


@pytest.mark.parametrize(
    "value",
    [
        np.arange(12.0).reshape(3, 4).T,
        np.zeros((0, 3)),
        np.array([(1, 2.5)], dtype=[("id", "i4"), ("x", "f8")]),
        np.array(["a", None], dtype=object),
        np.array(7),
    ],
)
def test_an_array_arrives_as_it_was_returned(value):
    def check(got):
        return (got.dtype, got.shape, got.tolist()) == (value.dtype, value.shape, value.tolist())

    assert everywhere(lambda step: lockstep.task(check)(same(value)), partitions=1) == [True]


def test_outputs_are_blocks_of_their_own():
    halves = lockstep.task(outputs=2)(divmod)
    assert everywhere(lambda step: halves(7, 2)[::-1], partitions=1) == [[1, 3]]
    assert everywhere(lambda step: same.options(outputs=1)([5])[0], partitions=1) == [5]


def test_an_output_can_be_sized_when_its_task_ends():
    @lockstep.task
    def first(count):
        room = lockstep.empty(10, int)
        room[:] = range(10)
        return room[:count]

    assert everywhere(lambda step: first(step.partition)) == [[], [0], [0, 1]]


ORDER = []


@lockstep.task
def note(name):
    ORDER.append(name)


@pytest.mark.parametrize("other_is_first", [False, True])
def test_after_orders_tasks_that_share_no_data(other_is_first):
    def simulate(step):
        if other_is_first:
            note.options(after=[step.receive("go", 0)])("late")
        step.send("go", note("early"), 0)
        if not other_is_first:
            note.options(after=[step.receive("go", 0)])("late")

    ORDER.clear()
    results(simulate=simulate, partitions=1)
    assert ORDER == ["early", "late"]


def test_a_wide_task_that_marks_progress_runs_inline_on_one_core():
    @lockstep.task(wide=True)
    def threads():
        lockstep.progress(0.5)
        lockstep.sleep(0)
        return lockstep.cores()

    assert everywhere(lambda step: threads()) == [1, 1, 1]


def test_exchange_follows_the_order_of_neighbours():
    assert everywhere(lambda step: step.exchange(step.partition)) == [[2, 1], [0, 2], [1, 0]]


def test_an_exchange_can_go_one_way():
    def shift(step):
        left, right = step.neighbours
        return step.exchange(step.partition, to=[right], sources=[left])

    assert everywhere(shift) == [[2], [0], [1]]


@pytest.mark.parametrize("shape", [(1,), (2,), (3,), (1, 2), (2, 3, 2)])
def test_what_leaves_in_one_direction_comes_in_from_the_opposite_one(shape):
    grid = lockstep.Grid(shape)

    def declare(step):
        return step.exchange_each([[step.partition, offset] for offset in grid.offsets])

    for partition, got in enumerate(everywhere(declare, partitions=grid.size, neighbours=grid)):
        cell = np.array(grid.cell(partition))
        assert got == [[grid.partition(cell + o), [-x for x in o]] for o in grid.offsets]


def test_keys_pair_up_in_any_order_and_any_integer_type():
    def declare(step):
        got = step.read(("edge", np.int64(1)), step.neighbours[1])
        step.share(("edge", 0), "unread")
        step.share(("edge", 1), step.partition)
        return got

    assert everywhere(declare) == [1, 2, 0]


def test_send_reaches_beyond_the_neighbours():
    def declare(step):
        step.send("far", step.partition, (step.partition + 2) % 5)
        return step.receive("far", (step.partition - 2) % 5)

    assert everywhere(declare, partitions=5) == [3, 4, 0, 1, 2]


@pytest.mark.parametrize("partitions", [1, 2, 8, 9, 67])
def test_reductions_keep_the_order_of_partitions(partitions):
    def analyse(step):
        step.publish("once", step.reduce(operator.add, [step.partition]))
        step.publish("all", step.gather(step.allreduce(operator.add, [step.partition])))

    [result] = results(analyse, partitions=partitions)
    assert result["once"] == list(range(partitions))
    assert result["all"] == [result["once"]] * partitions


def test_the_shape_of_the_reduction_tree_never_changes():
    def analyse(step):
        step.publish("tree", step.reduce(lambda a, b: f"({a} {b})", step.partition))

    assert results(analyse, partitions=10)[0]["tree"] == "((((((((0 1) 2) 3) 4) 5) 6) 7) (8 9))"


def test_a_task_on_a_reduced_block_runs_once_and_can_be_broadcast():
    ORDER.clear()

    def declare(step):
        total = step.reduce(operator.add, step.partition)
        note(total)
        return step.broadcast(add(total, 100))

    assert everywhere(declare) == [103, 103, 103] and ORDER == [3]


@pytest.mark.parametrize("times", [0, 1, 4])
def test_repeat_equals_a_plain_loop_and_calls_its_body_once(times):
    def loop(repeat):
        def declare(step):
            scratch = same(step.partition)

            def body(state, turn):
                a, b = state
                step.share(("a", turn), a)
                left = step.read(("a", turn), step.neighbours[0])
                total = step.allreduce(operator.add, b)
                return add(*step.exchange(b), left, total, turn, scratch), a

            return repeat(step, body, (same(step.partition), same(1)))

        return everywhere(declare)

    def plain(step, body, state):
        for turn in range(times):
            state = body(state, turn)
        return state

    def counted(step, body, state):
        return step.repeat(times, lambda *given: bodies.append(1) or body(*given), state)

    bodies = []
    assert loop(counted) == loop(plain)
    assert len(bodies) == (3 if times else 0)


def test_a_graphs_width_follows_its_data():
    def simulate(step):
        step.save("x", np.arange(3 * step.partition))

    def declare(step):
        x = step.snapshot("x")
        return [same(part) for part in x.split(1 + len(x.value) // 2)]

    expected = [[[]], [[0], [1, 2]], [[0], [1, 2], [3], [4, 5]]]
    assert everywhere(declare, simulate=simulate) == expected


def test_a_part_or_a_neighbours_block_can_be_saved():
    def simulate(step):
        step.save("part", same(np.arange(4)).split(2)[1])
        step.save("left", step.exchange(step.partition)[0])

    got = everywhere(lambda step: [*map(step.snapshot, step.names)], simulate=simulate)
    assert got == [[2, [2, 3]], [0, [2, 3]], [1, [2, 3]]]


def test_carried_state_lasts_for_one_step():
    def analyse(step):
        step.publish("own", step.gather(step.carried("own")))
        step.publish("sum", same(step.reduce(lambda a, b: a, step.carried("sum"))))
        if step.number == 0:
            step.carry("own", step.partition)
            step.carry("sum", step.reduce(operator.add, step.partition))

    got = [(result["own"], result["sum"]) for result in results(analyse, steps=3)]
    assert got == [([None] * 3, None), ([0, 1, 2], 3), ([None] * 3, None)]


def test_carried_names_may_take_turns_and_begin_late():
    def analyse(step):
        mine, other = ("odd", "even") if step.number % 2 else ("even", "odd")
        step.publish("turn", step.gather(step.carried(other)))
        step.carry(mine, step.number)
        if step.number >= 2:
            step.publish("late", step.gather(step.carried("late")))
            step.carry("late", step.number)

    got = [(each["turn"], each.get("late")) for each in results(analyse, partitions=1, steps=4)]
    assert got == [([None], None), ([0], None), ([1], [None]), ([2], [2])]


def test_each_kind_of_value_is_published_in_its_own_way():
    pixels = np.arange(24, dtype=np.uint8).reshape(2, 4, 3)

    def analyse(step):
        step.publish("image", pixels)
        step.publish("table", lockstep.File(b"a,b", ".csv"))
        step.publish_all({"raw": b"\0", "array": np.eye(2), "nan": np.nan, "one": np.int8(1)})

    [result] = results(analyse)
    assert (np.array(Image.open(io.BytesIO(result.pop("image")))) == pixels).all()
    plain = {"array": [[1, 0], [0, 1]], "nan": math.nan, "one": 1}
    assert result == {"step": 0, "table": b"a,b", "raw": b"\0"} | plain


class Inner(msgspec.Struct, forbid_unknown_fields=True):
    width: int = 1


class Settings(msgspec.Struct, forbid_unknown_fields=True):
    steps: int
    inner: Inner | None = None


@pytest.mark.parametrize(
    ("table", "words"),
    [
        ({}, "no value for 'steps'"),
        ({"steps": "1"}, "a wrong value in steps: expected `int`"),
        ({"steps": 1, "inner": {"widht": 2}}, "'widht' in inner; did you mean 'width'"),
    ],
)
def test_settings_are_checked_in_the_files_own_terms(table, words):
    assert lockstep.read_settings({"steps": 1}, Settings) == Settings(1)
    with pytest.raises(lockstep.ProgramError, match=words):
        lockstep.read_settings(table, Settings)


def test_an_inline_run_warms_up_and_holds_libraries_to_one_thread_like_a_node():
    @lockstep.task
    def threads():
        return max(library["num_threads"] for library in threadpoolctl.threadpool_info())

    warmed = []
    assert everywhere(lambda step: threads(), warm_up=lambda: warmed.append(1)) == [1, 1, 1]
    assert warmed == [1]


def test_a_loop_gives_out_later_turns_blocks_before_its_own_tasks_can_run():
    def declare(step):
        if step.partition == 0:
            late, constant = step.receive("sum", 1), same(5)

            def give(total, turn):
                step.send("five", constant, 1)
                return add(total, late)

            return step.repeat(4, give, same(0))
        if step.partition > 1:
            return step.repeat(4, lambda total, turn: total, same(0))
        total = step.repeat(4, lambda total, turn: add(total, step.receive("five", 0)), same(0))
        step.send("sum", total, 0)
        return total

    assert everywhere(declare)[:2] == [80, 20]


def test_a_carried_name_that_no_step_carries_is_an_error():
    def analyse(step):
        step.publish("total", step.gather(step.carried("total")))

    with pytest.raises(lockstep.ProgramError, match=r"carried\('total'\) is read, but no step"):
        results(analyse, steps=2)


@pytest.mark.parametrize("reduced", [False, True])
def test_every_step_may_read_what_only_some_steps_carry(reduced):
    def analyse(step):
        step.publish("before", step.gather(step.carried("x")))
        if step.number % 4 == 0:
            step.carry("x", step.reduce(max, step.number) if reduced else step.number)

    got = [each["before"][0] for each in results(analyse, steps=8)]
    assert got == [None, 0, None, None, None, 4, None, None]


@pytest.mark.parametrize("seconds", [np.float64(0.5), np.int32(1)])
def test_a_worker_is_told_of_a_sleep_as_a_plain_number(seconds, monkeypatch):
    told = []
    monkeypatch.setattr(context.current, "sleep", told.append)
    lockstep.sleep(seconds)
    assert told == [seconds] and type(told[0]) is float
    with pytest.raises(ValueError, match="cannot sleep"):
        lockstep.sleep(-seconds)
