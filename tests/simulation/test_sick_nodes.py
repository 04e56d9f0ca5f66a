"""A sick node costs no more than a dead one, and no run is left without the nodes that it needs."""

import pytest

from lockstep.node.core.scheduling.ready_queue import Rerun
from lockstep.protocol import client
from lockstep.protocol.control import Broken
from lockstep.protocol.record import Phase
from tests.promises.checkers import resumptions
from tests.simulation import faults, sickness
from tests.simulation.program import Program
from tests.simulation.stories import Story
from tests.simulation.workers import Pool

FOR_EVER_S = 1e6


def running(nodes=6, **options):
    """Its steps take about 3 s."""
    options = {
        "partitions": 4 * nodes,
        "steps": 10_000,
        "tasks": 12,
        "deterministic": True,
    } | options
    return Story(nodes, options.pop("costs_s", (1.0, 0.5)), "auto", **options).reach(2)


def membership(story):
    return story.leader.core.leader.membership


def steps_in(story, seconds):
    before = story.record.published
    story.wait(seconds)
    return story.record.published - before


def survey(story):
    found = []

    def ask():
        found.append((yield from story.request(client.Survey())))

    story.spawn(ask())
    story.run_until(lambda: found)
    return {node.member.name: node.aside for node in found[0].nodes if node.aside}


@pytest.fixture(scope="module")
def steps_without_a_node():
    story = running()
    story.begin(faults.lose_power, FOR_EVER_S, story.hosts[2])
    story.wait(20)
    return steps_in(story, 60)


@pytest.mark.parametrize(
    ("ailment", "why"),
    [
        (sickness.kill_workers, "set aside for run run, since"),
        (sickness.hang_tasks, "for run run, since tasks hang there"),
        (sickness.crawl_disk, "since its disk is far slower"),
        (sickness.flap, "since it was out of reach"),
    ],
)
def test_a_sick_node_costs_no_more_than_a_dead_one(ailment, why, steps_without_a_node):
    story = running()
    story.begin(ailment, FOR_EVER_S, story.hosts[2])
    story.wait(20)
    [(name, [line])] = survey(story).items()
    assert name == "node-2" and why in line and "is tried again in" in line
    assert steps_in(story, 60) >= steps_without_a_node - 1
    assert story.record.totals.recoveries <= 1


@pytest.mark.parametrize("seed", [*range(12), 8307])
def test_the_promises_hold_beside_a_sick_node(seed):
    assert sickness.sicken(seed)[1] == []


def test_a_probation_grows_with_each_relapse_and_the_node_works_within_it():
    story, terms_s = running(4, tasks=2), []
    host = story.hosts[3]
    for _ in range(3):
        story.begin(faults.cut_from_all, 5, host, "both")
        story.run_until(lambda: host.name in membership(story).aside)
        began = story.clock.now
        story.run_until(lambda: host.name not in membership(story).aside)
        terms_s.append(story.clock.now - began)
        story.run_until(lambda: host.name in story.record.plan.owners)
    assert terms_s == pytest.approx([8, 16, 32], abs=1)
    waits_s = [waited_s for *_, waited_s in resumptions(story.history)]
    assert len(waits_s) >= 6 and max(waits_s) < 10


def test_a_probation_outlives_its_leader():
    story = running(4, tasks=2)
    story.begin(sickness.crawl_disk, FOR_EVER_S, story.hosts[3])
    story.run_until(lambda: "node-3" not in story.record.plan.holders)
    story.begin(faults.kill_leader, 1)
    story.wait(20)
    assert "node-3" not in story.record.plan.holders and [*survey(story)] == ["node-3"]
    assert story.record.totals.recoveries == 1


@pytest.mark.parametrize(("nodes", "slow"), [(2, 1), (4, 4)])
def test_slow_disks_stay_if_there_are_no_others(nodes, slow):
    story = running(nodes, tasks=1, partitions=nodes, steps=10)
    for host in story.hosts[:slow]:
        story.begin(sickness.crawl_disk, FOR_EVER_S, host, 0.7)
    story.reach(9)
    assert not survey(story) and not story.record.totals.recoveries


def test_nodes_that_were_all_cut_off_are_not_blamed():
    story = running(6, tasks=1)
    for host in story.hosts:
        story.begin(faults.cut_from_controllers, 6, host, "both")
    story.wait(9)
    assert not survey(story)


@pytest.mark.parametrize("nodes", [2, 5])
def test_a_run_outlives_a_machine_that_kills_its_workers(nodes):
    story = running(nodes, tasks=1, steps=10)
    story.begin(sickness.kill_workers, FOR_EVER_S, story.hosts[0])
    story.finish()


def test_a_program_that_loses_workers_everywhere_keeps_its_nodes():
    story = running(4, tasks=2)
    for host in story.hosts:
        story.begin(sickness.kill_workers, FOR_EVER_S, host, 0.08)
    assert steps_in(story, 100) > 20 and not survey(story)


def test_a_task_that_kills_its_workers_on_two_machines_fails_only_its_own_run():
    story = running(4, tasks=1)
    story.submit("bad", Program(8, 10, lambda *_: 0.1, flaw="crashes"), nodes_min=4)
    records = story.audit.records
    story.run_until(lambda: "bad" in records and records["bad"].phase is Phase.FAILED)
    assert "segmentation fault, 4 times\nIt also failed on machine" in records["bad"].error
    assert not survey(story) and not story.record.totals.recoveries


def test_a_task_kills_four_workers_for_each_owner_wherever_it_runs(monkeypatch):
    story, hosts, kill = running(4, tasks=1, steps=3), [], Pool.kill
    story.finish()

    def counting(pool, worker, *cause):
        hosts.extend(pool._agent.host.name for each in cause if "segmentation" in str(each))
        kill(pool, worker, *cause)

    monkeypatch.setattr(Pool, "kill", counting)
    story.submit("bad", Program(8, 10, lambda *_: 0.1, tasks=1, flaw="crashes"), nodes_min=4)
    records = story.audit.records
    story.run_until(lambda: "bad" in records and records["bad"].phase is Phase.FAILED)
    assert len(hosts) == 8 and hosts[0] != hosts[1], hosts


@pytest.mark.parametrize("tasks", [1, 12], ids=["from the agent", "from the board"])
@pytest.mark.parametrize("partitions", [1, 6])
def test_a_hung_task_ends_elsewhere_and_its_core_comes_back(tasks, partitions):
    story = running(3, tasks=tasks, steps=12, partitions=partitions)
    host, fates = story.holders()[0], ["hangs"]
    host.ailment = lambda code: fates.pop() if fates and code.cost_s > 0.01 else ""
    story.run_until(lambda: host.interrupted, limit_s=30)
    story.finish()
    assert not story.record.totals.recoveries


def test_a_hung_task_is_raced_although_other_tasks_wait_for_their_program_s_turn():
    story = Story(2, policy="turns", partitions=8, steps=8, tasks=1).reach(2)
    host, fates = story.hosts[0], ["hangs"]
    host.ailment = lambda code: fates.pop() if fates and code.cost_s < 0.01 else ""
    story.finish()
    assert not fates


def test_a_shipped_task_that_hangs_gives_up_its_node_s_only_core():
    story = running(3, tasks=2, steps=30)
    host, fates = story.add_node("machine-3", 1), ["hangs"]
    host.ailment = lambda code: fates.pop() if fates else ""
    story.finish()
    assert host.interrupted


@pytest.mark.parametrize("nodes", [3, 5])
def test_nodes_that_hand_over_before_they_stop_cost_no_recovery(nodes):
    story = running(nodes, tasks=1, costs_s=(0.2, 0.1))
    for host in story.hosts:
        host.agent.node.is_leaving = True
        story.run_until(lambda agent=host.agent: agent.node.may_leave(agent.now), limit_s=30)
        story.begin(faults.kill_node, 1, host)
        story.wait(4)
    assert steps_in(story, 5) and not story.record.totals.recoveries and not survey(story)


@pytest.mark.parametrize("usual_s", [0.05, 0.5])
def test_a_task_that_is_merely_long_ends_where_it_began(usual_s, monkeypatch):
    def end_task(pool, row, real=Pool.end_task):
        assert isinstance(pool._agent.node.table.rows[row].item, Rerun)
        real(pool, row)

    monkeypatch.setattr(Pool, "end_task", end_task)
    story = Story(3, steps=1).reach(0)
    long = Program(3, 8, lambda *at: 40 if at == (0, 4, 1) else usual_s, tasks=1)
    story.submit("long", long, "lend", nodes_min=3)
    story.finish()
    times = story.audit.published_at["long"]
    assert 35 < times[4] - times[3] < 46
    record = story.audit.records["long"]
    assert not survey(story) and not record.totals.recoveries


def test_a_long_task_of_an_earlier_attempt_gives_its_core_to_the_step_that_is_awaited():
    story = Story(2, steps=1).reach(0)
    # By side, step and partition. Result 1 is to wait behind the first of the long tasks.
    costs_s = {(1, 1, 1): 0.3, (1, 2, 0): 5, (1, 3, 1): 1e4}
    long = Program(2, 8, lambda *at: costs_s.get(at, 0.1), tasks=1)
    story.submit("long", long, "static:1", nodes_min=2)
    story.run_until(lambda: "long" in story.audit.records)
    story.run_until(lambda: story.audit.records["long"].published == 0, every_s=0.001)
    story.wait(2)
    record = story.audit.records["long"]
    story.hosts[0].agent.node.runs["long"]._announce(Broken("long", record.generation, cause="x"))
    story.run_until(lambda: story.audit.records["long"].attempt > record.attempt)
    assert story.audit.records["long"].published == 0
    story.run_until(lambda: story.audit.records["long"].published == 2, limit_s=30)
    assert not survey(story)


def test_the_watch_for_long_tasks_holds_no_inputs_of_a_task_that_has_ended():
    story, watched = running(2, tasks=1, costs_s=(0.2, 0.1)), 0
    node = story.hosts[0].agent.node
    for _ in range(100):
        story.wait(0.03)
        seen = {each.item for each in node._long_tasks._seen.values()}
        assert seen <= {row.item for row in node.table.taken()}
        watched += len(seen)
    assert watched


def test_the_workers_of_a_stopped_program_keep_their_cores_until_they_have_died():
    assert sickness.sicken(7300894)[1] == []
