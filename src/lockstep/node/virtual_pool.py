"""Pools for virtual cores, of which a node may declare more than its machine has."""

import asyncio
import time
from dataclasses import dataclass

from lockstep.node.core import events
from lockstep.node.core.effects import Execute, StartProgram
from lockstep.node.pool import TIMER_STEP_S, Host, Pool, Worker
from lockstep.protocol import work
from lockstep.protocol.graph import Side

_TASKS, _UNFOLDING = range(2)


@dataclass
class _Sleep:
    """Of one task. Its clock stands while it is suspended."""

    reply: work.Called | None = None
    timer: asyncio.TimerHandle | None = None
    suspended_at: float | None = None
    earlier_s: float = 0.0
    is_ended: bool = False

    def suspended_s(self, now: float) -> float:
        return self.earlier_s + (0.0 if self.suspended_at is None else now - self.suspended_at)


def virtual_pool(host: Host, start: StartProgram) -> Pool:
    return (TimerPool if start.spec.sleeping else UnpinnedPool)(host, start)


class UnpinnedPool(Pool):
    """A worker for each row, wherever the kernel runs it."""

    def _cpu_of(self, place: int) -> None:
        return None


class TimerPool(UnpinnedPool):
    """For tasks that only sleep. One worker runs those of all rows, and timers serve the sleep."""

    mode = "timers"

    def __init__(self, host: Host, start: StartProgram) -> None:
        super().__init__(host, start)
        self._sleeps: dict[int, _Sleep] = {}  # By row.

    def execute(self, effect: Execute) -> None:
        self._sleeps[effect.rows[0]] = _Sleep()
        super().execute(effect)

    def suspend_task(self, row: int, suspended: bool) -> None:
        sleep, now = self._sleeps[row], time.monotonic()
        sleep.earlier_s, sleep.suspended_at = sleep.suspended_s(now), now if suspended else None
        self._set_timer(row)
        if suspended:
            asyncio.get_running_loop().call_soon(self._confirm, row, sleep)

    def end_task(self, row: int) -> None:
        """Only its sleep can be ended, since the worker serves all rows."""
        if sleep := self._sleeps.get(row):
            sleep.is_ended = True
            self._set_timer(row)

    def stop(self) -> None:
        """No order comes any more, and only its timer frees a row."""
        for row in [row for row, sleep in self._sleeps.items() if sleep.suspended_at is not None]:
            self.suspend_task(row, False)
        super().stop()

    def suspended_s(self) -> dict[tuple[str, int], float]:
        rows = (row for row, sleep in self._sleeps.items() if sleep.suspended_at is not None)
        return {(self._run, row): self._suspended_s(row) for row in rows}

    def _confirm(self, row: int, sleep: _Sleep) -> None:
        if self._sleeps.get(row) is sleep:
            self._tell(events.TaskSuspended(self._run, row, True))
            self._host.wake()

    def _suspended_s(self, row: int) -> float:
        return self._sleeps[row].suspended_s(time.monotonic())

    def _tell(self, event: events.Event) -> None:
        if isinstance(event, events.WorkerReplied | events.WorkerDied):
            del self._sleeps[event.row]
        super()._tell(event)

    def _place_of(self, effect: Execute) -> int:
        """A long unfolding must not hold up the tasks."""
        slow = isinstance(effect.message, work.Unfold) and effect.side is Side.SIMULATION
        return _UNFOLDING if slow else _TASKS

    def _on_loaded(self) -> None:
        for place in (_TASKS, _UNFOLDING):
            self._worker(place)
        super()._on_loaded()

    def _on_reply(self, worker: Worker, row: int, reply: work.Reply) -> None:
        if not (isinstance(reply, work.Called) and reply.usage.owed_s):
            self._finish(row, reply)
            return
        reply.usage.wall_s += reply.usage.owed_s * (self._host.config.slowdown - 1)
        self._sleeps[row].reply = reply
        self._set_timer(row)

    def _set_timer(self, row: int) -> None:
        sleep, loop = self._sleeps[row], asyncio.get_running_loop()
        if sleep.timer:
            sleep.timer.cancel()
        if sleep.reply and sleep.suspended_at is None:
            # From when it got its row: a real core would not have queued for a shared worker.
            due = self._row(row).started_at + sleep.earlier_s + sleep.reply.usage.wall_s
            due = loop.time() if sleep.is_ended else due + TIMER_STEP_S
            sleep.timer = loop.call_at(due, self._finish, row, sleep.reply)
