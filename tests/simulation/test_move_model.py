"""A model check of the rule for moves: every order of events, and a recovery after each event.

The rule has three parts. A node may take over a partition two steps after the last saved one,
with the piece from memory. The partition's holders change only in a step that has no credit
yet. A piece goes to its second holder only once the piece before it is on both of its own.

The model has one partition and four machines, and its recovery is the real search. Copies that
are in flight during a recovery need no events of their own: a node that has answered refuses
them, and every way in which they can still reach the silent nodes is among the states.
"""

import functools
import itertools
from typing import NamedTuple

import pytest

from lockstep.controller.core.recovery import search
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol.control import Holding, Inventory
from lockstep.protocol.graph import START
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import (
    LAG_STEPS_MAX,
    Copy,
    Key,
    Kind,
    Member,
    Phase,
    Plan,
    RunRecord,
    RunSpec,
    SavedStep,
)

STEPS, MOVES = 7, 2
PARTNER = {"a": "b", "b": "a", "c": "d", "d": "c"}
DIGEST = bytes(16)


class Ledger(NamedTuple):
    """What a recovery reads of a record."""

    saved: int = -1
    published: int = -1
    holders: str = "a" * STEPS  # The first holder of each step.


class State(NamedTuple):
    ledger: Ledger = Ledger()
    placed: int = 1
    owners: str = "a" * STEPS
    moves: int = 0
    computed: int = -1
    disks: frozenset = frozenset()  # Of nodes and steps.

    def is_doubled(self, step):
        return step < 0 or sum((node, step) in self.disks for node in PARTNER) > 1


def from_step(step, node, names):
    return names[:step] + node * (STEPS - step)


def successors(state, flaw):
    ledger = state.ledger
    if state.computed < min(state.placed, ledger.published + LAG_STEPS_MAX + 1, STEPS - 1):
        yield state._replace(computed=state.computed + 1)
    for step in range(ledger.saved + 1, state.computed + 1):
        first = ledger.holders[step]
        yield state._replace(disks=state.disks | {(first, step)})
        forgets = (
            flaw == "a move forgets the order" and state.owners[step - 1] != state.owners[step]
        )
        if step <= ledger.published + LAG_STEPS_MAX and (forgets or state.is_doubled(step - 1)):
            yield state._replace(disks=state.disks | {(PARTNER[first], step)})
    if state.is_doubled(ledger.saved + 1):
        yield from commits(state, ledger._replace(saved=ledger.saved + 1), flaw)
    if ledger.published < ledger.saved:
        yield from commits(state, ledger._replace(published=ledger.published + 1), flaw)


def commits(state, ledger, flaw):
    """The leader may move the partition in any commit, and may place as far as the credit goes."""
    credit = ledger.published + LAG_STEPS_MAX + 1
    early, late = state.placed + 1, state.ledger.published + LAG_STEPS_MAX + 2
    for placed in {max(state.placed, min(ledger.saved + 2, credit)), credit}:
        after = state._replace(ledger=ledger, placed=min(placed, STEPS - 1))
        yield after
        for node in sorted({"a", "b", "c"} - {state.owners[-1]}):
            if state.moves < MOVES and early <= after.placed:
                step = early if flaw == "the holders change at once" else late
                yield after._replace(
                    ledger=ledger._replace(holders=from_step(step, node, ledger.holders)),
                    owners=from_step(early, node, state.owners),
                    moves=state.moves + 1,
                )


def member(name, incarnation=0):
    return Member(name, name, incarnation, "", 0, 0)


@functools.cache
def record_of(ledger):
    layouts = tuple(
        Layout(step or START, (node,), pack_indices([0]), (PARTNER[node],))
        for step, node in enumerate(ledger.holders)
        if step == 0 or node != ledger.holders[step - 1]
    )
    oldest = max(0, min(ledger.published + 1, ledger.saved))
    return RunRecord(
        id="run",
        user="",
        submitted_at=0,
        spec=RunSpec(name="", bundle=b"", partitions=1, steps=STEPS),
        phase=Phase.RECOVERING,
        generation=2,
        attempt=1,
        saved=ledger.saved,
        published=ledger.published,
        live=tuple(SavedStep(step, 1, DIGEST) for step in range(oldest, ledger.saved + 1)),
        eras=((0, 1),),
        plan=Plan(1, tuple(map(member, PARTNER)), tuple(PARTNER), layouts),
    )


def faults():
    """Who is silent, who has restarted, and who has come back with an empty disk."""
    for count in range(len(PARTNER)):
        for silent in itertools.combinations(PARTNER, count):
            heard = [node for node in PARTNER if node not in silent]
            yield silent, (), None
            yield silent, heard, None
            yield from ((silent, [node], node) for node in heard)


@functools.cache
def recovery_problem(ledger, disks, saved, stale):
    record, carrier = record_of(ledger), ledger.holders[ledger.published]
    copies = {node: [] for node in PARTNER}
    for node, step in disks:
        copies[node].append(Copy(Key("run", step, Kind.PIECE, 0, 1), DIGEST, 1))
    for node in (carrier, PARTNER[carrier]) if ledger.published >= 0 else ():
        copies[node].append(Copy(Key("run", ledger.published, Kind.CARRY, 0, 1), DIGEST, 1))
    for silent, restarted, emptied in faults():
        heard = {
            node: member(node, int(node in restarted)) for node in PARTNER if node not in silent
        }
        held = {n: Holding.of([] if n == emptied else copies[n]) for n in heard}
        answers = {n: Inventory("run", 2, held[n], False) for n in heard}
        found = search.search(record, Inventories(record, answers, heard, set()), stale)
        if isinstance(found, search.Missing):
            if not found.silent:
                return "a step is called lost"
            if len(silent) < 2 and not restarted and not stale:
                return "the run waits for one dead machine"
        elif found.lost or found.applied(record, record.plan).reach < saved:
            return "a saved step is left out"
    return ""


def problem_in(state, earlier):
    doubled = [step for step in range(STEPS) if state.is_doubled(step)]
    if doubled != list(range(len(doubled))):
        return "a step is saved before the one before it"
    saved = len(doubled) - 1
    if saved > state.ledger.published + LAG_STEPS_MAX:
        return "the lag limit is passed"
    # A ledger that was put back must still find every step for which it had given the credit.
    known = min(saved, earlier.published + LAG_STEPS_MAX)
    for ledger, last, stale in (state.ledger, saved, False), (earlier, known, True):
        disks = frozenset(each for each in state.disks if each[1] >= ledger.published)
        if problem := recovery_problem(ledger, disks, last, stale):
            return problem
    return ""


def check(flaw=""):
    """The first problem, and how many states it took. Each state has a backup of the ledger."""
    queue = [(State(), Ledger())]
    seen = set(queue)
    for state, backup in queue:
        if problem := problem_in(state, backup):
            return problem, len(seen)
        later = [(each, backup) for each in successors(state, flaw)]
        assert later or state.ledger.published == STEPS - 1, f"nothing can follow {state}"
        for each in (*later, (state, state.ledger)):
            # Once a step's second copy is due elsewhere, a backup is too old to be judged here.
            if each not in seen and each[1].published >= each[0].ledger.published - 1:
                seen.add(each)
                queue.append(each)
    return "", len(seen)


@pytest.mark.timeout(2400)  # It takes minutes of a core, and judges no time.
def test_no_order_of_moves_copies_and_faults_loses_a_saved_step():
    problem, states = check()
    assert problem == ""
    assert states > 10_000


@pytest.mark.parametrize(
    ("flaw", "problem"),
    [
        ("a move forgets the order", "a step is saved before the one before it"),
        ("the holders change at once", "a saved step is left out"),
    ],
)
def test_each_part_of_the_rule_is_needed(flaw, problem):
    assert check(flaw)[0] == problem
