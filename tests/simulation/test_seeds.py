"""Seeded runs of the whole cluster. `python -m tests.simulation --seeds N` replays a failure."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.faults import FAULTS
from tests.simulation.program import Program
from tests.simulation.scenario import malleable_gangs, play, waiting_gangs
from tests.simulation.sickness import sicken
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import await_calm, judge

_BATCH = 10
_FATAL = ("ruin_piece", "lose_last_machine")  # They can destroy every copy of something.


@pytest.mark.parametrize("first", range(0, 200, _BATCH))
def test_the_promises_hold(first):
    outcomes = {seed: play(seed)[1] for seed in range(first, first + _BATCH)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_the_seeds_that_have_shown_faults_of_the_checks():
    assert malleable_gangs(7400656)[1] == []
    assert waiting_gangs(7301531, like=sicken)[1] == []


def test_an_order_waits_for_one_of_three_machines_if_another_was_drained_and_silent():
    story = Story(nodes=3, steps=999, nodes_min=1).reach(2)
    story.begin(faults.retire_node)
    story.wait(20)
    story.begin(faults.cut_from_all, 20, story.retired, "both")
    story.wait(10)
    dead, _ = (each for each in story.hosts if each is not story.retired)
    story.begin(faults.destroy_machine, 0, dead)
    story.begin(faults.kill_leader, 1)
    story.wait(20)
    story.owners[RUN].holds = 1
    story.begin(faults.cancel_run, 1)
    story.wait(60)
    assert story.faults == 1 and story.leader.core.leader.registrar.absent() == [dead.name]
    await_calm(story)
    assert story.record.phase is Phase.CANCELLED


@pytest.mark.parametrize("name", [name for name in FAULTS if name not in _FATAL])
def test_each_fault_alone_at_the_lag_limit_loses_nothing(name):
    story = Story(steps=16).reach(4)
    story.begin(FAULTS[name], 6)
    story.finish()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "name",
    [
        *("kill_node", "freeze_machine", "lose_power", "fail_disk", "slow_node", "drain_node"),
        *("cut_from_controllers", "cut_from_all", "cut_from_peer", "scramble_grants"),
        *("kill_leader", "pause_leader", "cut_leader", "lose_ledger_member"),
    ],
)
def test_a_run_finishes_although_a_fault_never_ends(name, seed):
    story = Story(steps=16, policy="auto", seed=seed).reach(4)
    story.begin(FAULTS[name], 1000)
    story.reach(15)
    assert story.record.totals.recoveries <= 6


@pytest.mark.parametrize("flaw", ["crashes", "raises", "stalls"])
def test_a_bad_program_fails_only_its_own_run(flaw):
    story = Story(policy="auto")
    story.submit("bad", Program(4, 6, lambda *_: 0.1, flaw=flaw))
    assert judge(story) == []
    assert story.audit.records["bad"].phase is Phase.FAILED
    assert story.audit.records[RUN].phase is Phase.FINISHED
    assert story.record.totals.recoveries == 0


def test_a_program_that_is_slow_to_load_is_not_taken_for_stalled():
    story = Story().reach(2)
    story.hosts[1].load_s = 100
    story.hosts[1].agent.pools[RUN].kill_server()
    story.wait(60)
    story.finish()
    assert story.record.totals.recoveries == 0


def test_a_seed_replays_under_any_hash_seed():
    script = (
        "from tests.simulation.scenario import play\n"
        "for seed in range(8): world, _ = play(seed); print(world.story, world.history)"
    )
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", script],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": salt},
        )
        for salt in ("1", "2")
    }
    assert len(outputs) == 1


@pytest.mark.parametrize("policy", ["auto", "lend"])
def test_a_lone_core_runs_long_analysis_tasks_while_its_simulation_is_stalled(policy):
    story = Story(nodes=0, policy=policy, partitions=2, costs_s=(0.1, 2), tasks=1, flaw="stalls")
    for machine in ("machine-0", "machine-1"):
        story.add_node(machine, 1)
    assert judge(story) == []
    assert story.record.published == story.programs[RUN].flawed_step - 1


def test_a_program_is_not_confirmed_while_only_one_machine_can_keep_it():
    story = Story(nodes=2)
    story.run_until(lambda: RUN in story.audit.records, every_s=0.0001)
    story.owners[RUN].pause()
    story.begin(faults.lose_power, 30, story.hosts[1])
    story.wait(10)
    story.owners[RUN].resume()
    story.wait(15)
    assert story.record.phase is Phase.UPLOADING
    story.finish()


def test_a_task_that_kills_its_worker_is_not_handed_from_one_idle_node_to_the_next():
    story = Story(nodes=6, partitions=2, policy="lend", costs_s=(6, 0.1), tasks=1, flaw="crashes")
    assert judge(story) == []
    assert story.record.phase is Phase.FAILED
