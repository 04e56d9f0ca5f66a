"""Chooses a run's partners, keepers and arbiter, so that it outlasts the loss of any one rack."""

from collections.abc import Collection, Iterable, Mapping, Sequence

from lockstep.protocol.racks import Place, Racks
from lockstep.protocol.record import Member


def choose_partners(
    owners: Sequence[Member],
    stores: Mapping[str, Member],
    old: Mapping[str, str],
    racks: Racks | None = None,
) -> tuple[str, ...]:
    """An `old` partner keeps its copies, unless it is due to get another owner's.

    Without `racks`, the stores are the whole cluster.
    """
    racks = racks or Racks({name: Place(each.machine) for name, each in stores.items()}, stores)
    partners = {owner.name: racks.partner(owner.name) for owner in owners}
    busy = set(partners.values())
    for owner in partners:
        if (kept := old.get(owner, "")) not in busy and racks.may_pair(owner, kept):
            partners[owner] = kept
            busy.add(kept)
    return tuple(partners.values())


def choose_keepers(
    holding: Sequence[str], racks: Racks, preferred: Iterable[str] = ()
) -> tuple[str, ...]:
    """Two stores, of those `holding` copies if possible. With only one machine, there is one."""
    for first in (*holding, *preferred, *racks.stores):
        if first in racks.stores:
            second = next((n for n in holding if racks.may_pair(first, n)), racks.partner(first))
            return (first, second) if second else (first,)
    return ()


def choose_arbiter(
    pairs: Collection[tuple[str, ...]], preferred: Iterable[str], racks: Racks
) -> str:
    """A node in a third rack, unless the loss of any one rack leaves some pair of holders whole.

    Failing that, it is the farthest machine that holds nothing. But in a rack that is known to have
    holders it could halt the run, so there it serves only as the third of three machines.
    """
    first = min(pairs)
    if len(first) < 2 or not all(map(all, pairs)):
        return ""

    def is_apart(name: str) -> bool:
        return all(racks.are_apart(name, holder) for holder in first)

    if any(all(map(is_apart, pair)) for pair in pairs):
        return ""
    farthest = racks.away_from(first, 1 / 4)
    for name in (*preferred, farthest):
        if name in racks.stores and is_apart(name):
            return name
    holders = [name for pair in pairs for name in pair]
    count = racks.machines(holders)
    adds_a_vote = farthest and racks.machines((*holders, farthest)) > count
    return farthest if adds_a_vote and (count == 2 or not racks.are_named) else ""
