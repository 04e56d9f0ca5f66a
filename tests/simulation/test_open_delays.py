"""What could hold a valid run up. The README lists those faults that are not mended."""

from unittest import mock

from lockstep.node.core import attempt
from lockstep.node.core.stealing.reruns import Reruns
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from lockstep.vault.transfer import sender
from lockstep.vault.transfer.wire import Wire
from tests.simulation import bulk_links
from tests.simulation.program import code_of
from tests.simulation.stories import RUN, Story
from tests.simulation.test_open_faults import open_fault
from tests.simulation.test_sick_nodes import running, steps_in


class SwallowedLink(bulk_links.Link):
    """Its path acknowledges all bytes and delivers none, so only its own vault can end it."""

    def __init__(self, threads):
        super().__init__(threads)
        self.end, self.closed, self.cut_at = self, False, None

    def shake_hands(self):
        self.read(1)

    def close(self):
        self.closed = True
        self.on_close()

    abort = close


def test_one_swallowed_handshake_holds_no_run_up(monkeypatch):
    def swallow_once(link, codec):
        monkeypatch.setattr(sender, "Wire", Wire)
        link.close()
        return Wire(SwallowedLink(link._threads), codec)

    monkeypatch.setattr(sender, "Wire", swallow_once)
    story = Story(nodes=3, steps=5)
    story.wait(300)
    assert story.record.phase is Phase.FINISHED


def test_a_wide_task_that_hangs_once_holds_no_run_up():
    story = running(3, tasks=1, partitions=1, all_wide=True)
    fates = ["hangs"]
    story.holders()[0].ailment = lambda code: fates.pop() if fates and code.cost_s == 1 else ""
    story.wait(120)
    assert steps_in(story, 30)


def test_tasks_that_become_ready_together_do_not_take_one_turn_of_the_agent(monkeypatch):
    """300,000 took a second, and a node that is silent for 2.5 s is evicted."""
    monkeypatch.setattr(attempt, "_QUEUED_TASKS_MAX", 10, raising=False)
    story = Story(nodes=2, costs_s=(8, 0.1), tasks=40, steps=3)
    with mock.patch.object(attempt, "queue_ready", wraps=attempt.queue_ready) as queue:
        story.finish()
    assert max(len(call.args[1]) for call in queue.call_args_list) == 10


@open_fault(reason="its step is held while other machines run it, to learn that it is random")
def test_a_long_random_task_does_not_triple_the_time_of_its_first_step():
    story = Story(nodes=3, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=False)
    story.wait(150)
    assert story.record.published >= 0


def long_reruns(story, until):
    """How many runs of tasks of 60 s are asked for to be compared."""
    with mock.patch.object(Reruns, "ask", autospec=True, side_effect=Reruns.ask) as ask:
        story.run_until(until, limit_s=900, every_s=1)
    asked = (each.args[3:6] for each in ask.call_args_list)
    return sum(code_of(call).cost_s == 60 and age_s is None for call, _, age_s in asked)


def test_three_runs_show_that_a_long_task_is_random():
    story = Story(nodes=5, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=False)
    assert long_reruns(story, lambda: story.audit.published[RUN] >= 0) == 5 * 2


def test_a_pause_does_not_wait_for_the_comparison_of_a_long_task():
    story = Story(nodes=2, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=True)
    story.wait(10)
    story.spawn(story.request(client.Pause(RUN)))
    assert long_reruns(story, lambda: story.record.published >= 2) == 0
    assert story.record.compared == 0
