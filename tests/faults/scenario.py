"""Faults that overlap, at a chosen moment of a chosen load."""

import contextlib
import time
from dataclasses import dataclass, replace

from tests.faults import loads
from tests.faults.catalogue import FAULTS, MOMENTS
from tests.faults.lab import Lab, Shape
from tests.faults.observers import now
from tests.faults.trial import Trial
from tests.promises import history as h

LASTS_S = 5.0
"""Longer than every timeout that finds a fault."""


@dataclass(frozen=True)
class Scenario:
    faults: tuple[str, ...]
    moment: str = "any_time"
    load: str = "uneven"
    ledger: str = "etcd"
    lasts_s: float = LASTS_S
    shared_hosts: bool = False
    seed: int = 0

    def __str__(self):
        hosts = ",shared" * self.shared_hosts
        where = f"{self.load},{self.ledger}{hosts},{self.lasts_s:g}s,{self.seed}"
        return f"{'+'.join(self.faults) or 'none'}@{self.moment},{where}"

    @classmethod
    def parse(cls, text):
        faults, _, rest = text.partition("@")
        moment, load, ledger, *shared, lasts, seed = rest.split(",")
        names = tuple(name for name in faults.split("+") if name != "none")
        return cls(names, moment, load, ledger, float(lasts[:-1]), bool(shared), int(seed))

    def needs(self, what):
        return any(what in FAULTS[name].needs for name in self.faults)

    @property
    def needs_sandbox(self):
        return self.needs("network") or self.needs("small disks")

    @property
    def shape(self):
        size = {} if self.load in loads.SLEEPING else {"nodes": 3, "cores": 1}
        small = self.needs("small disks")
        return Shape(self.ledger, shared_hosts=self.shared_hosts, small_disks=small, **size)


def play(scenario, folder, confined=False):
    """Raises `AssertionError` unless every promise held. Returns the run's last record."""
    lab = Lab(folder, replace(scenario.shape, confined=confined))
    with Trial(lab, scenario.load, scenario.seed) as trial:
        back_up(scenario, trial)
        trial.advance()
        inflict(scenario, trial)
        return trial.finish()


def back_up(scenario, trial):
    for name in (trial.sacrifice, *trial.lab.members) if scenario.needs("backups") else ():
        trial.lab.back_up(name)


def inflict(scenario, trial):
    """Returns once the faults are mended, and the run is back on every node."""
    with contextlib.ExitStack() as trial.until_the_end:
        _overlap(scenario, trial)
    trial.settle()


def _overlap(scenario, trial):
    stacks = [contextlib.ExitStack() for _ in scenario.faults]
    for number, name in enumerate(scenario.faults):
        trial.note(h.Disturbed(now()))
        with MOMENTS["any_time" if number else scenario.moment](trial):
            trial.say(f"{name}, at saved {trial.record.saved}, published {trial.record.published}")
            stacks[number].enter_context(FAULTS[name].inject(trial))
    time.sleep(scenario.lasts_s)
    alone = len(scenario.faults) == 1 and not FAULTS[scenario.faults[0]].stops_run
    if alone and scenario.lasts_s >= LASTS_S:
        trial.advance()
    trial.random.shuffle(stacks)
    for stack in stacks:
        stack.close()
        time.sleep(trial.random.uniform(0, 0.5))
