"""Publishes what a gang's ranks have changed in their working folder, after the user's analysis.

Partition 0 first settles the names that several nodes have touched. If two have written one, the
step is saved already and must stay publishable. So it gets both files, and stops the run.
"""

import operator
import stat
from typing import Any

import msgspec

from lockstep.errors import RUN_FAILED
from lockstep.model.builder import Block, Builder
from lockstep.model.claims import Verdict, Verdicts, claims_in, paired, settle
from lockstep.model.packs import Chunks
from lockstep.model.publishing import File
from lockstep.model.step import AnalysisStep, Piece
from lockstep.model.storing import Stored
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change, Changes
from lockstep.protocol.gang import CHANGES, FOLDER, INDEX, PACK, WHOLE_FILES
from lockstep.protocol.saved_folder import Index, WholeFiles, digest_of


def declare(recorder: Builder, step: AnalysisStep, piece: Piece) -> None:
    if INDEX not in piece and WHOLE_FILES not in piece:  # Every partition has it, or none.
        return
    first = len(recorder.graph.tasks)

    def given(name: str) -> Block:
        recorder.graph.given[name] = (block := recorder.known(piece[name])).slot
        return block

    def joined(block: Block) -> Block:
        return step._reduce(step._next_label("the ranks' files"), operator.add, block)

    changes = given(CHANGES) if CHANGES in piece else None
    [claims] = recorder.call("files", claims_in, (step.partition, changes))
    [verdicts] = recorder.call("files", settle, (joined(claims),))
    verdicts = step._broadcast(step._next_label("the ranks' files"), verdicts)
    if changes is None:  # It waits for no other partition, so the result needs no round trip.
        own, step._stored = claims, step._stored or {}
    else:
        files = {name: given(name) for name in sorted(piece) if name.startswith(FOLDER)}
        arguments = step.partition, changes, files, verdicts
        heads, data = recorder.call("files", _share_of, arguments, outputs=2)
        [own] = recorder.call("files", _with_data, (heads, step.store(data)))
    [values] = recorder.call("files", _as_values, (joined(own), verdicts))
    if step.partition == 0:
        step._published.append((None, values))
    for task in recorder.graph.tasks[first:]:
        task.builtin = True


def _share_of(
    partition: int, packed: Any, state: dict[str, Any], verdicts: Verdicts
) -> tuple[list[Change], list[bytes]]:
    if packed is None:
        return [], []
    own, alone = msgspec.msgpack.decode(packed, type=Changes), Verdict(partition)
    share = [pair for pair in paired(own) if verdicts.get(pair[0].name, alone) == alone]
    for name, claim in own.claims.items():
        if (verdict := verdicts.get(name, alone)).is_whole and claim.nbytes > 0:
            suffix = f".from-partition-{partition}" * (verdict.writer != partition)
            data, mode = _saved_file(state, name)
            facts = digest_of(data), len(data), bool(mode & stat.S_IXUSR), ((0, len(data)),)
            share.append((Change(file_changes.with_suffix(name, suffix), *facts), data))
    return [change for change, _ in share], [data for _, data in share]


def _saved_file(state: dict[str, Any], name: bytes) -> tuple[bytes, int]:
    """Its bytes and its mode."""
    if WHOLE_FILES in state:
        file = msgspec.msgpack.decode(state[WHOLE_FILES], type=WholeFiles)[name]
        return file.data or b"", file.mode
    index = msgspec.msgpack.decode(state[INDEX], type=Index)
    chunks, entry = Chunks(index.packs, lambda pack: state[PACK + pack]), index.entries[name]
    return b"".join(map(chunks.read, entry.digests())), entry.mode


def _with_data(changes: list[Change], data: list[Stored]) -> list[tuple[Change, Stored]]:
    return [*zip(changes, data, strict=True)]


def _as_values(changed: list[tuple[Change, Stored]], verdicts: Verdicts) -> dict[str, Any]:
    if not changed:
        return {}
    changed = sorted(changed, key=lambda pair: (not pair[0].source, pair[0].name))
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
