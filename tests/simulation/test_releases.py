"""Releases with the same messages work together, and no run mixes two ways to compute."""

import shutil
from pathlib import Path

import pytest

import lockstep
from lockstep.node.core import events
from lockstep.output import versions
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from lockstep.protocol.releases import engine_of, work_together
from lockstep.protocol.work import Loaded
from lockstep.release import release
from tests.simulation import controller, faults, workers
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import status_of
from tests.simulation.test_draining_after_losses import drain
from tests.simulation.test_gangs import GangStory


def test_a_node_of_another_release_gets_no_record_until_it_has_the_leaders(monkeypatch):
    story = Story(steps=80).reach(3)
    host, replies = story.host("node-3"), []
    with monkeypatch.context() as patch:
        patch.setattr(controller, "VERSION", "0.2.0")
        story.begin(faults.kill_node, 1.0, host)
        story.wait(2)
    known = host.agent.node.runs[RUN].record
    story.reach(20)

    def survey():
        replies.append((yield from story.request(client.Survey())))

    story.spawn(survey())
    story.run_until(lambda: replies)
    assert [each.state for each in replies[0].nodes] == ["up", "up", "up", "refused"]
    assert "runs Lockstep 0.2.0" in replies[0].nodes[3].reason
    assert host.agent.node.runs[RUN].record == known
    assert host.name not in story.record.plan.workers
    story.begin(faults.kill_node, 1.0, host)
    story.finish()
    assert host.agent.node.runs[RUN].record.published > known.published


def test_a_release_is_its_source_and_not_only_its_version(tmp_path):
    made = shutil.ignore_patterns("__pycache__", "*.so")
    copy = Path(shutil.copytree(Path(lockstep.__file__).parent, tmp_path / "copy", ignore=made))
    (copy / "._errors.py").write_bytes(b"what macOS leaves beside a file")
    (copy / "board/native.c").write_text("what Cython makes of native.pyx")
    assert release(copy) == release()
    for name in (
        "protocol/control.py",
        "board/native.pyx",
        "apps/lammps/image/native.c",
        "vault/rules.py",
    ):
        before = release(copy)
        (copy / name).write_text((copy / name).read_text() + "FIELD = 1\n")
        assert release(copy) != before
        assert work_together(release(copy), before) != name.startswith("protocol")
        assert (engine_of(release(copy)) == engine_of(before)) == name.startswith("vault")
        assert release(copy).startswith(f"{lockstep.__version__}+")


def test_a_node_of_another_release_hears_of_revocations(monkeypatch):
    story = Story(steps=999).reach(3)
    host = story.host("node-3")
    host.stop()
    story.spawn(story.request(client.Revoke("AA")))
    story.wait(2)
    monkeypatch.setattr(controller, "VERSION", "0.2.0")
    host.restart()
    story.wait(3)
    assert story.leader.core.leader.membership.refusal(host.name)
    assert host.agent.node._revoked == {"AA"}
    story.spawn(story.request(client.Revoke("BB")))
    story.wait(2)
    assert host.agent.node._revoked == {"AA", "BB"}


OLD, MENDED, OTHER_PHYSICS = "1.2.3+a.m.old", "1.2.4+b.m.old", "1.2.5+c.m.new"


@pytest.fixture(params=["tasks", "gang"])
def old(request, monkeypatch):
    monkeypatch.setattr(controller, "VERSION", OLD)
    sizes = {"nodes": 4, "steps": 9999}
    story = Story(**sizes) if request.param == "tasks" else GangStory(ranks=4, **sizes)
    story.owners[RUN].holds = 1
    return story.reach(3)


def test_a_run_takes_back_each_node_that_has_got_a_release_which_computes_alike(old, monkeypatch):
    monkeypatch.setattr(controller, "VERSION", MENDED)
    for host in old.hosts:
        drain(old, host)
        before = old.record.totals.recoveries
        old.begin(faults.kill_node, 1, host)
        old.wait(5)
        assert call(old, client.Drain(host.name, draining=False))
        old.reach(old.record.published + 6)
        assert host.name in old.record.plan.crew
        assert old.record.spec.is_gang or old.record.totals.recoveries == before == 0


@pytest.mark.parametrize("fault", ["restart", "drain", "leader"])
def test_a_run_goes_over_to_other_physics_once_most_cores_have_it(old, fault, monkeypatch):
    monkeypatch.setattr(controller, "VERSION", OTHER_PHYSICS)
    names = [each.name for each in old.hosts]
    for count, host in enumerate(old.hosts, 1):
        if fault == "drain":
            drain(old, host)
        old.begin(faults.kill_node, 1, host)
        if fault == "leader":
            old.begin(faults.kill_leader, 1)
        old.wait(5)
        assert call(old, client.Drain(host.name, draining=False))
        old.reach(old.record.published + 8)
        assert old.record.engine == ("new" if count > 2 else "old")
        assert old.record.plan.workers <= set(names[:count] if count > 2 else names[count:])
    assert [each.release for each in old.record.releases] == [OLD, OTHER_PHYSICS]


def test_a_run_waits_for_its_nodes_rather_than_go_over_to_the_first_new_one(old, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(controller, "VERSION", OTHER_PHYSICS)
        old.begin(faults.kill_node, 1, old.hosts[0])
        old.wait(10)
    for host in old.hosts[1:]:
        old.begin(faults.cut_from_all, 20, host)
    old.wait(25)
    old.reach(old.record.published + 5)
    assert [each.release for each in old.record.releases] == [OLD]


def test_a_run_goes_back_to_an_earlier_release_only_once_it_is_resumed(old, monkeypatch):
    monkeypatch.setattr(controller, "VERSION", "1.2.2+d.m.older")
    for count, host in enumerate(old.hosts[:-1], 1):
        old.begin(faults.kill_node, 1, host)
        old.begin(faults.kill_leader, 1)
        old.reach(old.record.published + 8)
        assert old.record.plan.workers.isdisjoint(each.name for each in old.hosts[:count])
    old.begin(faults.kill_node, 1, old.hosts[-1])
    old.wait(10)
    assert old.record.phase is Phase.RECOVERING and "cancel and resume" in status_of(old).reason
    assert call(old, client.Cancel(RUN)) and call(old, client.Resume(RUN))
    assert old.reach(old.record.published + 5).record.engine == "older"


def test_a_cluster_that_was_stopped_for_an_upgrade_goes_on_by_itself(old, monkeypatch):
    monkeypatch.setattr(controller, "VERSION", OTHER_PHYSICS)
    old.begin(faults.kill_controllers, 2)
    for host in old.hosts:
        old.begin(faults.kill_node, 2, host)
    assert old.reach(old.record.published + 8).record.engine == "new"
    first, second = versions.releases((), 0, old.record)
    assert (first.from_step, first.lockstep, second.lockstep) == (0, OLD, OTHER_PHYSICS)
    assert 3 < second.from_step <= old.record.published
    assert versions.releases([first], 2, old.record) == (first, second)
    assert [e.lockstep for e in versions.releases((), second.from_step, old.record)] == [
        OTHER_PHYSICS
    ]


def test_a_node_whose_installation_was_replaced_under_it_computes_nothing(monkeypatch):
    def on_loaded(pool):
        installed = "9.9.9+a.b.other" * (pool._agent.host.name == "node-3")
        if not pool._stopped:
            pool._agent.tell(events.ProgramLoaded(RUN, Loaded(release=installed)))
            pool._agent.wake()

    monkeypatch.setattr(workers.Pool, "_on_loaded", on_loaded)
    story = Story(steps=6).reach(5)
    assert not story.host("node-3").reported


@pytest.mark.parametrize("kind", ["tasks", "gang"])
@pytest.mark.parametrize("together", [True, False])
def test_a_run_waits_for_the_restart_after_an_installation(monkeypatch, kind, together):
    def on_loaded(pool):
        if not pool._stopped:
            pool._agent.tell(events.ProgramLoaded(RUN, Loaded(release=OTHER_PHYSICS)))
            pool._agent.wake()

    monkeypatch.setattr(controller, "VERSION", OLD)
    monkeypatch.setattr(workers.Pool, "_on_loaded", on_loaded)
    story = Story(nodes=4, steps=6) if kind == "tasks" else GangStory(ranks=4, nodes=4, steps=6)
    story.wait(60)
    assert story.record.phase.active and story.record.published < 0
    assert "restart its host" in status_of(story).reason
    generation = story.record.generation
    story.wait(60)
    assert story.record.generation == generation  # Or it would fail for recovering too often.
    monkeypatch.setattr(controller, "VERSION", OTHER_PHYSICS)
    for host in story.hosts:
        story.begin(faults.kill_node, 2, host)
        story.wait(0 if together else 5)
    assert story.reach(5).record.engine == "new"
