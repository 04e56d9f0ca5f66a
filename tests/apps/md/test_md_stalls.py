"""A domain whose cores are often taken away gets no atoms, and no byte changes."""

import os
import random
import signal
import time

import numpy as np
import pytest

from lockstep.apps.md.timestep import tree
from lockstep.apps.md.timestep.crew import ABSENT, Crew
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.stalls import Stalls
from lockstep.apps.md.timestep.tuning import Times
from tests.apps.md.harness import run
from tests.apps.md.test_md_tiles import keys_for
from tests.apps.md.test_md_timestep import MELT, STAGES, bytes_of


def benched_after(steps, working=0.3, price_s=1.0):
    """Each step has the share of its time that each domain loses."""
    stalls, found = Stalls(len(steps[0])), []
    for shares in steps:
        left = [at for at in range(len(shares)) if at not in stalls.benched]
        work_s = 6 * working * len(shares) / len(left)
        wall_s = (6 * (1 - working) + work_s) / (1 - max(shares[at] for at in left))
        crews = [
            Times(wall_s, wall_s - work_s * (at in left), absent_s=wall_s * share)
            for at, share in enumerate(shares)
        ]
        stalls.note(crews, [1] * len(crews))
        stalls.choose([1] * len(crews), price_s)
        found.append(sorted(stalls.benched))
    return found


def test_the_worst_of_many_are_benched_at_once_and_stay():
    shares = [0.02] * 64
    shares[5], shares[40], shares[63] = 0.4, 0.25, 0.15
    assert benched_after([shares] * 5) == [[5, 40, 63]] * 5


def test_one_of_a_few_is_benched_only_while_that_gains():
    calm, bad = [0.0] * 4, [0, 0.5, 0, 0]
    assert benched_after([bad, bad, calm, calm], 0.7) == [[1], [1], [1], []]  # Stalls fade.
    assert benched_after([[0, 0.1, 0, 0]] * 3, 0.7) == [[]] * 3
    assert benched_after([[0.5] * 4] * 3) == [[]] * 3
    assert benched_after([[0, 0.8, 0]] * 3) == [[]] * 3


def test_noise_benches_nobody():
    steps = np.random.default_rng(1).uniform(0, 0.05, (200, 64)).tolist()
    assert not any(benched_after(steps))


@pytest.mark.parametrize("domains", [4, 11, 64, 101, 999])
def test_no_value_passes_through_a_benched_domain(domains):
    benched = random.Random(domains).sample(range(domains), domains // 4)
    plans = [tree.stages_around(benched, here, domains) for here in range(domains)]
    sent, heard = (
        sorted(
            (here, other)[:: 1 if side else -1]
            for here, plan in enumerate(plans)
            for stage in plan
            for other in stage[side]
            if other != here
        )
        for side in (1, 0)
    )
    assert sent == heard
    assert all(sum(here in pair for pair in sent) == 2 for here in benched)
    most = max(sum(len(each.sources) + len(each.targets) for each in plan) for plan in plans)
    assert most <= tree.transfers_max(domains)


def test_a_worker_times_its_absence_from_a_meeting(tmp_path):
    crews = [Crew(tmp_path, seat, 2) for seat in range(2)]
    Crew(tmp_path / "alone", 0, 1).meet()  # So it is compiled.
    if not (child := os.fork()):
        crews[1].meet()
        os._exit(int(crews[1].standing[ABSENT] < 50e6))
    while not crews[0].arrivals[1, 0]:
        time.sleep(0.001)
    os.kill(child, signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)
    time.sleep(0.05)
    os.kill(child, signal.SIGCONT)
    crews[0].meet()
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("kind", ["stages", "eam", "sw", "npt"])
def test_benching_changes_no_byte(tmp_path, monkeypatch, kind):
    def times(self):
        """Each domain stalls in turn, the first too."""
        found, number = measure(self), self.domain.number
        stalls = number == self.roll._step // 2 % 4
        if not len(self.domain.all_atoms()):
            (tmp_path / f"benched {number}").touch()
        if self._post._benched:
            (tmp_path / "detour").touch()
        return found._replace(all_s=100.0, for_crew_s=90.0, for_post_s=0, absent_s=60.0 * stalls)

    first, *later = (each | {"steps": 1} for each in STAGES)
    keys = MELT | first | {"stages": later} if kind == "stages" else keys_for(kind) | {"steps": 5}
    measure, alone = Placement._times, bytes_of(run(tmp_path, (1, 1), **keys))
    monkeypatch.setattr(Placement, "_times", times)
    assert bytes_of(run(tmp_path, (7, 2), **keys)) == alone
    assert {"benched 0", "benched 1"} <= {each.name for each in tmp_path.iterdir()}
    if kind != "stages":  # With sums, a detour would add a hop to every timestep.
        assert (tmp_path / "detour").exists() == (kind != "npt")
