"""Threads for blocking code: greenlets that the simulated clock runs one at a time.

A thread runs until it waits, or until the seed preempts it at a lock.
"""

from greenlet import GreenletExit, getcurrent, greenlet

from lockstep.vault.util.threads import SCHEDULER

_LOCKS_BETWEEN_PREEMPTIONS = 200
_PREEMPTED_S_MAX = 0.01
_WAKE_S = 0.00005


class Thread(greenlet):
    turn = 0  # Counts its waits, so that a timer cannot end a later one.


class Scheduler:
    """One process's. It stands in for `lockstep.vault.util.threads.Scheduler`."""

    def __init__(self, process, on_error=None):
        self.process = process
        self.random = process.clock.random
        self.hurried = False  # While it is, no disk takes time and no thread is preempted.
        self.ended = False
        self.locks_until_preemption = self.random.randrange(1, _LOCKS_BETWEEN_PREEMPTIONS)
        self._on_error = on_error
        self._threads = {}
        process.clock.schedulers.append(self)

    def now(self):
        return self.process.now

    def ident(self):
        return id(getcurrent())

    def lock(self):
        return Lock(self)

    def rlock(self):
        return Lock(self, reentrant=True)

    def condition(self, lock):
        return Condition(self, lock)

    def event(self):
        return Event(self)

    def spawn(self, work, *arguments):
        self.process.after(_WAKE_S * self.random.random(), self.run, work, *arguments)

    def run(self, work, *arguments):
        """From the clock: starts a thread, and returns when that first waits."""
        Thread(self._run).switch(work, arguments)

    def call(self, work, *arguments):
        """For scripts: `result = yield from threads.call(...)`."""
        results = []
        self.run(lambda: results.append(work(*arguments)))
        while not results:
            yield 0.01
        return results[0]

    def sleep(self, seconds):
        self.wait([], seconds)

    def wait(self, waiters, timeout_s=None):
        """Returns whether `wake` ended it."""
        self.check()
        thread = getcurrent()
        waiters.append(thread)
        if timeout_s is not None:
            delay_s = max(timeout_s, 0) / self.process.rate + 1e-7
            self.process.after(delay_s, self._time_out, thread, thread.turn, waiters)
        return thread.parent.switch()

    def wake(self, waiters, count=None):
        for thread in waiters[:count]:
            thread.turn += 1
            self.process.after(_WAKE_S * self.random.random(), thread.switch, True)
        del waiters[:count]

    def preempt(self):
        self.locks_until_preemption = self.random.randrange(1, _LOCKS_BETWEEN_PREEMPTIONS)
        if getcurrent() in self._threads and not (self.hurried or self.ended):
            self.sleep(_PREEMPTED_S_MAX * self.random.random() ** 4)

    def check(self):
        """A killed process's threads unwind, which frees their memory, but must change nothing."""
        if self.ended:
            raise GreenletExit

    def end(self):
        self.ended, self.process.alive = True, False
        for thread in list(self._threads):
            thread.throw()

    def _run(self, work, arguments):
        SCHEDULER.set(self)
        self._threads[thread := getcurrent()] = None
        try:
            work(*arguments)
        except OSError as error:
            if self._on_error is None:
                raise
            self._on_error(error)
        finally:
            del self._threads[thread]

    def _time_out(self, thread, turn, waiters):
        if thread.turn == turn:
            thread.turn += 1
            waiters.remove(thread)
            thread.switch(False)


class Lock:
    def __init__(self, scheduler, reentrant=False):
        self.depth = 0
        self._scheduler = scheduler
        self._reentrant = reentrant
        self._owner = None
        self._waiters = []

    def __enter__(self):
        scheduler, thread = self._scheduler, getcurrent()
        scheduler.locks_until_preemption -= 1
        if scheduler.locks_until_preemption <= 0:
            scheduler.preempt()
        while self.depth and not scheduler.ended:
            if self._owner is thread:
                assert self._reentrant, "a thread waits for a lock that it holds"
                break
            scheduler.wait(self._waiters)
        self._owner = thread
        self.depth += 1

    def __exit__(self, *_):
        self.depth -= 1
        if self._waiters and not self.depth:
            self._scheduler.wake(self._waiters, 1)


class Condition:
    def __init__(self, scheduler, lock):
        self._scheduler = scheduler
        self._lock = lock
        self._waiters = []

    def __enter__(self):
        self._lock.__enter__()

    def __exit__(self, *_):
        self._lock.__exit__()

    def wait(self, timeout_s=None):
        lock = self._lock
        depth, lock.depth = lock.depth, 1
        lock.__exit__()
        woken = self._scheduler.wait(self._waiters, timeout_s)
        lock.__enter__()
        lock.depth = depth
        return woken

    def wait_for(self, predicate, timeout_s=None):
        now = self._scheduler.now
        deadline = None if timeout_s is None else now() + timeout_s
        while not (result := predicate()) and (deadline is None or now() < deadline):
            self.wait(deadline and deadline - now())
        return result

    def notify(self):
        self._scheduler.wake(self._waiters, 1)

    def notify_all(self):
        self._scheduler.wake(self._waiters)


class Event:
    def __init__(self, scheduler):
        self._scheduler = scheduler
        self._set = False
        self._waiters = []

    def is_set(self):
        return self._set

    def set(self):
        self._set = True
        self._scheduler.wake(self._waiters)

    def clear(self):
        self._set = False

    def wait(self, timeout_s=None):
        return self._set or self._scheduler.wait(self._waiters, timeout_s)
