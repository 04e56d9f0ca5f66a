"""Faults at the system's limits that are known, and not mended. The README lists them."""

from unittest import mock

import lockstep
from lockstep.apps.kernels import store
from lockstep.controller.core.runs.coordinator import Coordinator
from lockstep.node.core.gang.fences import Fences
from lockstep.protocol import client
from lockstep.protocol.peer import Fence
from lockstep.protocol.record import Phase
from lockstep.protocol.work import Unfold
from lockstep.protocol.written import WrittenSteps
from tests.simulation import faults, workers
from tests.simulation.ordering import call
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_gangs import GangStory
from tests.simulation.test_open_faults import open_fault
from tests.simulation.world import World


def visits_in_a_calm_second(world):
    world.clock.run_for(10)
    with mock.patch.object(
        Coordinator, "settle", autospec=True, side_effect=Coordinator.settle
    ) as spy:
        world.clock.run_for(1)
    return spy.call_count


@open_fault(reason="each is settled ten times a second")
def test_queued_runs_cost_a_calm_leader_nothing():
    world = World(0, [2] * 3)
    for run in "abc":
        world.submit(run, Program(3, 1, lambda *_: 0.1), nodes_min=9)
    assert visits_in_a_calm_second(world) == 0


@open_fault(reason="each is tended every second, and all of a node's are repaired at once")
def test_finished_runs_cost_a_calm_leader_nothing():
    story = Story(3, steps=1)
    story.run_until(lambda: story.audit.published[RUN] == 0)
    assert visits_in_a_calm_second(story) == 0


@open_fault(reason="two periods never form one stretch")
def test_files_with_two_periods_make_no_other_step_write():
    written = WrittenSteps()
    for step in range(2000):
        written = written.after(step, not (step % 10 and step % 25), step + 4)
    assert 1999 not in written


@open_fault(reason="each member's notice floods the gang's tree")
def test_a_meeting_of_two_nodes_costs_the_others_no_message():
    names, sent = [f"node-{index}" for index in range(40)], []
    fences = {name: Fences(name, lambda to, notice: sent.append((to, notice))) for name in names}
    fences["node-1"].spread(names, mock.Mock(Fence, key="meets 1 1"))
    for to, notice in sent:
        fences[to].spread(names, notice)
    assert len(sent) < 10


@open_fault(reason="the waits of saved steps stay in the open account")
def test_a_gang_s_repeated_time_is_that_of_the_steps_that_it_repeats():
    story = GangStory(state_bytes=1000, waits=0.6).reach(20)
    story.begin(faults.kill_node, 1, story.hosts[1])
    totals = story.reach(25).record.totals
    assert totals.repeated_core_s < totals.core_s * 4 / 25


@open_fault(reason="its launch passes for a usual step")
def test_a_gang_s_ordinary_first_step_is_no_long_task():
    story = GangStory(costs_s=(9, 0.1), state_bytes=1000)
    story.wait(8)
    assert "long task" not in story.reason


@open_fault(reason="an unfolding is not tried on another machine")
def test_a_hang_in_a_graph_s_function_on_one_machine_holds_no_run_up(monkeypatch):
    story = Story(policy="auto", steps=5)

    def begin(self, worker, effect, message, real=workers.Pool._begin):
        real(self, worker, effect, message)
        if isinstance(message, Unfold) and self._agent.host is story.hosts[1]:
            worker.task = None

    monkeypatch.setattr(workers.Pool, "_begin", begin)
    story.wait(120)
    assert story.record.phase is Phase.FINISHED


@open_fault(reason="a stop brings only the runs that exist to rest")
def test_a_run_that_is_submitted_during_a_stop_saves_no_step():
    world = World(0, [2] * 3)
    world.clock.run_for(5)
    call(world, client.Suspend())
    world.submit(RUN, Program(3, 10_000, lambda *_: 0.1))
    world.clock.run_for(20)
    assert world.audit.records[RUN].at_rest


@open_fault(reason="nodes without a compiler then fail the run in a rolling upgrade")
def test_compiled_code_of_the_same_source_outlasts_a_release(monkeypatch):
    before = store.name_of("adapter", "its source", ".so")
    monkeypatch.setattr(lockstep, "__version__", "99.0.0")
    assert store.name_of("adapter", "its source", ".so") == before
