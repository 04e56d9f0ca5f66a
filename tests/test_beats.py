import time

import pytest

from lockstep import beats


@pytest.mark.parametrize("about_s", [0.1, 0.25, 1.0])
def test_processes_that_fall_asleep_at_any_time_wake_on_the_same_beats(monkeypatch, about_s):
    woken = set()
    for each in range(100):
        monkeypatch.setattr(time, "time", lambda now=1.8e9 + each * 0.0037: now)
        assert abs(beats.wait_s(about_s) - about_s) < 0.052
        woken.add(round(time.time() + beats.wait_s(about_s), 3))
    assert len(woken) <= 5


def test_a_short_wait_stays_as_it_is():
    assert beats.wait_s(0.01) == 0.01
