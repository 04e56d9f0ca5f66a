"""A command that is slow, or has lost an answer, undoes no order that was confirmed meanwhile."""

import contextlib

import pytest

import lockstep
from lockstep.client import resuming
from lockstep.client.leader import Leader
from lockstep.net.vault_client import VaultClient
from lockstep.protocol import client as ask
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase
from tests.client.programs import model
from tests.client.test_fetching_truly import at_gate, cluster, shared, state
from tests.waiting import eventually

__all__ = ["cluster", "shared", "state"]

TURNS = Policy.parse("turns")


def meanwhile(monkeypatch, kind, other, is_repeated=False):
    """Runs the `other` command just before the next request of this kind, or before its repeat."""
    race = Leader._race

    def racing(self, request):
        if isinstance(request, kind):
            monkeypatch.setattr(Leader, "_race", race)
            if is_repeated:
                race(self, request)[0].close()
            other()
        return race(self, request)

    monkeypatch.setattr(Leader, "_race", racing)


def test_a_new_policy_leaves_the_program_that_came_meanwhile(cluster, tmp_path, monkeypatch):
    run = at_gate(cluster, tmp_path, 5)
    meanwhile(monkeypatch, ask.Cancel, lambda: run.resume(model(tmp_path, 2, 7, gated=3)))
    spec = run.resume(policy="turns").record.spec
    assert (spec.steps, spec.policy) == (7, TURNS)


def test_a_new_program_leaves_the_policy_that_came_meanwhile(cluster, tmp_path, monkeypatch):
    run, pack = at_gate(cluster, tmp_path, 5), resuming.pack
    monkeypatch.setattr(resuming, "pack", lambda *each: run.resume(policy="turns") and pack(*each))
    spec = run.resume(model(tmp_path, 2, 7, gated=3)).record.spec
    assert (spec.steps, spec.policy) == (7, TURNS)


@pytest.mark.parametrize("before", [ask.Cancel, ask.Resume])
def test_a_program_replaces_only_the_one_that_it_was_checked_with(
    cluster, tmp_path, monkeypatch, before
):
    run = at_gate(cluster, tmp_path, 5)
    meanwhile(monkeypatch, before, lambda: run.resume(model(tmp_path, 2, 7, gated=3)))
    with pytest.raises(lockstep.LockstepError, match="another program or policy meanwhile"):
        run.resume(model(tmp_path, 3, 9, gated=3))
    assert (record := run.status().record).spec.steps == 7 and not record.phase.stopped


@pytest.mark.parametrize("choices", [{}, {"policy": "turns"}], ids=["plain", "with a policy"])
def test_a_repeated_resume_undoes_no_cancel(cluster, tmp_path, monkeypatch, choices):
    run = at_gate(cluster, tmp_path, 5)
    if not choices:
        run.cancel()
    meanwhile(monkeypatch, ask.Resume, run.cancel, is_repeated=True)
    with pytest.raises(lockstep.LockstepError, match="took effect, but"):
        run.resume(**choices)
    assert run.status().record.phase is Phase.CANCELLED


def test_a_repeat_alone_is_harmless(cluster, tmp_path, monkeypatch):
    run = at_gate(cluster, tmp_path, 5)
    meanwhile(monkeypatch, ask.Resume, run.status, is_repeated=True)
    record = run.resume(model(tmp_path, 2, 7, gated=3), policy="turns").record
    assert (record.spec.steps, record.spec.policy, record.phase.stopped) == (7, TURNS, False)


def test_a_repeated_drain_undoes_no_later_undo(cluster, monkeypatch):
    eventually(lambda: [each.state for each in cluster.status().nodes] == ["up", "up"])
    leader, drain, undo = cluster._leader, ask.Drain("node-000"), ask.Drain("node-000", False)
    meanwhile(monkeypatch, ask.Drain, lambda: leader.call(undo), is_repeated=True)
    with contextlib.suppress(lockstep.LockstepError):
        leader.call(drain)
    nodes = leader.survey().nodes
    leader.call(undo)
    assert [each.state for each in nodes] == ["up", "up"]


def test_a_run_goes_on_while_its_new_program_is_uploaded(cluster, tmp_path, monkeypatch):
    run, upload, phases = at_gate(cluster, tmp_path, 5), VaultClient.upload_bundle, []

    def uploading(*arguments):
        phases.append(run.status().record.phase)  # As a client's death would leave it.
        upload(*arguments)

    monkeypatch.setattr(VaultClient, "upload_bundle", uploading)
    assert run.resume(model(tmp_path, 2, 7, gated=3)).record.spec.steps == 7
    assert phases == [Phase.RUNNING] * 2


@pytest.mark.parametrize(
    ("stop", "before"),
    [(None, None), ("cancel", ask.Cancel), ("cancel", ask.Resume), ("pause", ask.Cancel)],
)
def test_an_interrupted_resume_takes_back_only_its_own_cancel(
    cluster, tmp_path, monkeypatch, stop, before
):
    run = at_gate(cluster, tmp_path, 5)
    orders = {"cancel": run.cancel, "pause": lambda: run.pause(wait=False), None: lambda: None}

    def interrupt():
        if before is ask.Resume:
            orders[stop]()
        raise KeyboardInterrupt

    def at_cancel():
        if before is ask.Cancel:
            orders[stop]()
        meanwhile(monkeypatch, ask.Resume, interrupt)

    meanwhile(monkeypatch, ask.Cancel, at_cancel)
    with pytest.raises(KeyboardInterrupt):
        run.resume(model(tmp_path, 2, 7, gated=3))
    record = run.status().record
    assert (record.phase.stopped, record.spec.steps) == (bool(stop), 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a change takes two orders")
def test_no_death_of_a_resume_leaves_its_run_cancelled(cluster, tmp_path, monkeypatch):
    run, phases = at_gate(cluster, tmp_path, 5), []
    meanwhile(monkeypatch, ask.Resume, lambda: phases.append(run.status().record.phase))
    run.resume(model(tmp_path, 2, 7, gated=3))
    assert phases == [Phase.RUNNING]
