"""What legal programs publish and carry, in the forms that the manual allows."""

import operator
import time

import numpy as np
import pytest

import lockstep
from lockstep.model import unfold
from tests.model.small import add, everywhere, results, same


def test_a_plain_value_is_published_as_it_is_at_the_call():
    def analyse(step):
        row, cells = {}, np.zeros(1)
        for limit in (4, 14):
            row["limit"] = cells[0] = limit
            step.publish(f"above {limit}", [row, cells])

    [result] = results(analyse)
    assert result["above 4"] == [{"limit": 4}, [4]] and result["above 14"] == [{"limit": 14}, [14]]


def test_what_every_partition_makes_alike_is_published():
    def analyse(step):
        step.publish_all({"sum": add(step.allsum([step.partition]), step.counter), "plain": 1})
        step.publish("file", lockstep.task(lambda _: lockstep.File(b"x", ".txt"))(step.counter))

    assert results(analyse, steps=2)[1] == {"step": 1, "sum": 4, "plain": 1, "file": b"x"}


def test_values_of_a_gather_and_of_a_sum_are_published_side_by_side():
    def analyse(step):
        gathered, summed = same(step.gather(1)), add(step.allsum([1]), 1)
        step.publish("both", [gathered, summed])
        step.publish_all({"gathered": gathered})
        step.publish_all({"summed": summed})

    [result] = results(analyse)
    assert result == {"step": 0, "both": [[1, 1, 1], 4], "gathered": [1, 1, 1], "summed": 4}


@lockstep.task
def dated(value):
    return f"{value} at {time.monotonic_ns()}"


def test_a_file_of_equal_calls_may_differ_in_its_date():
    [result] = results(lambda step: step.publish("plot", dated(step.allsum([1]))))
    assert result["plot"].startswith("3.0 at ")


@pytest.mark.parametrize("partitions", [1, 3, 40])
def test_the_sum_of_nothing_is_zero(partitions):
    assert everywhere(lambda step: step.allsum([]), partitions=partitions) == [0.0] * partitions


def test_a_list_of_reduced_blocks_is_carried():
    def analyse(step):
        step.publish("before", step.gather(step.carried("state")))
        step.carry("state", [step.reduce(operator.add, 1)] * 2)

    assert results(analyse, steps=2)[1]["before"] == [[3, 3], None, None]


def test_one_partition_carries_and_all_read():
    def analyse(step):
        step.publish("before", step.gather(step.carried("state")))
        if step.partition == 1:
            step.carry("state", 7)

    assert results(analyse, steps=3)[2]["before"] == [None, 7, None]


def test_a_step_may_lie_between_a_carry_and_a_read():
    def analyse(step):
        if step.number == 0:
            step.carry("state", 7)
        if step.number == 2:
            step.publish("before", step.gather(step.carried("state")))

    assert results(analyse, steps=3)[2]["before"] == [None] * 3


def test_state_of_an_earlier_release_may_have_carried(monkeypatch):
    def analyse(step):
        if step.number == 0:
            step.carry("state", 7)
        # Those steps leave no mark of this release.
        monkeypatch.setattr(unfold, "_HAS_CARRIED", "unknown" if step.number < 3 else mark)
        step.publish("before", step.gather(step.carried("state")))

    mark = unfold._HAS_CARRIED
    assert [each["before"][0] for each in results(analyse, steps=5)] == [None, 7, None, None, None]


def test_numpy_integers_and_texts_shape_a_graph_on_a_cluster(tmp_path):
    def simulate(step):
        parts = same.options(outputs=np.int64(2), name=np.str_("pair"))((1, 2))
        step.save(np.str_("sum"), add(*parts))

    def analyse(step):
        step.publish("sum", step.gather(step.snapshot("sum")))

    program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps=1)
    run = lockstep.run(program, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True)
    assert [*run] == [{"step": 0, "sum": [3]}]
