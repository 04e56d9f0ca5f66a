"""Compares the copies that a run's record wants with those that the disks report."""

from collections.abc import Iterable, Iterator
from typing import Any

from lockstep.controller.core.membership.nodes import Membership, NodeState
from lockstep.controller.core.placement.home_pairs import unfilled
from lockstep.protocol import homes, replicas
from lockstep.protocol.control import REPORT_EVERY_S, Disk, Search
from lockstep.protocol.record import LAG_STEPS_MAX, Kind, Phase, RunRecord
from lockstep.words import few

_NO_NEW_STEP = "no new step is saved until they are there"
_LEARNING_S = 4 * REPORT_EVERY_S  # To get a record, look at the disk, and report.


def unrestored(record: RunRecord, membership: Membership) -> list[str]:
    """While copies are moving: the holders that have not reported all of theirs."""
    return [
        name
        for name in sorted(replicas.all_holders(record))
        if _lacking(record, membership, name) != 0
    ]


def failed_searches(record: RunRecord, membership: Membership) -> Iterator[tuple[str, Search]]:
    """Each holder that has asked every source in vain."""
    for name in sorted(replicas.all_holders(record) & membership.up.keys()):
        search = membership.up[name].report.disk.holder_searches.get(record.id)
        if search and search.serial == record.plan.serial:
            yield name, search


def describe(record: RunRecord, membership: Membership, now: float) -> str:
    """Which of a run's copies may not be on two machines that are up. Silence means none."""
    if record.phase in (Phase.UPLOADING, Phase.DELETED):
        return ""
    holders = sorted(replicas.all_holders(record))
    stores = [*dict.fromkeys((*holders, *record.keepers, *record.plan.homes.nodes))]
    if membership.warming_up(now):
        return "its copies are being checked" * (record.published >= 0)
    late = _without_results(record, membership)
    findings: list[Any] = [
        late and f"results, kept snapshots or the program are missing on {few(late)}"
    ]
    if record.phase is Phase.RUNNING:  # It recovers from any other loss.
        what = "copies" if record.plan.lost else "snapshots"
        is_waiting = not (record.saving or record.degraded)
        findings += [is_waiting and (_NO_NEW_STEP if late else f"its {what} are being restored")]
    else:
        away = [name for name in stores if name not in membership.up]
        behind = [name for name in holders if _lacking(record, membership, name)]
        findings += [
            record.degraded and "only one machine has its last snapshot",
            away and f"it has copies on {few(away)}, out of reach",
            (near := _in_one_rack(record, membership)) and f"{few(near)} are in one rack",
            behind and f"part of its last snapshot is missing on {few(behind)}",
        ]
    cramped = (name for name in stores if name in membership.without_room and name in membership.up)
    full = [name for name in cramped if record.id in membership.up[name].report.disk.without_room]
    if full and (late or record.phase is not Phase.RUNNING):
        findings.append(f"the disk of {few(full)} is full")
    if found := ", and ".join(each for each in findings if each):
        return f"short of copies: {found}"
    filling = _filling(record, membership)
    unsure = [
        name
        for name in stores
        if name in membership.up
        and (name in filling or _is_unsure(record, membership.up[name], now))
    ]
    return f"its copies on {few(unsure)} are being checked" if unsure else ""


def lost_program(record: RunRecord, membership: Membership) -> str:
    """Says so if every keeper and worker that is up has sought the program in vain."""
    names = {*record.keepers, *(record.plan.workers if record.phase.active else ())}
    disks = [membership.up[name].report.disk for name in names if name in membership.up]
    if not disks or any(record.id not in each.without_program for each in disks):
        return ""
    remedy = f"`lockstep resume {record.id} FILE` uploads it again"
    return f"waiting for its program, which no node that is up has: {remedy}"


def lost_result(record: RunRecord, membership: Membership) -> str:
    """A result that each of its keepers, or of its homes, has sought in vain if it is up."""
    stores = (name for name in (*record.keepers, *record.plan.homes.nodes) if name in membership.up)
    missing = {name: membership.up[name].report.disk.missing.get(record.id) for name in stores}
    for step in sorted({step for step in missing.values() if step is not None}):
        spread = step <= homes.spread_through(record)
        key = record.key(Kind.RESULT, step, 0)
        holders = homes.homes_of(record, key) if spread else record.keepers
        if {missing[name] for name in holders if name in missing} == {step}:
            disks = [membership.up[name].report.disk for name in holders if name in missing]
            if unsure := _unsure_sources(record, disks):
                return f"result {step} may be only on {few(unsure)}, whose disk gives errors"
            return f"result {step} has no good copy on any node that is up"
    return ""


def _unsure_sources(record: RunRecord, disks: Iterable[Disk]) -> list[str]:
    searches = (
        s.get(record.id) for each in disks for s in (each.keeper_searches, each.home_searches)
    )
    return sorted({name for search in searches if search for name in search.unsure})


def _in_one_rack(record: RunRecord, membership: Membership) -> list[str]:
    """Two stores of the same copies, if the leader is about to move those further apart."""
    plan, racks = record.plan, membership.racks()
    of_pieces = (pair for layout in plan.layouts for pair in layout.partner_of.items())
    for pair in (record.keepers, *plan.homes.pairs, *of_pieces):
        are_stores = len(pair) == 2 and all(name in racks.stores for name in pair)
        if are_stores and not racks.may_pair(*pair):
            return sorted(pair)
    return []


def _is_unsure(record: RunRecord, node: NodeState, now: float) -> bool:
    """A node that has just come may not know yet that it should have some."""
    disk = node.report.disk
    if record.published >= 0 and now - node.greeted_at < _LEARNING_S:
        return True
    if node.member.name in record.keepers and record.published >= 0:
        wanted = -1 if record.phase is Phase.RUNNING else record.published  # Reports trail a run.
        if disk.archived.get(record.id, -2) < wanted:
            return True
    return record.id in disk.catching_up


def _lacking(record: RunRecord, membership: Membership, name: str) -> int | None:
    lack = membership.up[name].report.disk.lacking.get(record.id) if name in membership.up else None
    return lack.copies if lack and lack.attempt == record.attempt else None


def _filling(record: RunRecord, membership: Membership) -> list[str]:
    """The keepers and homes that have not reported their new share yet."""
    if (filling := record.plan.homes.filling) is None:
        return []
    # Reports trail an active run, which sends its later steps to the new ones anyway.
    step = min(filling - (LAG_STEPS_MAX + 1) * record.phase.active, record.published)
    if step < 0 and record.phase.active:
        return []
    return [name for name in unfilled(record, membership, step) if name in membership.up]


def _without_results(record: RunRecord, membership: Membership) -> list[str]:
    """Reports trail the record, so a lack counts only if a source is away, or all were asked."""
    sources = {*record.archives, *record.plan.homes.former}
    if sources - membership.up.keys() and (filling := _filling(record, membership)):
        return filling
    names = dict.fromkeys((*record.keepers, *record.plan.homes.nodes))
    disks = {name: membership.up[name].report.disk for name in names if name in membership.up}
    return [
        name
        for name, disk in disks.items()
        if record.id in disk.keeper_searches
        or (record.id in disk.without_room and record.id in disk.catching_up)
        or (record.id in disk.home_searches and disk.home_searches[record.id].in_vain)
    ]
