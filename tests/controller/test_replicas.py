"""Where second copies go, on large clusters and after many replacements."""

import random
from collections import Counter

import pytest

from lockstep.controller.core.placement.home_pairs import _reseat
from lockstep.controller.core.placement.replicas import (
    choose_arbiter,
    choose_keepers,
    choose_partners,
)
from lockstep.protocol.racks import BURDEN_MAX, Place, Racks
from lockstep.protocol.record import Member


def racks_of(rack_of, down=(), named=True):
    places = {name: Place(name, rack if named else "") for name, rack in rack_of.items()}
    return Racks(places, {n: Member(n, n, 0, "", 0, 0) for n in rack_of if n not in down})


def rows(*sizes):
    racks = [f"r{at}" for at, size in enumerate(sizes) for _ in range(size)]
    return {f"n{number}": rack for number, rack in enumerate(racks, 1)}


def partners_of(owners, racks, old):
    chosen = choose_partners([racks.stores[name] for name in owners], racks.stores, old, racks)
    return dict(zip(owners, chosen, strict=True))


@pytest.mark.parametrize("seed", range(6))
def test_no_rack_gets_both_copies_in_hundreds_of_replacements(seed):
    rng, named = random.Random(seed), seed % 2
    rack_of = rows(*(rng.randint(8, 16) for _ in range(8)))
    if named:  # The names then say nothing.
        rack_of = dict(zip(rack_of, rng.sample([*rack_of.values()], len(rack_of)), strict=True))
    crews = [list(rack_of), [name for name in rack_of if rack_of[name] == "r3"]]
    first = [partners_of(crew, racks_of(rack_of), {}) for crew in crews]
    runs, down = [(each, tuple(each.items()), ()) for each in first], []
    for turn in range(300):
        down = [*down[-rng.randint(1, 4) :], rng.choice([*rack_of])]
        rack = [name for name in rack_of if rack_of[name] == f"r{turn % 50}" != "r3"]
        racks = racks_of(rack_of, down + rack, named)
        for at, (partners, homes, keepers) in enumerate(runs):
            owners = [name for name in crews[at] if name in racks.stores]
            partners = partners_of(owners, racks, partners)
            homes = _reseat(homes, [*partners, *partners.values()], racks)
            keepers = choose_keepers(keepers, racks, owners)
            runs[at] = (partners, homes, keepers)
            for one, other in (*partners.items(), *homes, keepers):
                assert rack_of[one] != rack_of[other] and {one, other} <= racks.stores.keys()
            assert max(Counter(partners.values()).values()) <= 3
            arbiter = choose_arbiter(partners.items(), (), racks)
            in_all = set.intersection(*({rack_of[a], rack_of[b]} for a, b in partners.items()))
            assert not in_all or rack_of[arbiter] not in in_all
    racks, homes = racks_of(rack_of, (), named), runs[0][1]
    couples = {frozenset(pair) for pair in partners_of(crews[0], racks, {}).items()}
    assert len(couples) == (len(rack_of) + 1) // 2
    while homes != (homes := _reseat(homes, crews[0], racks)):
        pass
    assert len(set(map(frozenset, homes))) <= 1.25 * len(couples)
    assert max(Counter(name for pair in homes for name in pair).values()) <= 3


@pytest.mark.parametrize("sizes", [(1, 1), (2, 1), (4, 1), (5, 3), (24, 6, 2), (1, 9, 2), (3,) * 7])
def test_unequal_racks_share_the_burden(sizes):
    rack_of = rows(*sizes)
    partners = partners_of(list(rack_of), racks_of(rack_of), {})
    assert all(rack_of[one] != rack_of[other] for one, other in partners.items())
    least = -(-max(sizes) // (sum(sizes) - max(sizes)))
    assert max(Counter(partners.values()).values()) <= max(least, 1 + sum(sizes) % 2)


def test_the_last_machine_of_a_rack_is_not_sent_all_copies():
    rack_of = rows(32, 32)
    racks = racks_of(rack_of, down=list(rack_of)[33:])
    partners = partners_of(list(racks.stores), racks, {})
    assert max(Counter(partners.values()).values()) <= BURDEN_MAX
    assert all(racks.may_pair(*pair) for pair in partners.items())


def test_names_are_in_natural_order():
    names = [f"r{rack}n{slot}" for rack in range(1, 13) for slot in range(1, 13)]
    racks = racks_of(dict.fromkeys(sorted(names), ""))
    assert [racks.partner(name) for name in names] == names[72:] + names[:72]


def test_the_nodes_of_a_machine_go_to_those_of_one_other():
    places = {f"n{number}": Place(f"m{number // 2}") for number in range(8)}
    racks = Racks(places, places)
    assert [racks.partner(name) for name in places] == [f"n{(n + 4) % 8}" for n in range(8)]
