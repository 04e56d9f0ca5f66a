"""Simulated time, and processes that can be killed and paused, each with a clock of its own."""

import heapq
import itertools
import random


class Clock:
    _latest = None

    def __init__(self, seed):
        """It ends the threads of the last clock, which no garbage collector would free."""
        for scheduler in Clock._latest.schedulers if Clock._latest else ():
            scheduler.end()
        Clock._latest = self
        self.now = 0.0
        self.random = random.Random(seed)  # The only source of chance.
        self.schedulers = []
        self._agenda = []
        self._order = itertools.count()

    def at(self, when, process, action, arguments):
        heapq.heappush(self._agenda, (when, next(self._order), process, action, arguments))

    def run_for(self, seconds):
        assert self is Clock._latest, "only the latest world can go on"
        agenda, end = self._agenda, self.now + seconds
        while agenda and agenda[0][0] <= end:
            self.now, _, process, action, arguments = heapq.heappop(agenda)
            if process.pauses:
                process.backlog.append((action, arguments))
            elif process.alive:
                action(*arguments)
        self.now = end


class Process:
    def __init__(self, clock, machine):
        self.clock = clock
        self.machine = machine
        self.alive = True
        self.pauses = 0
        self.backlog = []
        self.offset_s = clock.random.uniform(1, 1e5)
        self.rate = clock.random.uniform(0.999, 1.001)

    @property
    def now(self):
        """What this process's monotonic clock shows."""
        return self.offset_s + self.clock.now * self.rate

    def after(self, delay_s, action, *arguments):
        self.clock.at(self.clock.now + delay_s, self, action, arguments)

    def spawn(self, script):
        """Runs a generator, which yields the seconds that it wants to sleep."""
        delay_s = next(script, None)
        if delay_s is not None:
            self.after(delay_s, self.spawn, script)

    def pause(self):
        self.pauses += 1

    def resume(self):
        self.pauses -= 1
        if not self.pauses:
            backlog, self.backlog = self.backlog, []
            for action, arguments in backlog:
                self.after(0, action, *arguments)


class Shell(Process):
    """A process around a core. Like the real ones, it may take several events before it settles."""

    _awake = False

    def wake(self):
        if self._awake:
            return
        if self.clock.random.random() < 0.8:
            self.settle()
        else:
            self._awake = True
            self.after(0.001, self._settle_late)

    def _settle_late(self):
        self._awake = False
        self.settle()

    def settle(self):
        raise NotImplementedError
