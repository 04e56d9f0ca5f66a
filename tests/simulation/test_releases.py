"""A node that runs other code than the leader is listed with the reason, and takes no part."""

import shutil
from pathlib import Path

import lockstep
from lockstep.protocol import client
from lockstep.release import release
from tests.simulation import controller, faults
from tests.simulation.stories import RUN, Story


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
    for name in ("protocol/control.py", "board/native.pyx", "apps/lammps/image/native.c"):
        before = release(copy)
        (copy / name).write_text((copy / name).read_text() + "FIELD = 1\n")
        assert release(copy) != before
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
