"""Hosts and their guests in the core table."""

from unittest.mock import Mock

from lockstep.node.core.metrics.long_tasks import LongTaskWatch
from lockstep.node.core.scheduling.ready_queue import StolenTask
from lockstep.node.core.scheduling.rows import Rows
from lockstep.protocol.graph import Side

RANKS, ANALYSIS = (("run", side) for side in Side)


def task(tenant):
    item = Mock(StolenTask, step=1, wide=False, lane=Mock(tenant=tenant, family=[RANKS, ANALYSIS]))
    item.name, item.lane.predictor.overdue_s = "work", lambda _: 5.0
    return item


def hosting():
    """A turn has cores 0 and 1 of three, and core 1 has a guest."""
    table = Rows(3)
    turn = table.host(task(RANKS), [0, 1], 0.0)
    table.rows[1].begin(task(ANALYSIS), 0.0)
    return table, turn


def test_a_stopped_run_frees_each_core_once_and_gets_them_back_together():
    table, turn = hosting()
    table.suspend("run")
    table.validate()
    assert (len(table.free), table.held_by("run"), table.row("run", 3)) == (3, 0, turn)
    other = table.host(task(("other", Side.SIMULATION)), [2, 1], 1.0)
    assert not table.resume("run")
    table.shrink(other, 1, 2.0)
    assert table.resume("run")
    table.validate()
    assert (table.running[RANKS], table.suspended_of(ANALYSIS), table.free) == (2, 1, [])


def test_a_guest_runs_once_its_core_is_vacated_and_the_turn_pays_for_what_it_held():
    table, turn = hosting()
    table.grow(turn, 2, 1.0)
    table.shrink(turn, 1, 3.0)
    table.validate()
    assert (table.running[RANKS], table.running[ANALYSIS], turn.held_s(4.0)) == (2, 1, 10.0)


def test_a_guest_ages_by_the_time_that_it_gets():
    (table, _), watch, overdue_at = hosting(), LongTaskWatch(), []
    for now in range(30):
        table.rows[1].away_s = 0.75 * now
        watch.look(table, now)
        overdue_at += (now for seen in watch.overdue(table, 1.0) if seen.row.index == 1)
    assert overdue_at[0] == 21
