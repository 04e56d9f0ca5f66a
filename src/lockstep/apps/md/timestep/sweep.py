"""One worker's part of a round, as compiled code around a potential's terms.

It meets the crew, and takes chunks. Once the border is complete, it sends its stripes, and goes on
with the interior. Then it receives, meets the crew again, and adds up the totals of its rows.
Meanwhile, the first worker passes the crew's vote along the `tree`.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import IndicesOut, Out2, inlined
from lockstep.apps.md.timestep import chunks, totals, tree
from lockstep.apps.md.timestep.chunks import ListsIn
from lockstep.apps.md.timestep.crew import (
    MEETING,
    WAITED,
    WORKER,
    Indices2,
    Longs,
    Longs2,
    Out3,
    fields_of,
    meet,
)
from lockstep.apps.md.timestep.tree import ADDRESSES, CUT_OFF, READ, WRITE, RelayIn

FIRST, END, WAITED_FOR_POST, OPENS_VOTE, CLOSES_VOTE, _VOTE, _IS_PACKED, CHUNK = range(8)
PROGRESS = CHUNK + 3
"""The entries of `Round.progress`. The last three are as from `chunks.take`."""

# A stripe has its link's `addresses`, and its range of entries.
_FROM, _TO, _SENT, _RECEIVED, STRIPE = range(ADDRESSES, ADDRESSES + 5)


class Round(NamedTuple):
    lists: ListsIn
    arrivals: Longs2
    standing: Longs
    """Those two are the crew's."""
    progress: Longs
    votes: RelayIn
    stripes: Longs2
    routes: IndicesOut
    spans: Indices2
    parts: Out3
    out: Out2
    """The worker's own among the `parts`."""
    outbox: Out2
    inbox: Out2
    totals: Out2


RoundIn = Annotated[Round, fields_of(Round)]


@inlined
def begin(job: Round, vote: int) -> None:
    job.progress[_VOTE] = meet(job.arrivals, job.standing, vote)
    job.progress[_IS_PACKED] = not len(job.stripes)
    if job.progress[OPENS_VOTE]:
        job.votes.values[-1, 0] = job.progress[_VOTE]
        tree.begin(job.votes)


@inlined
def take_chunk(job: Round) -> bool:
    progress, worker, stamp = job.progress, job.standing[WORKER], job.standing[MEETING]
    tree.poll(job.votes)
    while True:
        chunk = chunks.take(job.lists, worker, stamp, not progress[_IS_PACKED], job.out)
        progress[CHUNK], progress[CHUNK + 1], progress[CHUNK + 2] = chunk
        if chunk[0] >= 0 or progress[_IS_PACKED]:
            return chunk[0] >= 0
        _send(job, stamp)


@inlined
def _send(job: Round, stamp: int) -> None:
    began = atomics.now_ns()
    chunks.await_border(job.lists.queues, stamp)
    job.standing[WAITED] += atomics.now_ns() - began
    for at in range(len(job.stripes)):
        stripe = job.stripes[at]
        totals.pack(
            job.parts, job.lists.stamps, stamp, job.routes, stripe[_FROM], stripe[_TO], job.outbox
        )
        stripe[_SENT] = stripe[_RECEIVED] = 0
        _transfer(stripe, WRITE, _SENT, job.outbox)
    job.progress[_IS_PACKED] = True


@inlined
def end(job: Round) -> int:
    """Returns the highest vote of all crews, if the round closes the vote."""
    progress, stamp, vote = job.progress, job.standing[MEETING], job.progress[_VOTE]
    if not _finish_transfers(job):
        return CUT_OFF
    if progress[CLOSES_VOTE]:
        vote = int(job.votes.values[-1, 0])
    vote = meet(job.arrivals, job.standing, vote)
    chunks.put_back(job.lists.queues, job.standing[WORKER])
    totals.collect(
        job.parts,
        job.lists.stamps,
        stamp,
        job.routes,
        job.spans,
        job.inbox,
        progress[FIRST],
        progress[END],
        job.totals,
    )
    return vote


@inlined
def _finish_transfers(job: Round) -> bool:
    before = -1
    while True:
        began = atomics.now_ns()
        if before >= 0:
            atomics.give_way()
        left = tree.advance(job.votes)
        if left == CUT_OFF:
            return False
        left *= job.progress[CLOSES_VOTE]
        for at in range(len(job.stripes)):
            unsent = _transfer(job.stripes[at], WRITE, _SENT, job.outbox)
            missing = _transfer(job.stripes[at], READ, _RECEIVED, job.inbox)
            if min(unsent, missing) == CUT_OFF:
                return False
            left += unsent + missing
        if not left:
            return True
        if left == before:
            job.progress[WAITED_FOR_POST] += atomics.now_ns() - began
        before = left


@inlined
def _transfer(stripe: Longs, function: int, counter: int, box: Out2) -> int:
    return tree.transfer(stripe, function, counter, box, stripe[_FROM], stripe[_TO])
