"""Puts a carried folder into a step's pieces, and takes it out of those that ranks start from."""

import contextlib
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np

from lockstep.board import Attachment, WorkerHandle
from lockstep.protocol import work
from lockstep.protocol.file_changes import Changes
from lockstep.protocol.gang import (
    CHANGES,
    FOLDER,
    INDEX,
    PACK,
    STATE,
    Launch,
    RankReport,
    as_before,
    mark,
)
from lockstep.protocol.layout import unpack_indices
from lockstep.protocol.saved_folder import Index
from lockstep.worker.gang.files.holding import Holding
from lockstep.worker.gang.files.working_folder import WorkingFolder
from lockstep.worker.values import Heap


def unpack(folder: WorkingFolder, attach: work.Attach, launch: Launch) -> None:
    """Before the ranks are forked."""
    owners = enumerate(unpack_indices(launch.partitions))
    partitions = (partition for partition, node in owners if node == launch.node)
    with _heap_of(attach) as heap:
        folder.build(
            {
                partition: {
                    STATE + name: heap.read(blob) if blob.nbytes else None
                    for name, blob in state.items()
                    if (STATE + name).startswith(FOLDER)
                }
                for partition, state in zip(partitions, launch.states, strict=True)
            }
        )


def pack(
    folder: WorkingFolder, attach: work.Attach, turn: work.Turn, reports: list[RankReport]
) -> None:
    """Adds to the ranks' pieces. What a start or a replay has written goes with the next step."""
    savers = [each for each in reports if each.pieces is not None]
    if not savers and all(each.has_left for each in reports):
        folder.leave_step()
    if not (folder.carried and savers) or turn.is_replay:
        return
    changes = folder.end_step(turn.step)
    owners = {partition: each for each in reversed(savers) for partition in each.pieces or ()}
    with contextlib.ExitStack() as stack:
        heap = None
        for partition, holding in folder.carried.holdings.items():
            report = owners.get(partition, savers[0])
            assert report.pieces is not None
            piece = report.pieces.setdefault(partition, {})
            piece |= {name: as_before() for name in names_of(holding)}
            if holding.index == Index():
                piece[INDEX] = mark(True)
            for name, data in new_blocks(holding, changes.get(partition)):
                heap = heap or stack.enter_context(_heap_of(attach))
                heap.begin(WorkerHandle(turn.seats[report.row]))
                blob = piece[name] = heap.write([np.frombuffer(data, np.uint8)]).blob(0)
                blob.digest = heap.checksum(blob)


def names_of(holding: Holding) -> list[str]:
    """Of its blocks."""
    packs = holding.index.packs.items()
    return [INDEX, *(PACK + name for name, pack in packs if not pack.is_shelved)]


def new_blocks(holding: Holding, changes: Changes | None) -> Iterator[tuple[str, Any]]:
    """Its other blocks are those of the step before."""
    while holding.new_packs:
        name, data = holding.new_packs.popitem()
        yield PACK + name, data
    if holding.has_changed and holding.index != Index():
        yield INDEX, msgspec.msgpack.encode(holding.index)
    holding.has_changed = False
    if changes:
        yield CHANGES, msgspec.msgpack.encode(changes)


@contextlib.contextmanager
def _heap_of(attach: work.Attach) -> Iterator[Heap]:
    board = attach.address and Attachment(attach.source, attach.address)
    heap = Heap(attach.source)
    try:
        yield heap
    finally:
        heap.end()
        del board
