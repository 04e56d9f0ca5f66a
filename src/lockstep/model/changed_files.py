"""Publishes what a gang's ranks have changed in their working folder, after the user's analysis.

Partition 0 first settles the names that several nodes have touched. If two have written one, the
step is saved already and must stay publishable. So it gets both files, and stops the run.
"""

import operator
from collections import defaultdict
from typing import Any, NamedTuple

import msgspec

from lockstep.errors import RUN_FAILED
from lockstep.model.builder import Block, Builder
from lockstep.model.publishing import File
from lockstep.model.step import AnalysisStep, Piece
from lockstep.model.storing import Stored
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change, Changes, Claim, Files
from lockstep.protocol.gang import CHANGES, FOLDER


class _Claimant(NamedTuple):
    partition: int
    claim: Claim
    has_changed: bool  # In this step.


class _Verdict(NamedTuple):
    writer: int  # The partition whose file later ranks find.
    is_clash: bool


_Verdicts = dict[bytes, _Verdict]


def declare(recorder: Builder, step: AnalysisStep, piece: Piece) -> None:
    if FOLDER not in piece:  # Every partition has it, or none.
        return
    first = len(recorder.graph.tasks)

    def given(name: str) -> Block:
        recorder.graph.given[name] = (block := recorder.known(piece[name])).slot
        return block

    def joined(block: Block) -> Block:
        return step._reduce(step._next_label("the ranks' files"), operator.add, block)

    changes, files = (given(CHANGES), given(FOLDER)) if CHANGES in piece else (None, None)
    [claims] = recorder.call("files", _claims_in, (step.partition, changes))
    [verdicts] = recorder.call("files", _settle, (joined(claims),))
    verdicts = step._broadcast(step._next_label("the ranks' files"), verdicts)
    arguments = step.partition, changes, files, verdicts
    heads, data = recorder.call("files", _share_of, arguments, outputs=2)
    [own] = recorder.call("files", _with_data, (heads, step.store(data)))
    [values] = recorder.call("files", _as_values, (joined(own), verdicts))
    if step.partition == 0:
        step._published.append((None, values))
    for task in recorder.graph.tasks[first:]:
        task.builtin = True


def _claims_in(partition: int, packed: bytes | None) -> list[tuple[bytes, _Claimant]]:
    if packed is None:
        return []
    changes = msgspec.msgpack.decode(packed, type=Changes)
    changed = {each.name for each in changes.changes}
    return [(n, _Claimant(partition, claim, n in changed)) for n, claim in changes.claims.items()]


def _settle(claims: list[tuple[bytes, _Claimant]]) -> _Verdicts:
    """All may open or remove a file that one writes, and all may write the same."""
    by_name, verdicts = defaultdict[bytes, list[_Claimant]](list), {}
    for name, claimant in claims:
        by_name[name].append(claimant)
    for name, nodes in by_name.items():
        if nodes[1:] and any(each.has_changed for each in nodes):
            writer = max(nodes, key=lambda each: (*each.claim[:2], each.has_changed))
            others = (each.claim for each in nodes if each.claim.digest != writer.claim.digest)
            is_clash = any(each.nbytes > 0 or writer.claim.builds_on_earlier for each in others)
            verdicts[name] = _Verdict(writer.partition, is_clash)
    return verdicts


def _share_of(
    partition: int, packed: bytes | None, state: bytes | None, verdicts: _Verdicts
) -> tuple[list[Change], list[bytes]]:
    if packed is None or state is None:
        return [], []
    own = msgspec.msgpack.decode(packed, type=Changes)
    alone = _Verdict(partition, False)
    pairs = zip(own.changes, own.data, strict=True)
    share = [pair for pair in pairs if verdicts.get(pair[0].name, alone) == alone]
    if clashes := [name for name in own.claims if verdicts.get(name, alone).is_clash]:
        files = msgspec.msgpack.decode(state, type=Files)
        for name in (each for each in clashes if each in files and files[each].data):
            suffix = f".from-partition-{partition}".encode() * (verdicts[name].writer != partition)
            share.append(file_changes.between(name + suffix, b"", files[name]))
    return [change for change, _ in share], [data for _, data in share]


def _with_data(changes: list[Change], data: list[Stored]) -> list[tuple[Change, Stored]]:
    return [*zip(changes, data, strict=True)]


def _as_values(changed: list[tuple[Change, Stored]], verdicts: _Verdicts) -> dict[str, Any]:
    if not changed:
        return {}
    changed = sorted(changed, key=lambda pair: pair[0].name)
    head = file_changes.head_of([change for change, _ in changed])
    parts = (part for _, data in changed for part in data.parts)
    file = File(Stored(changed[0][1].step, (head, *parts)), file_changes.SUFFIX)
    values: dict[str, Any] = {file_changes.VALUE: file}
    if clashes := [name for name, each in verdicts.items() if each.is_clash]:
        values[RUN_FAILED] = (
            f"ranks on two nodes have each written a {min(clashes).decode(errors='replace')}. "
            "written/ has each, and later ranks find the largest. Let one rank write it, or let "
            "main() change to a folder that all nodes share, with os.chdir()"
        )
    return values
