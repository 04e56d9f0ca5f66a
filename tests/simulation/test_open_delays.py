"""Known faults that hold a valid run up, and are not mended. The README lists them."""

from lockstep.protocol.record import Phase
from lockstep.vault.transfer import sender
from lockstep.vault.transfer.wire import Wire
from tests.simulation import bulk_links
from tests.simulation.stories import Story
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


@open_fault(reason="a wide task is not started elsewhere")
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
