"""Publishes what a gang's ranks have changed in their working folder, after the user's analysis.

Partition 0 first settles the names that several nodes have touched. If two have written one, the
step is saved already and must stay publishable. So it gets both files, and stops the run.
"""

import operator
import stat
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from lockstep.errors import RUN_FAILED
from lockstep.model.builder import Block, Builder
from lockstep.model.packs import Chunks
from lockstep.model.publishing import File
from lockstep.model.step import AnalysisStep, Piece
from lockstep.model.storing import Stored
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change, Changes, Claim, Claims
from lockstep.protocol.gang import CHANGES, FOLDER, INDEX, PACK, WHOLE_FILES
from lockstep.protocol.saved_folder import Index, WholeFiles, digest_of


class _Claimant(NamedTuple):
    partition: int
    claim: Claim
    has_changed: bool  # In this step.

    def rank(self) -> tuple[int, bytes, bool, int, bytes]:
        """As `Entry.rank`."""
        nbytes, digest = self.claim[:2]
        return max(nbytes, 0), digest * (nbytes > 0), self.has_changed, nbytes, digest


class _Verdict(NamedTuple):
    writer: int  # The partition whose file later ranks find.
    is_clash: bool = False
    is_whole: bool = False  # Its change would not fit what others have published.


_Verdicts = dict[bytes, _Verdict]
_Claims = tuple[int, set[bytes], bytes]
"""A partition, the names that it has changed in this step, and all its claims, still packed."""
_NO_CLAIM = Claim(-2, b"", False)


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


def claims_in(partition: int, packed: Any) -> list[_Claims]:
    if packed is None:
        return []
    own = msgspec.msgpack.decode(packed, type=Claims)
    return [(partition, {each.name for each in own.changes}, bytes(own.claims))]


def settle(everyone: list[_Claims]) -> _Verdicts:
    by_name = defaultdict[bytes, list[_Claimant]](list)
    touched = {name for _, changed, _ in everyone for name in changed}
    for partition, changed, packed in everyone if touched and everyone[1:] else ():
        claims = msgspec.msgpack.decode(packed, type=dict[bytes, Claim])
        for name in changed.union(filter(touched.__contains__, claims)):
            by_name[name].append(_Claimant(partition, claims.get(name, _NO_CLAIM), name in changed))
    return {
        name: _verdict_on([each for each in all_ if each.claim != _NO_CLAIM] or all_[:1])
        for name, all_ in sorted(by_name.items())
        if all_[1:]
    }


def _verdict_on(claimants: list[_Claimant]) -> _Verdict:
    """All may open or remove a file that one writes, and all may write the same."""
    writer = max(claimants, key=_Claimant.rank)
    others = [each.claim for each in claimants if each.claim[:2] != writer.claim[:2]]
    if any(each.nbytes > 0 or writer.claim.builds_on_earlier for each in others):
        return _Verdict(writer.partition, is_clash=True, is_whole=True)
    for each in claimants:
        if each.claim[:2] == writer.claim[:2] and not each.has_changed:  # It is published already.
            return _Verdict(each.partition)
    is_late = writer.claim.is_new and not all(each.is_new for each in others)
    return _Verdict(writer.partition, is_whole=is_late and writer.claim.nbytes > 0)


def _share_of(
    partition: int, packed: Any, state: dict[str, Any], verdicts: _Verdicts
) -> tuple[list[Change], list[bytes]]:
    if packed is None:
        return [], []
    own, alone = msgspec.msgpack.decode(packed, type=Changes), _Verdict(partition)
    share = [pair for pair in paired(own) if verdicts.get(pair[0].name, alone) == alone]
    for name, claim in own.claims.items():
        if (verdict := verdicts.get(name, alone)).is_whole and claim.nbytes > 0:
            suffix = f".from-partition-{partition}" * (verdict.writer != partition)
            data, mode = _saved_file(state, name)
            facts = digest_of(data), len(data), bool(mode & stat.S_IXUSR), ((0, len(data)),)
            share.append((Change(file_changes.with_suffix(name, suffix), *facts), data))
    return [change for change, _ in share], [data for _, data in share]


def paired(own: Changes) -> Iterator[tuple[Change, bytes]]:
    parts = filter(None, own.data)
    for change in own.changes:
        its, left = [], change.given_bytes
        while left:
            its.append(next(parts))
            left -= len(its[-1])
        yield change, b"".join(its)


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


def _as_values(changed: list[tuple[Change, Stored]], verdicts: _Verdicts) -> dict[str, Any]:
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
