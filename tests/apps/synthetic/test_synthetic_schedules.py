import statistics

import pytest

import lockstep
from lockstep.apps.synthetic.settings import Settings


def loads(*schedule, partitions=8, seed=0, **sim):
    table = {"steps": 10, "partitions": partitions, "seed": seed}
    table |= {"sim": {"cost": 1.0, "schedule": list(schedule), **sim}}
    return lockstep.read_settings(table, Settings).loads()


def across(schedules, step=0):
    return [schedules.at(step, each).sim.cost for each in range(schedules.partitions)]


@pytest.mark.parametrize(
    ("schedule", "expected"),
    [
        ({"kind": "steps", "at": [2, 4], "factors": [5, 0]}, [1, 1, 5, 5, 0, 0]),
        ({"kind": "ramp", "at": [1, 4], "factors": [1, 4]}, [1, 1, 2, 3, 4, 4]),
        ({"kind": "periodic", "every": 2, "factors": [1, 3]}, [1, 1, 3, 3, 1, 1]),
    ],
)
def test_schedules_over_time(schedule, expected):
    assert [loads(schedule).at(step, 3).sim.cost for step in range(6)] == expected


def test_a_spot_moves_around_the_ring_and_factors_multiply():
    spot = {"kind": "spot", "times": 5, "share": 0.25, "start": 0.75, "speed": 0.125}
    schedules = loads(spot, {"kind": "steps", "at": [1], "factors": [2]})
    assert across(schedules, 0) == [1, 1, 1, 1, 1, 1, 5, 5]
    assert across(schedules, 1) == [10, 2, 2, 2, 2, 2, 2, 10]


def test_zipf_keeps_the_total():
    costs = sorted(across(loads({"kind": "zipf"})), reverse=True)
    assert sum(costs) == pytest.approx(8)
    assert [costs[0] / cost for cost in costs] == pytest.approx(range(1, 9))


def test_noise_follows_the_seed_and_keeps_the_mean():
    noise = {"kind": "noise", "sigma": 0.2}
    first, again, other = (across(loads(noise, partitions=4000, seed=seed)) for seed in (1, 1, 2))
    assert first == again != other
    assert statistics.mean(first) == pytest.approx(1, abs=0.02)
    assert statistics.stdev(first) == pytest.approx(0.2, abs=0.02)


def test_a_costly_partition_gets_more_tasks():
    schedules = loads({"kind": "spot", "times": 5}, cost=0.12, task_s=0.02)
    assert [schedules.at(0, each).sim.tasks for each in (0, 1)] == [10, 2]


@pytest.mark.parametrize(
    ("schedule", "message"),
    [
        ({"kind": "ramp", "at": [0], "factors": [1, 2]}, "equally long"),
        ({"kind": "steps", "at": [3, 3], "factors": [1, 2]}, "must rise"),
        ({"kind": "wave"}, "wave"),
        ({"kind": "noise", "sigmas": 1}, "did you mean 'sigma'"),
    ],
)
def test_a_bad_schedule_is_named(schedule, message):
    with pytest.raises(lockstep.ProgramError, match=message):
        loads(schedule)
