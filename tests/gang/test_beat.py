"""Services that begin at unrelated times tick together, and once in each beat."""

import asyncio
from types import SimpleNamespace

import pytest

from lockstep import beat, service


@pytest.mark.parametrize("start_s", [1000.0, 1000.037, 1000.08])
@pytest.mark.parametrize("late_s", [-0.001, 0.004])
def test_ticks_fall_on_the_beat_whenever_they_began(start_s, late_s, monkeypatch):
    times_s = [start_s]

    async def sleep(seconds):
        times_s.append(times_s[-1] + seconds + late_s)

    async def tick():
        async for _ in service.ticks(0.1):
            if len(times_s) > 3:
                return

    monkeypatch.setattr(beat, "time", SimpleNamespace(time=lambda: times_s[-1]))
    monkeypatch.setattr(service, "asyncio", SimpleNamespace(sleep=sleep))
    asyncio.run(tick())
    assert times_s[1:] == pytest.approx([1000.1, 1000.2, 1000.3], abs=0.005)
