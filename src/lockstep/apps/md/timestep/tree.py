"""How all domains combine their values in a few hops, with a few links each.

The domains form nested groups. In each *stage*, a domain that knows its own group's total gets that
of each sibling group from one member. Up to 10 domains need one stage, and up to 1,000 three.
"""

import itertools
from collections.abc import Collection, Mapping
from typing import Annotated, Any, NamedTuple

import numpy as np

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import Out2, inlined, signed
from lockstep.apps.md.timestep.crew import Longs, Longs2, fields_of

CUT_OFF = -1
"""In place of a count or a vote: a link has broken."""
BROKEN_LINK = "the link to another rank has broken"
SESSION, READ, WRITE, ERROR, ADDRESSES = range(5)
"""A row that describes a transfer begins with its link's `addresses`."""

GROUPS_MAX = 10

_STAGE, _FUNCTION, _MOVED = range(ADDRESSES, ADDRESSES + 3)
_NEXT, _FIRST, _ADDS = range(3)


class Stage(NamedTuple):
    sources: list[int]
    """A member of each group, in order. For its own group, that is the domain itself."""
    targets: list[int]


def stages(here: int, domains: int) -> list[Stage]:
    """From the smallest groups to the whole."""
    depth = _depth(domains)
    width = next(each for each in itertools.count(1) if each**depth >= domains)
    found, whole = [], range(domains)
    while len(whole) > 1:
        count = min(width, len(whole))
        ends = [len(whole) * each // count for each in range(count + 1)]
        groups = [whole[first:end] for first, end in itertools.pairwise(ends)]
        [whole] = (each for each in groups if here in each)
        place = whole.index(here)
        targets = [to for each in groups if each != whole for to in each[place :: len(whole)]]
        found.append(Stage([each[place % len(each)] for each in groups], targets))
    return found[::-1]


def stages_around(benched: Collection[int], here: int, domains: int) -> list[Stage]:
    """For a maximum. Each of those gives its value to one other domain, and gets the outcome."""
    others = [each for each in range(domains) if each not in benched]
    patrons = dict(zip(sorted(benched), others, strict=False))
    if here in patrons:
        return [Stage([patrons[here]], [patrons[here]])]
    wards = [each for each, patron in patrons.items() if patron == here]
    among = [
        Stage([others[at] for at in each.sources], [others[at] for at in each.targets])
        for each in stages(others.index(here), len(others))
    ]
    return [Stage(wards, []), *among, Stage([], wards)]


def transfers_max(domains: int) -> int:
    """Of any domain's stages. Each has fewer than two targets in every other group."""
    return 3 * GROUPS_MAX * _depth(domains)


def _depth(domains: int) -> int:
    return next(each for each in itertools.count(1) if GROUPS_MAX**each >= domains)


class Relay(NamedTuple):
    """Finds the sums or the maxima of all domains' values, in compiled code that never waits."""

    transfers: Longs2
    """Only the last may be in use."""
    values: Out2
    """What each transfer has brought, and last the result so far."""
    state: Longs


RelayIn = Annotated[Relay, fields_of(Relay)]


def relay_for(domains: int, size: int, adds: bool) -> Relay:
    transfers = np.zeros((count := transfers_max(domains), _MOVED + 1), np.int64)
    return Relay(transfers, np.zeros((count + 1, size)), np.array([count, count, adds]))


def route(relay: Relay, plan: list[Stage], links: Mapping[int, Any]) -> None:
    rows = [
        [*links[other].addresses, number, function, 0]
        for number, stage in enumerate(plan)
        for function, others in ((WRITE, stage.targets), (READ, stage.sources))
        for other in others
        if other in links
    ]
    relay.state[_FIRST] = first = len(relay.transfers) - len(rows)
    relay.transfers[first:] = np.reshape(rows, (-1, _MOVED + 1))


@inlined
def begin(relay: Relay) -> None:
    relay.state[_NEXT] = relay.state[_FIRST]
    for at in range(relay.state[_FIRST], len(relay.transfers)):
        relay.transfers[at, _MOVED] = 0


@inlined
def advance(relay: Relay) -> int:
    """Returns how many transfers are left, or `CUT_OFF`."""
    transfers, values = relay.transfers, relay.values
    while relay.state[_NEXT] < len(transfers):
        first = end = relay.state[_NEXT]
        waiting = 0
        while end < len(transfers) and transfers[end, _STAGE] == transfers[first, _STAGE]:
            function = transfers[end, _FUNCTION]
            row = end if function == READ else len(transfers)
            if function == WRITE or not waiting:
                left = transfer(
                    transfers[end], function, transfers[end, _MOVED:], values, row, row + 1
                )
                if left == CUT_OFF:
                    return CUT_OFF
                waiting += left
            end += 1
        if waiting:
            return signed(len(transfers) - first)
        for at in range(first, end):
            for column in range(values.shape[1] * (transfers[at, _FUNCTION] == READ)):
                ours, theirs = values[-1, column], values[at, column]
                values[-1, column] = ours + theirs if relay.state[_ADDS] else max(ours, theirs)
        relay.state[_NEXT] = end
    return 0


@inlined
def transfer(row: Longs, function: int, counter: Longs, box: Out2, first: int, end: int) -> int:
    """Of some rows of the `box`, as much as the link takes or has. Returns the bytes left.

    The first entry of the `counter` has those that are done.
    """
    start, size = signed(box.ctypes.data) + first * box.strides[0], (end - first) * box.strides[0]
    while counter[0] < size:
        done, session = counter[0], row[SESSION]
        moved = atomics.call_with_three(row[function], session, start + done, size - done)
        if moved <= 0:
            must_wait = 2 <= atomics.call_with_two(row[ERROR], session, moved) <= 3
            return int(size - done) if must_wait else CUT_OFF
        counter[0] += moved
    return 0
