"""A holder that falls silent takes unpublished steps with it, and the carried state before them.

The others publish those steps and delete them. If all of that is then lost, and the holder returns,
the run goes back to what it has. Each result must come out with the hash that the record has noted.
"""

from collections.abc import Iterator, Set

from msgspec import structs

from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol.record import Fallback, Plan, Remnant, RunRecord
from lockstep.protocol.result import UNKNOWN_HASH

_REMNANTS_MAX = 4  # They travel with each record.


def noted(record: RunRecord, old: Plan, answered: Set[str]) -> RunRecord:
    """For the record of a new attempt, whose copies were found by the `old` plan."""
    remnants = [each for each in record.remnants if not answered >= {*each.nodes}]
    if old.layouts and record.reach > record.published:
        pairs = old.layout(record.published + 1).partner_of.items()
        absent = [{*pair} - answered - {""} for pair in pairs]
        if all(absent):
            state = Fallback(record.published, record.saved, record.live, record.chain)
            remnant = Remnant(tuple(sorted(set[str]().union(*absent))), state)
            remnants += [remnant] * (remnant not in remnants)
    valid = [each for each in remnants if each.state.published <= record.published]
    return structs.replace(record, remnants=tuple(valid[-_REMNANTS_MAX:]))


def without_returned(record: RunRecord, up: Set[str]) -> RunRecord:
    """For a record that has just published a result, so that the run has lost nothing."""
    remnants = tuple(each for each in record.remnants if not up >= {*each.nodes})
    return record if remnants == record.remnants else structs.replace(record, remnants=remnants)


def ways_back(record: RunRecord, held: Inventories) -> Iterator[Remnant]:
    """The longest first. None makes a copy void that any node may still have."""
    homes = record.plan.homes
    if held.silent((*record.archives, *homes.nodes, *homes.former)):
        return
    archived = max((each.last_archived for each in held.answers.values()), default=-1)
    last_held = max((key.step for key in held.holding), default=-1)
    for remnant in reversed(record.remnants):
        state = remnant.state
        if archived > state.published or state.published >= record.published:
            continue
        for end in range(len(state.live), 0, -1):
            if (last := state.live[end - 1].step) > state.published and last + 1 >= last_held:
                cut = structs.replace(state, saved=min(last, record.saved), live=state.live[:end])
                yield structs.replace(remnant, state=cut)


def as_fallback(record: RunRecord, remnant: Remnant) -> RunRecord:
    """The run will stop before the first result that it has nothing to compare with."""
    pledged = record.pledged | remnant.hashes | {record.published: record.chain}
    steps = range(remnant.state.published + 1, record.published)
    if (unknown := next((step for step in steps if step not in pledged), None)) is not None:
        pledged = {n: each for n, each in pledged.items() if n < unknown} | {unknown: UNKNOWN_HASH}
    released = min(record.released, remnant.state.published, remnant.state.saved - 1)
    return structs.replace(record, fallback=remnant.state, pledged=pledged, released=released)
