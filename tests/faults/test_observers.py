"""The count of running threads is right, however long its looks at /proc take."""

from types import SimpleNamespace

import pytest

from tests.faults import observers

MS = 1_000_000


class Thread:
    """Its folder in /proc. It wakes and works, and then waits for a CPU on which to go to sleep."""

    def __init__(self, clock, wakes_ms, done_ms):
        self._clock, self._wakes_ms, self._done_ms = clock, wakes_ms, done_ms

    def __truediv__(self, name):
        return SimpleNamespace(read_text=getattr(self, name))

    def status(self):
        state = "R" if self._look() >= self._wakes_ms else "S"
        return f"State: {state}\nVmSize: 1 kB\nvoluntary_ctxt_switches: 7"

    def schedstat(self):
        return f"{max(0, min(self._look(), self._done_ms) - self._wakes_ms) * MS} 0 0"

    def _look(self):
        self._clock.ms += self._clock.look_ms
        return self._clock.ms


def count(monkeypatch, look_ms, *spans):
    def sleep(seconds):
        clock.ms += round(1000 * seconds)

    clock, seen = SimpleNamespace(ms=0, look_ms=look_ms), []
    watch = observers.NodeWatch("n0", "h0", len(spans), None, seen.append)
    watch._worker_threads = lambda: [Thread(clock, *span) for span in spans]
    monkeypatch.setattr(observers, "time", SimpleNamespace(sleep=sleep, monotonic=lambda: 0))
    watch.look_at_threads()
    return sum(each.threads for each in seen)


@pytest.mark.parametrize("look_ms", [0, 1, 5, 50])
def test_threads_that_work_in_turn_are_one_and_those_that_overlap_are_two(monkeypatch, look_ms):
    for turn_ms in range(500):
        first, second = (0, turn_ms), (turn_ms, 9999)
        assert count(monkeypatch, look_ms, first, second) <= 1
        assert count(monkeypatch, look_ms, second, first) <= 1
    assert count(monkeypatch, look_ms, (0, 9999), (0, 9999)) == 2
    assert count(monkeypatch, 0, (0, 2), (0, 2)) == 2
