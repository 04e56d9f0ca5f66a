"""Keeps a node from being given more partitions than its memory holds, whatever they cost."""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence


def within(
    owners: Sequence[str],
    before: Sequence[str],
    costs: Sequence[float],
    nbytes: Sequence[int],
    rooms: Mapping[str, float],
) -> Sequence[str]:
    """Takes its cheapest partitions off each node that is too full, back home if they fit there.

    `rooms` are the bytes of one snapshot that each node can hold. If those are too few, every
    node may have its share of what there is.
    """
    used: Counter[str] = Counter()
    for owner, size in zip(owners, nbytes, strict=True):
        used[owner] += size
    fill, slack = sum(nbytes) / (sum(rooms.values()) or 1), max(nbytes) - 1
    limits = {name: max(room, room * fill + slack) for name, room in rooms.items()}
    full = {name for name in used if used[name] > limits[name]}
    if not (full and any(nbytes)):
        return owners
    fitted = list(owners)
    # The most room first. An entry may be out of date, and is then put right when it comes up.
    takers = sorted((used[name] - limits[name], name) for name in limits if name not in full)
    crowded = (at for at, owner in enumerate(owners) if owner in full and nbytes[at])
    for at in sorted(crowded, key=lambda at: (before[at] == owners[at], costs[at] / nbytes[at])):
        if used[owners[at]] <= limits[owners[at]]:
            continue
        while takers and takers[0][0] != used[name := takers[0][1]] - limits[name]:
            heapq.heapreplace(takers, (used[name] - limits[name], name))
        for name in (before[at], *(each for _, each in takers[:1])):
            if used[name] + nbytes[at] <= limits.get(name, 0):
                used.update({owners[at]: -nbytes[at], name: nbytes[at]})
                fitted[at] = name
                break
    return fitted
