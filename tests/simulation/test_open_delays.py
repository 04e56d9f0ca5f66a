"""What could hold a valid run up. The README lists those faults that are not mended."""

from unittest import mock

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


@open_fault(reason="its step is held while other machines run it, to learn that it is random")
def test_a_long_random_task_does_not_triple_the_time_of_its_first_step():
    story = Story(nodes=3, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=False)
    story.wait(150)
    assert story.record.published >= 0


def runs_of_long_tasks(story, until):
    runs = []
    for host in story.hosts:
        host.ailment = lambda code: runs.append(code) if code.cost_s == 60 else ""
    story.run_until(until, limit_s=900, every_s=1)
    return len(runs)


def test_three_runs_show_that_a_long_task_is_random():
    story = Story(nodes=5, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=False)
    asked = []
    ask = Reruns.ask
    with mock.patch.object(Reruns, "ask", lambda *about: asked.append(about) or ask(*about)):
        story.reach(0)
    assert sum(code_of(each[3]).cost_s == 60 and each[5] is None for each in asked) == 5 * 2


def test_a_pause_does_not_wait_for_the_comparison_of_a_long_task():
    story = Story(nodes=2, costs_s=(60, 0.1), tasks=1, steps=1000, deterministic=False)
    story.wait(10)
    story.spawn(story.request(client.Pause(RUN)))
    assert runs_of_long_tasks(story, lambda: story.record.phase is Phase.PAUSED) == 2 * 3
    assert story.record.compared == 0
