"""Workers run user code, so a node's core gets only replies that fit what it has asked."""

from collections import defaultdict

from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    Rerun,
    StolenTask,
    Unfolding,
    WorkerLease,
)
from lockstep.protocol import work
from lockstep.protocol.graph import COUNTER, DIGEST, Blob


def claim_pieces(item: GangTurn, rows: tuple[int, ...], reply: work.Reply) -> bool:
    reports = reply.reports if isinstance(reply, work.Turned) else []
    fits = isinstance(reply, work.Raised) or len(reports) == len(item.ranks)
    blobs: defaultdict[int, list[Blob]] = defaultdict(list)
    for report in reports:
        for piece in (report.pieces or {}).values():
            blobs[report.row] += piece.values()
    for at, row in enumerate(rows):
        fits &= item.lane.board.claim(row, blobs.pop(at, []))
    return fits and not blobs


def answers(item: Item, row: int, reply: work.Reply) -> bool:
    match reply:
        case work.Turned():
            return False
        case work.Served():
            return isinstance(item, WorkerLease) and item.lane.board.running(row) is None
        case work.Called(outputs):
            task = item.task if isinstance(item, WorkerLease) else item
            own = isinstance(task, OwnTask) and len(outputs) == task.job.outputs
            return own or isinstance(item, StolenTask | Rerun)
        case work.Unfolded(graph):
            if not isinstance(item, Unfolding) or graph.given.keys() - {
                *item.piece,
                COUNTER,
                DIGEST,
            }:
                return False
            return all(
                0 <= each < item.lane.partitions for group in graph.targets for each in group
            )
    return True
