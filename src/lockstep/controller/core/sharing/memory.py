"""Seats runs by memory: no shared node is overbooked, and a run that was refused some runs alone.

What a run has been seen to use only makes one node better than another (`packing.py`), since it
may well do with less.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import replace

from msgspec import structs

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.sharing import packing
from lockstep.controller.core.sharing.packing import PackingRequest
from lockstep.protocol.control import Fatal, Meter
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase, RunRecord
from lockstep.words import few

MEASURED_AFTER_S = 6.0
"""By then, the nodes have weighed a run's processes at work."""

Nodes = Mapping[str, NodeState]
Parties = dict[str, PackingRequest]
Crews = dict[str, list[str]]


def stated(record: RunRecord) -> int:
    return record.spec.snapshot_bytes * SNAPSHOTS_IN_MEMORY


def with_peak(record: RunRecord, meters: Iterable[Meter]) -> RunRecord:
    peak = max((meter.peak_bytes for meter in meters), default=0)
    return structs.replace(record, peak_bytes=peak) if peak > record.peak_bytes else record


def may_fit_alone(failure: Fatal, node: str, record: RunRecord, nodes: Nodes) -> bool:
    """Whether a run that was refused memory could get it by itself, or on a larger node."""
    had = nodes[node].hello.memory_bytes if record.needs_bytes and node in nodes else 0
    largest = max((each.hello.memory_bytes for each in nodes.values()), default=0)
    return record.phase.active and max(had, record.needs_bytes) < failure.needs_bytes <= largest


def awaited(
    record: RunRecord, crew: Sequence[str], nodes: Nodes, records: Iterable[RunRecord]
) -> str:
    """Why such a run cannot begin its next attempt yet, if so."""
    if not record.needs_bytes:
        return ""
    running = (each for each in records if each.phase is Phase.RUNNING)
    others = sorted(each.id for each in running if not each.plan.workers.isdisjoint(crew))
    least = min((nodes[name].hello.memory_bytes for name in crew), default=0)
    why = f"waiting for memory: it needs nodes of {record.needs_bytes / 1e9:.2f} GB to itself"
    return f"{why}, without {few(others)}" if others else why * (least < record.needs_bytes)


def seat(
    records: Sequence[RunRecord], parties: Parties, nodes: Nodes, shunned: Set[str]
) -> tuple[Parties, Crews]:
    """Runs that overbook a node together get more nodes, and so need less of each."""
    parties = _with_reservations(records, parties, nodes)
    while True:
        crews = packing.seat(parties, nodes, shunned)
        wider = {}
        for record in (each for runs in _overbooked(records, crews, nodes) for each in runs):
            spec, party = record.spec, parties[record.id]
            most = min(len(nodes.keys() - party.barred), spec.partitions)
            if (size := min(2 * party.size, most, spec.nodes_max or most)) > party.size:
                wider[record.id] = _resized(party, size)
        if not wider:
            return parties, crews
        parties = parties | wider


def misfit(records: Sequence[RunRecord], crews: Crews, nodes: Nodes) -> str:
    """The first queued run that would take memory which an earlier run has, or waits for."""
    overbooked = _overbooked(sorted(records, key=lambda r: not r.phase.active), crews, nodes)
    largest = max(node.hello.memory_bytes for node in nodes.values())
    late = {record.id for runs in overbooked for record in runs[1:]}
    alone = [r for r in records if 0 < r.needs_bytes <= largest and r.phase.active]
    sharing = [record for record in records if record.phase.active and not record.needs_bytes]
    for record in (each for each in records if not each.phase.active):
        waiting = (each for each in alone if not crews[each.id])
        keeps_out = any(_keeps_out(record, each, sharing, nodes) for each in waiting)
        if record.id in late or keeps_out or (alone and not crews[record.id]):
            return record.id
        sharing.append(record)
    return ""


def _keeps_out(
    record: RunRecord, waiting: RunRecord, sharing: Sequence[RunRecord], nodes: Nodes
) -> bool:
    """Whether a run and the others that have passed a waiting one could deny it a node."""
    later = [each for each in sharing if each.submitted_at > waiting.submitted_at]
    spare = _spare([*later, record], nodes)
    return not any(waiting.needs_bytes <= n.hello.memory_bytes <= spare for n in nodes.values())


def _spare(sharing: Sequence[RunRecord], nodes: Nodes) -> int:
    """The memory that these runs can do without."""
    there_is = sum(node.hello.memory_bytes for node in nodes.values())
    return there_is - max(sum(map(stated, sharing)), bool(sharing))


def _overbooked(records: Sequence[RunRecord], crews: Crews, nodes: Nodes) -> list[list[RunRecord]]:
    """The runs of each shared node that does not hold their snapshots, in the order given."""
    tenants, booked = defaultdict[str, list[RunRecord]](list), Counter[str]()
    for record in filter(stated, records):
        room = sum(nodes[name].hello.memory_bytes for name in crews[record.id])
        for name in crews[record.id]:
            tenants[name].append(record)
            booked[name] += stated(record) * nodes[name].hello.memory_bytes // room
    full = (name for name, nbytes in booked.items() if nbytes > nodes[name].hello.memory_bytes)
    return [tenants[name] for name in full if len(tenants[name]) > 1]


def _with_reservations(records: Sequence[RunRecord], parties: Parties, nodes: Nodes) -> Parties:
    """Other runs make way, as far as the nodes that are left hold those that are running."""
    active = [record for record in records if record.phase.active]
    sharing = [record for record in active if not record.needs_bytes]
    if len(sharing) == len(active):
        return parties
    free = {name: node.hello.memory_bytes for name, node in nodes.items()}
    spare = _spare(sharing, nodes)
    tenants = Counter(name for party in parties.values() for name in party.crew)
    reserved = dict[str, set[str]]()
    alone = (record for record in active if record.needs_bytes)
    for record in sorted(alone, key=lambda each: each.phase is not Phase.RUNNING):
        party, own = parties[record.id], reserved.setdefault(record.id, set())
        for name in sorted(free, key=lambda n: (n not in party.crew, tenants[n])):
            is_wanted = len(own) < max(party.size, len(party.crew)) and name not in party.barred
            if is_wanted and record.needs_bytes <= free[name] <= spare:
                own.add(name)
                spare -= free.pop(name)
    return {run: _only_on(reserved.get(run, free.keys()), p, nodes) for run, p in parties.items()}


def _only_on(names: Set[str], party: PackingRequest, nodes: Nodes) -> PackingRequest:
    return replace(
        _resized(party, max(1, min(party.size, len(names)))),
        crew=[name for name in party.crew if name in names],
        kept=party.kept & names,
        barred=party.barred | (nodes.keys() - names),
    )


def _resized(party: PackingRequest, size: int) -> PackingRequest:
    part = party.size / size
    return replace(
        party, size=size, claim=party.claim * part, memory_bytes=party.memory_bytes * part
    )
