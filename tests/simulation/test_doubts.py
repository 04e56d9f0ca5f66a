"""Every spoilt step is named, whichever task and whichever process of a node spoilt it."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from lockstep.controller.core.membership.health import Health
from lockstep.controller.core.runs import doubts, edits
from lockstep.controller.core.runs.retrials import Retrials
from lockstep.node.core.gang import probes
from lockstep.node.core.stealing.sampling import Sampling
from lockstep.protocol import client
from lockstep.protocol.control import Disagreement, Fatal
from lockstep.protocol.doubts import Doubt
from lockstep.protocol.graph import START, Side
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from tests.simulation import faults, sickness
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.test_gangs import GangStory
from tests.simulation.test_sick_nodes import FOR_EVER_S
from tests.simulation.test_wrong_numbers import first_wrong_step, started
from tests.simulation.world import World

SPEC = RunSpec(name="run", bundle=b"", partitions=1, steps=1000)
RECORD = RunRecord(id="run", user="ann", submitted_at=0, spec=SPEC, phase=Phase.RUNNING)


def test_all_names_of_the_first_step_are_compared_but_not_all_that_hold_a_later_step_s_number():
    sampling, taken = Sampling("processor"), []
    sample = sampling.begin(Side.SIMULATION, START, RECORD, 0.0)
    for step in range(3):
        for name in (f"stage {number} of step {step}" for number in range(2000)):
            if sampling.wants(sample, name, step):
                sample.take(name, step)
                taken.append(step)
    assert taken.count(0) == 2000 < len(taken) < 2100


def test_a_sample_does_not_vouch_for_a_rare_task_that_it_has_not_met():
    sampling, side = Sampling("processor"), Side.SIMULATION
    for step, name in (16, "rare"), (128, "usual"):
        record = structs.replace(RECORD, published=step - 1, compared=step)
        sampling.agreed(side, name, sampling.begin(side, step, record, step))
    for name, first in ("rare", 16), ("usual", 128), ("never compared", 0):
        before = sampling.signature_for(side, name).agreed_before
        found = Disagreement("run", 0, ("node",), name, 0, True, True, before)
        assert doubts.noted(found, record).doubts[0].first == first


def test_nor_does_the_record_which_is_all_that_a_later_process_knows():
    sampling, side = Sampling("processor"), Side.SIMULATION
    for step in range(200):
        record = structs.replace(RECORD, published=step - 1)
        sampling.follow(record, record, works=True)
        sample = sampling.begin(side, step, record, step)
        sample.cost_s = 0.1
        names = ["usual", "rare"] if step in (0, 15) else ["usual"]
        flow = SimpleNamespace(step=step, side=side)
        part = SimpleNamespace(flow=flow, partition=0, counts=names, await_next=lambda name: None)
        sampling.choose(sample, part, [0])
        for name in (each for each in names if sampling.wants(sample, each, step)):
            sampling.take(sample, side, name, step)
    assert sample.number > 2 and sampling.compared == 15


def test_an_emptied_disk_does_not_hide_the_steps_that_a_node_spoilt_before_it():
    story = started(steps=1000).reach(4)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    story.reach(10).begin(faults.empty_disk, 1, story.hosts[1])
    assert not story.record.doubts
    story.run_until(lambda: story.record.doubts)
    assert story.record.doubts[0].first <= first_wrong_step(story)


@pytest.mark.parametrize("ranks_max", [0, 99], ids=["fixed", "elastic"])
def test_ranks_are_probed_before_they_leave_a_node(monkeypatch, ranks_max):
    monkeypatch.setattr(probes, "_SHARE", 1e-9)  # So that no probe comes by the clock.
    story = GangStory(ranks_max=ranks_max, state_bytes=1000).reach(4)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    story.spawn(story.request(client.Drain("node-1")))
    story.reach(20)
    [doubt] = story.record.steps_in_doubt
    assert doubt.nodes == ("node-1",) and doubt.first <= first_wrong_step(story)


def test_a_program_that_fails_everywhere_does_not_excuse_a_node_s_wrong_numbers():
    health = Health()
    nodes = {name: SimpleNamespace(member=SimpleNamespace(machine=name)) for name in "abc"}
    membership = SimpleNamespace(
        health=health,
        nodes=nodes,
        up=nodes,
        workers=lambda: nodes,
        barred=lambda run: {},
        charge=lambda name, symptom, run: health.charge(name, symptom, 3, run),
    )
    retrials = Retrials(membership)
    assert not retrials.judge("a", Fatal("run", 0, 5, "it died", retry="task"), RECORD)
    doubts.bar(Disagreement("run", 0, ("a",), "task", 0, True, True), RECORD, membership)
    assert retrials.judge("b", Fatal("run", 1, 5, "it died", retry="task"), RECORD)
    assert [case.node for case in health.on_probation("run")] == ["a"]


def test_a_run_from_a_checkpoint_has_the_doubts_about_the_steps_up_to_it():
    early, late = (Doubt(("a",), "task", True, first, None) for first in (20, 50))
    submit = client.Submit("run", SPEC, client.Origin(40, b"", b""), doubts=(early, late))
    assert edits.new_record(submit, "ann", 0).steps_in_doubt == [structs.replace(early, last=40)]


@pytest.mark.parametrize(("task_s", "steps"), [(0.6, 12), (14, 12)])
def test_a_node_that_goes_wrong_late_is_found_in_the_last_step(task_s, steps):
    world = World(1, [2] * 3, controllers=1)
    world.submit(RUN, Program(3, steps, lambda side, *_: (task_s, 0.3)[side], tasks=1), nodes_min=3)
    world.run_until(lambda: world.audit.published[RUN] >= steps - 8, limit_s=900, every_s=0.2)
    sick = world.hosts[1]
    sick.ailment = lambda code: "errs" if code.cost_s == task_s else ""
    world.erring.add(sick.name)
    world.run_until(lambda: world.audit.records[RUN].phase.stopped, limit_s=900, every_s=1)
    assert [each.nodes for each in world.audit.records[RUN].doubts] == [(sick.name,)]
