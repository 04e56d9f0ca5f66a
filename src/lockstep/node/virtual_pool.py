"""Pools for virtual cores, of which a node may declare more than its machine has."""

import asyncio

from lockstep.node.core.effects import Execute, StartProgram
from lockstep.node.pool import TIMER_STEP_S, Host, Pool, Worker
from lockstep.protocol import work
from lockstep.protocol.graph import Side

_TASKS, _UNFOLDING = range(2)


def virtual_pool(host: Host, start: StartProgram) -> Pool:
    return (TimerPool if start.spec.sleeping else UnpinnedPool)(host, start)


class UnpinnedPool(Pool):
    """A worker for each row, wherever the kernel runs it."""

    def _cpu_of(self, place: int) -> None:
        return None


class TimerPool(UnpinnedPool):
    """For tasks that only sleep. One worker runs those of all rows, and timers serve the sleep."""

    mode = "timers"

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
        # From when it got its row: a real core would not have queued for a shared worker.
        due = self._row(row).started_at + reply.usage.wall_s
        asyncio.get_running_loop().call_at(due + TIMER_STEP_S, self._finish, row, reply)
