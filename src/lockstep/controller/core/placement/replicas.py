"""Chooses who keeps second copies and results: always on another machine."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from lockstep.protocol.record import Member


def choose_partners(
    owners: Sequence[Member], stores: Mapping[str, Member], old: Mapping[str, str]
) -> tuple[str, ...]:
    """Pairs machines, so that of all double failures only those within a pair lose data.

    A partner stays while it can. A machine without one borrows the least burdened.
    """
    partners = {
        owner.name: partner.name
        for owner in owners
        if (partner := stores.get(old.get(owner.name, ""))) and partner.machine != owner.machine
    }
    paired = {o.machine: stores[partners[o.name]].machine for o in owners if o.name in partners}
    burden = Counter(partners.values())
    backing = Counter(paired.values())
    nodes_of: defaultdict[str, list[str]] = defaultdict(list)
    for member in stores.values():
        nodes_of[member.machine].append(member.name)
    working = dict.fromkeys(owner.machine for owner in owners if owner.machine in nodes_of)
    single = [machine for machine in working if machine not in paired]
    for one, other in zip(single[::2], single[1::2], strict=False):
        paired[one], paired[other] = other, one
        backing.update((one, other))
    for owner in owners:
        if owner.name in partners:
            continue
        if owner.machine not in paired:
            others = [machine for machine in nodes_of if machine != owner.machine]
            if not others:
                continue
            paired[owner.machine] = min(others, key=lambda m: (m not in working, backing[m]))
            backing[paired[owner.machine]] += 1
        partners[owner.name] = min(nodes_of[paired[owner.machine]], key=burden.__getitem__)
        burden[partners[owner.name]] += 1
    return tuple(partners.get(owner.name, "") for owner in owners)


def choose_keepers(preferred: Iterable[str], stores: Mapping[str, Member]) -> tuple[str, ...]:
    """The first two on distinct machines, or one if there is only one machine."""
    by_machine: dict[str, str] = {}
    for names in (preferred, stores):
        for name in names:
            if name in stores and len(by_machine) < 2:
                by_machine.setdefault(stores[name].machine, name)
    return tuple(by_machine.values())


def choose_arbiter(
    holders: Iterable[str], preferred: Iterable[str], stores: Mapping[str, Member]
) -> str:
    """A node on a third machine, if the holders are on just two and there is one."""
    taken = {stores[name].machine for name in holders if name in stores}
    names = (name for name in (*preferred, *stores) if name in stores and len(taken) == 2)
    return next((name for name in names if stores[name].machine not in taken), "")
