"""One run's simulated processes on a node. It mirrors `lockstep.node.pool` and the worker."""

from lockstep.board import WorkerHandle, pack
from lockstep.node.core import events
from lockstep.protocol.graph import Side
from lockstep.protocol.work import (
    Call,
    Called,
    Loaded,
    Raised,
    Serve,
    Served,
    Turn,
    Unfold,
    Unfolded,
    Usage,
)
from tests.simulation.program import code_of, miscomputed

_UNFOLD_S = 0.0005
_LINGER_S = 0.0005
_ASLEEP = 1e-6  # The pace of a task that gets no loans.


class Worker:
    def __init__(self):
        self.effect = None  # The `Execute` that it is busy with.
        self.seat = None
        self.fate = ""  # Of its task, on a sick host.
        self.stalled_until = 0.0
        self.due = 0.0  # When its task ends, unless it is suspended again.
        self.task = None  # The arguments of its `_end`.
        self.pace = 1.0  # The share of its core that it gets: less for a guest.
        self.hosted = []  # The cores of a launcher whose turn hosts.
        self.paced_at = self.suspended_s = 0.0


class Pool:
    def __init__(self, agent, run, program):
        self.workers = {}
        self._agent = agent
        self._run = run
        self._program = program
        self._random = agent.clock.random
        self._stopped = False
        self._paces = {}  # Of the cores that ranks host.
        self._suspended_at = None
        agent.after(self._agent.host.load_s * self._random.uniform(0.1, 1), self._on_loaded)

    def execute(self, effect):
        worker = self.workers.setdefault(effect.rows[0], Worker())
        assert worker.effect is None
        worker.effect = effect
        worker.seat = (
            WorkerHandle(effect.message.seat) if isinstance(effect.message, Serve) else None
        )
        worker.pace, worker.suspended_s = self._paces.get(effect.rows[0], 1.0), 0.0
        assert worker.pace == 1 or self._program.is_bundled, "a user's task is a guest"
        worker.paced_at, worker.task = self._agent.clock.now, None
        self._agent.host.occupy(_threads(worker))
        if worker.seat:
            self._go_on(worker, effect)
        else:
            self._begin(worker, effect, effect.message)

    def stop(self):
        self._stopped = True
        self._agent.after(self._random.uniform(0.001, 0.05), self._bury_all)

    def suspend(self, suspended):
        now, since = self._agent.clock.now, self._suspended_at
        self._suspended_at = now if suspended else None
        for worker in self.workers.values():
            if worker.effect and (suspended or since is not None):
                self._agent.host.occupy(_threads(worker) * (-1 if suspended else 1))
                worker.due += 0.0 if suspended else now - since
                if suspended and (
                    not self._program.is_bundled or isinstance(worker.effect.message, Turn)
                ):
                    worker.fate = worker.fate or self._program.after_freeze

    def suspend_task(self, row, suspended):
        if suspended:
            self._agent.after(0.001, self._evict, self.workers[row], self.workers[row].effect)
        else:
            self._set_pace(row, 1.0)

    def suspended_s(self):
        slowed = {n: w for n, w in self.workers.items() if w.effect and w.pace < 1}
        for worker in slowed.values():
            self._count_suspension(worker)
        return {(self._run, row): worker.suspended_s for row, worker in slowed.items()}

    def _evict(self, worker, effect):
        if effect and worker.effect is effect:
            is_asleep = not self._program.has_threads
            if is_asleep:
                self._set_pace(effect.rows[0], _ASLEEP)
            self._agent.tell(events.TaskSuspended(self._run, effect.rows[0], is_asleep))
            self._agent.wake()

    def end_task(self, row):
        if worker := self.workers.get(row):
            self.kill(worker)
            self._agent.after(0.001, self._agent.wake)

    def kill_server(self):
        if not self._stopped:
            self._stopped = True
            self._agent.tell(events.ProgramDied(self._run, "was killed"))
            self._bury_all()

    def kill(self, worker, blame="was killed"):
        if worker.effect:
            self._agent.host.interrupted += 1
            self._agent.tell(events.WorkerDied(self._run, self._release(worker), blame))

    def _set_pace(self, core, pace):
        """A guest's thread takes turns with its rank's, so the two count as one."""
        now, worker = self._agent.clock.now, self.workers.get(core)
        self._paces[core] = pace
        if not (worker and worker.effect):
            return
        assert pace == 1 or self._program.is_bundled, "a user's task is suspended"
        before, threads = worker.pace, _threads(worker)
        self._count_suspension(worker)
        worker.pace = pace
        if self._suspended_at is None:
            self._agent.host.occupy(_threads(worker) - threads)
        if worker.task and worker.due > now:
            worker.due = now + (worker.due - now) * before / pace
            self._end_at_due(worker, *worker.task)

    def _count_suspension(self, worker):
        since, worker.paced_at = worker.paced_at, self._agent.clock.now
        worker.suspended_s += (worker.paced_at - since) * (1 - worker.pace)

    def _end_at_due(self, worker, *task):
        worker.task = task
        self._agent.after(worker.due - self._agent.clock.now, self._end, worker, task)

    def _on_loaded(self):
        if not self._stopped:
            if error := self._agent.host.load_error:
                self._agent.tell(events.ProgramFailed(self._run, error))
            else:
                program = self._program
                loaded = Loaded(is_malleable=program.malleable, is_lasting=program.lasting)
                loaded.bundled = [*Side] * program.is_bundled
                self._agent.tell(events.ProgramLoaded(self._run, loaded))
            self._agent.wake()

    def _bury_all(self):
        for worker in self.workers.values():
            self.kill(worker, None)
        self._agent.wake()

    def _begin(self, worker, effect, message):
        cost_s = _UNFOLD_S if isinstance(message, Unfold) else code_of(message).cost_s
        cost_s *= self._random.uniform(0.9, 1.1) / self._agent.host.clock
        usage = Usage(cost_s / self._agent.host.speed, cost_s, cost_s)
        worker.due = self._agent.clock.now + usage.wall_s / worker.pace
        ailment = self._agent.host.ailment
        worker.fate = ailment(code_of(message)) if ailment and isinstance(message, Call) else ""
        worker.task = None if worker.fate == "hangs" else (effect, message, usage)
        if worker.task:
            self._agent.after(usage.wall_s / worker.pace, self._end, worker, worker.task)

    def _end(self, worker, task):
        agent, (effect, message, usage) = self._agent, task
        if worker.effect is not effect or worker.task is not task:
            return
        if self._suspended_at is not None or worker.due > agent.clock.now + 1.0:
            wait_s = max(1.0, worker.due - agent.clock.now)
            agent.after(wait_s, self._end, worker, task)
        elif worker.stalled_until > agent.clock.now:
            wait_s = worker.stalled_until - agent.clock.now + 0.001
            agent.after(wait_s, self._end, worker, task)
        elif isinstance(message, Unfold):
            self._reply(worker, Unfolded(pack(self._program.unfold(message))))
        elif worker.fate == "dies":
            self.kill(worker)
            agent.wake()
        elif (flaw := code_of(message).flaw) == "crashes":
            self.kill(worker, "died of a segmentation fault")
            agent.wake()
        elif flaw == "raises":
            self._reply(worker, Raised("ValueError: the flaw"))
        else:
            call = miscomputed(message) if worker.fate == "errs" else message
            outputs, receipt = self._program.call(call, self._random)
            side = Side(at[0]) if (at := worker.seat and worker.seat.where()) else effect.side
            agent.host.worked(self._run, side)
            if worker.seat and worker.seat.finish(outputs, usage):
                agent.wake()
            if worker.seat is None or worker.seat.is_relieved:
                self._reply(worker, Called(outputs, usage, receipt))
                return
            agent.halos.flush()
            agent.after(_LINGER_S * worker.seat.idle, self._go_on, worker, effect)

    def _go_on(self, worker, effect):
        if worker.effect is not effect:
            return
        if (call := worker.seat.next(wait=False)) is None:
            self._agent.after(0, self._served, worker, effect)
        else:
            self._begin(worker, effect, call)

    def _served(self, worker, effect):
        if worker.effect is effect:
            self._reply(worker, Served([]))

    def _reply(self, worker, reply):
        self._count_suspension(worker)
        row = self._release(worker)
        self._agent.tell(events.WorkerReplied(self._run, row, reply, worker.suspended_s))
        self._agent.wake()

    def _release(self, worker):
        if self._suspended_at is None:
            self._agent.host.occupy(-_threads(worker))
        effect, worker.effect = worker.effect, None
        if worker.pace == _ASLEEP:
            del self._paces[effect.rows[0]]
        for core in worker.hosted:
            self._set_pace(core, 1.0)
        worker.hosted = []
        return effect.rows[0]


def _threads(worker):
    return len(worker.hosted or worker.effect.rows) * (worker.pace == 1)
