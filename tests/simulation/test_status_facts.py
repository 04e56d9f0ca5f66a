"""What a status says to programs that act on it, and that its figures fit together."""

from msgspec import structs

from lockstep.controller.core.api import statuses
from lockstep.controller.core.diagnosis import delays
from lockstep.protocol import client, control
from lockstep.protocol.checkpoints import Outcome, SharedFolder
from lockstep.protocol.control import Gauge
from lockstep.protocol.record import Phase
from tests.simulation.stories import RUN, Story
from tests.simulation.test_last_machine import left_alone


def run_of(story):
    return story.leader.core.leader.registry.runs[RUN]


def status_of(story):
    return statuses.of_run(run := run_of(story), run._membership, story.clock.now)


def test_a_run_that_fails_for_a_lost_piece_says_so():
    story = Story().reach(5)
    assert not status_of(story).lost
    holders = story.holders()
    for host in holders:
        host.stop()
    story.wait(10)
    for host in holders:
        story.spawn(story.request(client.Drain(host.name, give_up=True)))
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    assert status_of(story).lost


def test_the_last_machine_says_whether_it_waits_for_a_second_one():
    story, _, other = left_alone()
    assert status_of(story).alone
    other.restart()
    story.run_until(lambda: story.record.phase is Phase.RUNNING)
    assert not status_of(story).alone


def test_a_forgotten_node_shows_its_risks_to_whoever_asks_for_it():
    def ask(request):
        replies = []

        def script():
            replies.append((yield from story.request(request)))

        story.spawn(script())
        story.run_until(lambda: replies)
        return replies[0]

    story = Story().reach(5)
    story.owners[RUN].holds += 1  # Or it would resume the run.
    ask(client.Pause(RUN))
    story.run_until(lambda: story.record.phase is Phase.PAUSED)
    holders = [host for host in story.hosts if host.name not in story.record.keepers]
    for host in holders:
        host.stop()
    story.wait(10)
    ask(client.Unlist(names := [host.name for host in holders]))
    ask(client.Drain(names[0]))  # While the search that this begins lasts, no run waits.
    for name in names * 15:
        [node] = [each for each in ask(client.Survey(name)).nodes if each.member.name == name]
        assert node.state == "silent" and node.at_risk
        story.wait(0.2)


def test_no_more_cores_are_busy_than_a_run_holds():
    story = Story(nodes=2).reach(5)
    accounts = run_of(story).accounts
    (first, second), meter = accounts.splits, next(iter(accounts.meters.values()))
    accounts.splits[first].cores, accounts.splits[second].cores = 1, 2
    for name, running in {first: 3, second: 1, "one that has left": 4}.items():
        accounts.meters[name] = structs.replace(meter, gauges=(Gauge(running=running), Gauge()))
    assert delays.no_result(story.record, accounts, "", story.clock.now).endswith(
        "4 of 5 cores busy"
    )


def test_a_checkpoint_is_noted_although_no_further_step_ends():
    """Or a run that loses a piece in a long step would not name it."""

    def with_a_folder(host, message):
        if isinstance(message, control.Hello):
            return structs.replace(message, checkpoints=SharedFolder("/shared", 1.0))
        if isinstance(message, control.Report) and written:
            disk = structs.replace(message.disk, checkpoints={RUN: written[0]})
            return structs.replace(message, disk=disk)
        return message

    story, written = Story(costs_s=(60, 0.1)), []
    story.on_upstream = with_a_folder
    story.reach(0).wait(5)
    written.append(Outcome(story.record.checkpoints.wanted.step, "/shared/run/step-000000"))
    story.wait(5)
    assert story.record.checkpoints.latest == written[0].path
