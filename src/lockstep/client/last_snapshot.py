"""Brings the last saved step of a run that has ended or stopped into its output folder.

The nodes hold that step anyway, for a resume. So keeping it costs the run no time and no copy.
"""

import itertools
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from lockstep.client import lanes
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.links import LinkFailed, Links
from lockstep.errors import LockstepError
from lockstep.output import snapshots
from lockstep.output.snapshots import Writer
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Key, Kind, Member, Phase, RunRecord

_KEYS_AT_ONCE = 256
_RETRY_S = 0.25
_TIMEOUT_S = 5.0  # It doubles with each round, to pass a frozen node and yet wait for a slow disk.
_TIMEOUT_S_MAX = 20.0


class Missing(LockstepError):
    """No node that answers has some piece."""


def download(leader: Leader, record: RunRecord, out: Path, say: Callable[[str], object]) -> None:
    """Waits for silent nodes only if the run has finished. The caller holds the folder's lock."""
    finished = record.phase is Phase.FINISHED
    last = next((each for each in record.live if each.step == record.saved), None)
    if last is None:
        if finished:
            raise Missing(f"the nodes no longer hold the snapshot of step {record.saved}")
        return
    path = snapshots.path_of(out, last.step, stopped=not finished)
    if snapshots.path_of(out, last.step).exists():  # It was kept, too.
        path, finished = snapshots.path_of(out, last.step), True
    if not snapshots.is_sound(path, last.digest):
        with (
            snapshots.writing(out, last.step, stopped=not finished) as writer,
            closing(Links(leader)) as links,
        ):
            _fill(leader, links, record, writer, PATIENCE_S * finished, say)
            writer.finish(last.step, last.digest, record.spec.name, record.spec.identity)
    for step, earlier in snapshots.of_stops(out).items():
        if earlier != path and step <= last.step:
            earlier.unlink()


def _fill(
    leader: Leader,
    links: Links,
    record: RunRecord,
    writer: Writer,
    patience_s: float,
    say: Callable[[str], object],
) -> None:
    step, partitions, moved_at = record.saved, record.spec.partitions, time.monotonic()
    now = leader.ask(Inspect(record.id)).record  # A follower's record comes without its plan.
    layout = now.plan.layout(step) if now.plan.layouts and now.saved == step else None

    def holders(partition: int) -> tuple[str, ...]:
        return tuple(layout.holders(partition)) if layout else ()

    def sources(partition: int) -> tuple[Key, list[Member]]:
        planned = [members[name] for name in holders(partition) if name in members]
        return record.key(Kind.PIECE, step, partition), planned

    def tell() -> None:
        say(f"fetching the snapshot of step {step}: {writer.pieces / partitions:.0%}")

    members, timeout_s = _members(leader), _TIMEOUT_S
    tell()
    if writer.is_first_try:
        lanes.take_what_comes(leader, writer, partitions, sources, tell)
        moved_at = time.monotonic()
    while (before := writer.pieces) < partitions:
        tell()
        ahead = range(before, min(before + _KEYS_AT_ONCE, partitions))
        planned, together = next(itertools.groupby(ahead, holders))
        keys = [record.key(Kind.PIECE, step, partition) for partition in together]
        # After a recovery, any node may have a piece.
        for name in dict.fromkeys([*planned, *members]):
            if writer.pieces == before and name in members:
                try:
                    _take(links, members[name], keys, writer, timeout_s)
                except LinkFailed:
                    del members[name]
        if writer.pieces > before:
            moved_at = time.monotonic()
        elif time.monotonic() - moved_at >= patience_s:
            raise Missing(f"no node that answers has partition {before} of step {step}'s snapshot")
        else:
            time.sleep(_RETRY_S)
            members, timeout_s = _members(leader), min(2 * timeout_s, _TIMEOUT_S_MAX)


def _members(leader: Leader) -> dict[str, Member]:
    return {node.member.name: node.member for node in leader.survey().nodes if node.member.host}


def _take(links: Links, member: Member, keys: list[Key], writer: Writer, timeout_s: float) -> None:
    """As many of `keys` as the node has without a gap."""
    with suppress(Damaged):
        for manifest, chunks in links.read(member, keys, timeout_s):
            if manifest.key.partition != writer.pieces:
                return
            writer.add(manifest, chunks)
