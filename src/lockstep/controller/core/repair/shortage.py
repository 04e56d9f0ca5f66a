"""Compares the copies that a run's record wants with those that the disks report."""

from collections.abc import Iterator

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.placement.home_pairs import unfilled
from lockstep.protocol import replicas
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import few


def unrestored(record: RunRecord, roster: Membership) -> list[str]:
    """While copies are moving: the holders that have not reported all of theirs."""
    return [
        name for name in sorted(replicas.all_holders(record)) if _lacking(record, roster, name) != 0
    ]


def failed_searches(record: RunRecord, roster: Membership) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Each holder that has asked every source in vain, with the sources that did not answer."""
    for name in sorted(replicas.all_holders(record) & roster.up.keys()):
        search = roster.up[name].report.disk.holder_searches.get(record.id)
        if search and search.serial == record.plan.serial:
            yield name, search.failed


def describe(record: RunRecord, roster: Membership) -> str:
    """Which of a run's copies are not on two machines that are up, if any."""
    if record.phase in (Phase.UPLOADING, Phase.DELETED):
        return ""
    if record.phase is Phase.RUNNING:  # It recovers from any other loss.
        rebuilding = not record.saving and not record.degraded
        return "short of copies: its snapshots are being restored" if rebuilding else ""
    holders = sorted(replicas.all_holders(record))
    stores = (*record.keepers, *record.plan.homes.nodes)
    away = [name for name in dict.fromkeys((*holders, *stores)) if name not in roster.up]
    behind = [name for name in holders if _lacking(record, roster, name)]
    late = [name for name in _without_results(record, roster) if name in roster.up]
    findings = (
        record.degraded and "only one machine has its last snapshot",
        away and f"it has copies on {few(away)}, out of reach",
        behind and f"part of its last snapshot is missing on {few(behind)}",
        late and f"results or the program are missing on {few(late)}",
    )
    found = ", and ".join(each for each in findings if each)
    return found and f"short of copies: {found}"


def _lacking(record: RunRecord, roster: Membership, name: str) -> int | None:
    lack = roster.up[name].report.disk.lacking.get(record.id) if name in roster.up else None
    return lack.copies if lack and lack.attempt == record.attempt else None


def _without_results(record: RunRecord, roster: Membership) -> list[str]:
    """Reports trail the record, so a lack counts only if every source was asked in vain."""
    if record.plan.homes.filling is not None and not record.phase.active:
        return unfilled(record, roster, min(record.plan.homes.filling, record.published))
    names = dict.fromkeys((*record.keepers, *record.plan.homes.nodes))
    disks = {name: roster.up[name].report.disk for name in names if name in roster.up}
    return [
        name
        for name, disk in disks.items()
        if record.id in disk.keeper_searches or record.id in disk.home_searches
    ]
