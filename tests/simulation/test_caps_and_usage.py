"""A user's cap and core-seconds, through changes of the leader and deaths of nodes."""

import msgspec
import pytest

from lockstep.protocol import client
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.world import World


def ask(world, request):
    replies = []

    def script():
        replies.append((yield from world.request(request)))

    world.spawn(script())
    world.run_until(lambda: replies)
    return replies[0]


def core_s(world, user):
    return sum(ask(world, client.Survey(days=(0, 10**6))).core_s[user].values())


def cores_of(world, run):
    return sum(world.host(name).cores for name in world.audit.records[run].plan.owners)


def replace_the_leader(world):
    old = world.leader
    world.spawn(faults.kill_leader(world, 1))
    world.run_until(lambda: world.leader not in (None, old))


def test_a_cap_holds_and_the_others_get_the_rest():
    world = World(0, [2, 2, 4, 2, 2])
    for run in "ab":
        world.submit(run, Program(20, 10_000, lambda *_: 0.3))
    world.run_until(lambda: min(world.audit.published[run] for run in "ab") > 2)
    user = world.audit.records["a"].user
    assert user != world.audit.records["b"].user
    assert "at least 2 cores" in ask(world, client.Cap(user, 1)).reason
    assert ask(world, client.Cap(user, 3)).caps == {user: 3}
    world.run_until(lambda: cores_of(world, "a") == 2 and cores_of(world, "b") >= 10)
    assert f"held to {user}'s cap of 3 cores" in ask(world, client.Inspect("a")).reason

    world.clock.run_for(5)
    before, held = core_s(world, user), ask(world, client.Inspect("a")).record.totals.core_s
    world.clock.run_for(35)
    held = ask(world, client.Inspect("a")).record.totals.core_s - held
    assert 30 < core_s(world, user) - before == pytest.approx(held, rel=0.05) and held < 2 * 36
    replace_the_leader(world)
    assert core_s(world, user) > before
    [node] = world.audit.records["a"].plan.owners
    world.spawn(faults.kill_node(world, 60, world.host(node)))
    published, returns_at = world.audit.published["a"], world.clock.now + 60
    handover = set()  # The steps in which it moves back, and so has both nodes.
    while world.audit.published["a"] <= published + 5 or cores_of(world, "a") != 2:
        assert world.clock.now < returns_at + 60
        world.clock.run_for(0.1)
        plan = world.audit.records["a"].plan
        assert sum(world.host(name).cores for name in plan.crew) <= 2
        if cores_of(world, "a") != 2:
            handover.add(world.audit.published["a"])
            assert world.clock.now > returns_at and plan.crew == (node,) and len(plan.owners) == 2
    assert len(handover) <= 6
    world.run_until(lambda: world.audit.records["a"].plan.owners == {node})

    ask(world, client.Cap(user, 0))
    world.run_until(lambda: cores_of(world, "a") > 3)


@pytest.mark.parametrize("backup", ["none", "an older cap", "a cap of 0.10.0"])
@pytest.mark.parametrize("cores", [4, 0])
def test_the_last_cap_outlasts_the_ledger(cores, backup):
    world = World(0, [2, 2, 2])
    if backup == "a cap of 0.10.0":
        stored = {"format": 1, "revision": ("x", 1), "by_user": {"ada": 2.0}}
        world.ledger.keys["users/caps"] = msgspec.msgpack.encode(stored)
    else:
        ask(world, client.Cap("ada", 2))
    assert ask(world, client.Survey()).caps == {"ada": 2}
    keys = dict(world.ledger.keys) if backup != "none" else {}
    ask(world, client.Cap("ada", cores))
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.restore_ledger(world, 0.5, keys))
    world.clock.run_for(15)
    assert ask(world, client.Survey()).caps == ({"ada": cores} if cores else {})


def test_no_core_counts_twice_through_recoveries_and_changes_of_the_leader():
    world = World(0, [2, 2, 4, 2])
    began = world.clock.now
    for run in "ab":
        world.submit(run, Program(10, 10_000, lambda *_: 1.0))
    for host in world.hosts[:2]:
        world.clock.run_for(35)
        replace_the_leader(world)
        world.spawn(faults.kill_node(world, 3, host))
    world.clock.run_for(35)
    records = [ask(world, client.Inspect(run)).record for run in "ab"]
    assert all(each.totals.recoveries for each in records)
    used = [core_s(world, each.user) for each in records]
    assert 0.7 < sum(used) / (10 * (world.clock.now - began)) <= 1
    for its, record in zip(used, records, strict=True):  # The totals begin once it has loaded.
        assert its <= record.totals.core_s + 10 * (
            record.totals.admitted_at - record.submitted_at + 2
        )
