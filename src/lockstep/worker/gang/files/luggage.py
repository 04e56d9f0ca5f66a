"""Puts a carried folder into a step's pieces, and takes it out of those that ranks start from."""

import contextlib
from collections.abc import Callable

from lockstep.board import Attachment, WorkerHandle
from lockstep.protocol import work
from lockstep.protocol.gang import CHANGES, FOLDER, STATE, Launch, RankReport, mark
from lockstep.protocol.layout import unpack_indices
from lockstep.worker.gang.files.working_folder import WorkingFolder
from lockstep.worker.values import Heap

_IN_A_STATE = FOLDER.removeprefix(STATE)


def unpack(
    folder: WorkingFolder, attach: work.Attach, launch: Launch, fence: Callable[[bytes], bytes]
) -> None:
    """Before the ranks are forked. All nodes find the same marks, so all enter the fence."""
    blobs = [state[_IN_A_STATE] for state in launch.states if _IN_A_STATE in state]
    if folder.carried and blobs:
        with contextlib.closing(_Arena(attach)) as arena:
            states = [bytes(arena.heap.read(blob)) for blob in blobs if blob.nbytes]
        folder.carried.restore(states, launch.node, len(launch.hosts), fence, folder.give)


def pack(
    folder: WorkingFolder,
    attach: work.Attach,
    launch: Launch,
    turn: work.Turn,
    reports: list[RankReport],
) -> None:
    """Adds to the ranks' pieces. What a start or a replay has written goes with the next step."""
    assert folder.carried
    savers = [(each, each.pieces) for each in reports if each.pieces is not None]
    if not savers and all(each.has_left for each in reports):
        folder.require_saved()
    if not savers or turn.is_replay:
        return
    (report, pieces), owners = savers[0], unpack_indices(launch.partitions)
    partitions = [at for at, node in enumerate(owners) if node == launch.node]
    holders = {partition: its for _, its in reversed(savers) for partition in its}
    for partition in partitions:
        holders.get(partition, pieces).setdefault(partition, {})[FOLDER] = mark(True)
    changes = folder.carried.end_step(folder.sizes(), turn.step)
    blocks = {CHANGES: changes, FOLDER: folder.carried.state()}
    if not any(blocks.values()):
        return
    piece = pieces[min(pieces)]  # A node's first rank always has one.
    with contextlib.closing(_Arena(attach)) as arena:
        arena.heap.begin(WorkerHandle(turn.seats[report.row]))
        for name, data in blocks.items():
            if data:
                blob = piece[name] = arena.heap.write([data]).blob(0)
                blob.digest = arena.heap.checksum(blob)


class _Arena:
    def __init__(self, attach: work.Attach) -> None:
        self._board = attach.address and Attachment(attach.source, attach.address)
        self.heap = Heap(attach.source)

    def close(self) -> None:
        self.heap.end()
