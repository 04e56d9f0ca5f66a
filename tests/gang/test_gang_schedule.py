"""Which steps of a gang save a state."""

from lockstep.node.core.gang.schedule import Schedule
from lockstep.protocol.gang import Figures


def test_no_replay_spans_two_launches_whose_programs_may_differ():
    schedule = Schedule(state_step=3, step=6)
    figures = Figures(turn_s=0.1, state_bytes=1 << 30, has_checked=True)
    orders = [schedule.next(figures, 99) for _ in range(6)]
    assert [each.step for each in orders if each.is_new] == [6, 7, 8]
    assert [each.step for each in orders if each.wants_state] == [6]
