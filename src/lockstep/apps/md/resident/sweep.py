"""One worker's part of a round, as compiled code that a potential's kernel is wrapped in.

It meets the crew, and takes chunks. Once the border is complete, it sends its stripes, and goes on
with the interior. Then it receives, meets the crew again, and adds up the totals of its rows.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import IndicesOut, Out2, inlined, signed
from lockstep.apps.md.resident import chunks, totals
from lockstep.apps.md.resident.chunks import ListsIn
from lockstep.apps.md.resident.crew import (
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

CUT_OFF = -1
"""In place of a vote: a link has broken."""
FIRST, END, WAITED_FOR_POST, _VOTE, _IS_PACKED, CHUNK = range(6)
PROGRESS = CHUNK + 3
"""The entries of `Round.progress`. The last three are as from `chunks.take`."""

# A stripe has its link's `addresses`, and its range of entries. A message's first has the vote.
_SESSION, _READ, _WRITE, _ERROR, _FROM, _TO, _HAS_VOTE, _SENT, _RECEIVED, STRIPE = range(10)


class Round(NamedTuple):
    lists: ListsIn
    arrivals: Longs2
    standing: Longs
    """Those two are the crew's."""
    progress: Longs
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


@inlined
def take_chunk(job: Round) -> bool:
    progress, worker, stamp = job.progress, job.standing[WORKER], job.standing[MEETING]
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
        if stripe[_HAS_VOTE]:
            job.outbox[stripe[_FROM], 0] = job.progress[_VOTE]
        stripe[_SENT] = stripe[_RECEIVED] = 0
        _transfer(stripe, _WRITE, _SENT, job.outbox)
    job.progress[_IS_PACKED] = True


@inlined
def end(job: Round) -> int:
    """Returns the highest vote of all crews."""
    progress, stamp, vote = job.progress, job.standing[MEETING], job.progress[_VOTE]
    if not _finish_transfers(job):
        return CUT_OFF
    for at in range(len(job.stripes)):
        if job.stripes[at, _HAS_VOTE]:
            vote = max(vote, int(job.inbox[job.stripes[at, _FROM], 0]))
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
        began, left = atomics.now_ns(), 0
        if before >= 0:
            atomics.give_way()
        for at in range(len(job.stripes)):
            unsent = _transfer(job.stripes[at], _WRITE, _SENT, job.outbox)
            missing = _transfer(job.stripes[at], _READ, _RECEIVED, job.inbox)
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
    """As much as the link takes or has. Returns the bytes that are left."""
    start = signed(box.ctypes.data) + stripe[_FROM] * box.strides[0]
    size = (stripe[_TO] - stripe[_FROM]) * box.strides[0]
    while stripe[counter] < size:
        done, session = stripe[counter], stripe[_SESSION]
        moved = atomics.call_with_three(stripe[function], session, start + done, size - done)
        if moved <= 0:
            must_wait = 2 <= atomics.call_with_two(stripe[_ERROR], session, moved) <= 3
            return int(size - done) if must_wait else CUT_OFF
        stripe[counter] += moved
    return 0
