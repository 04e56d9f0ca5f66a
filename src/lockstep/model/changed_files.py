"""Publishes what a gang's ranks have changed in their working folder, after the user's analysis."""

import operator
import os
from collections import defaultdict
from typing import Any

import msgspec

from lockstep.errors import ProgramError
from lockstep.model.builder import Builder
from lockstep.model.publishing import File
from lockstep.model.step import AnalysisStep, Piece
from lockstep.model.storing import Stored
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change, Changes, Claim
from lockstep.protocol.gang import CHANGES, FOLDER

_OfNode = tuple[dict[bytes, Claim], dict[bytes, tuple[Change, Stored]]]


def declare(recorder: Builder, step: AnalysisStep, piece: Piece) -> None:
    if FOLDER not in piece:  # Every partition has it, or none.
        return
    first, packed = len(recorder.graph.tasks), None
    if CHANGES in piece:
        packed = recorder.known(piece[CHANGES])
        recorder.graph.given[CHANGES] = packed.slot
    heads, data = recorder.call("files", _split, (packed,), outputs=2)
    [own] = recorder.call("files", _with_data, (heads, step.store(data)))
    nodes = step._reduce(step._next_label("the ranks' files"), operator.add, own)
    if step.partition == 0:
        step._published.append((None, recorder.call("files", _as_values, (nodes,))[0]))
    for task in recorder.graph.tasks[first:]:
        task.builtin = True


def _split(packed: bytes | None) -> tuple[Changes | None, list[bytes]]:
    if packed is None:
        return None, []
    changes = msgspec.msgpack.decode(packed, type=Changes)
    return Changes(changes.claims, changes.changes, []), changes.data


def _with_data(heads: Changes | None, data: list[Stored]) -> list[_OfNode]:
    if heads is None:
        return []
    return [(heads.claims, {c.name: (c, d) for c, d in zip(heads.changes, data, strict=True)})]


def _as_values(nodes: list[_OfNode]) -> dict[str, Any]:
    claimants = defaultdict[bytes, list[_OfNode]](list)
    for node in nodes:
        for name in node[0]:
            claimants[name].append(node)
    found = (_writer(name, claimants[name])[1].get(name) for name in sorted(claimants))
    if not (changed := [*filter(None, found)]):
        return {}
    head = file_changes.head_of([change for change, _ in changed])
    parts = (part for _, data in changed for part in data.parts)
    file = File(Stored(changed[0][1].step, (head, *parts)), file_changes.SUFFIX)
    return {file_changes.VALUE: file}


def _writer(name: bytes, nodes: list[_OfNode]) -> _OfNode:
    """The other nodes may only have opened or removed the file, or have written the same."""
    writer = max(nodes, key=lambda node: (node[0][name].nbytes, name in node[1]))
    kept = writer[0][name]
    for claim in (node[0][name] for node in nodes):
        if claim.digest != kept.digest and (claim.nbytes > 0 or kept.builds_on_earlier):
            raise ProgramError(
                f"ranks on two nodes have each written a {os.fsdecode(name)}. Let one rank write "
                "it, or let main() change to a folder that all nodes share, with os.chdir()"
            )
    return writer
