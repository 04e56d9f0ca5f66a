"""A search looks at one partition of each group, and must find what a look at all would."""

from unittest import mock

import xxhash
from hypothesis import given
from hypothesis import strategies as st

from lockstep.controller.core.recovery import inventories, search
from lockstep.protocol.control import Holding, Inventory
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import Copy, Key, Kind, Member, Phase, Plan, RunRecord, RunSpec

NAMES, PARTITIONS = ("a", "b", "c", "d"), 24


def record_of(owners):
    members = tuple(Member(name, name, 1, "", 0, 0) for name in NAMES)
    layout = Layout(0, NAMES, pack_indices(owners), ("b", "a", "d", "c"))
    return RunRecord(
        id="run",
        user="",
        submitted_at=0,
        spec=RunSpec(name="", bundle=b"", partitions=len(owners), steps=9),
        phase=Phase.RECOVERING,
        generation=2,
        attempt=1,
        plan=Plan(1, members, NAMES, (layout,)),
    )


def held_by(record, silent="", restarted=(), lacking=()):
    """Each node has steps 0 and 1 of its pair's partitions, but for those that it is `lacking`."""
    layout, answers = record.plan.layouts[0], {}
    members = {n: Member(n, n, 1 + (n in restarted), "", 0, 0) for n in NAMES if n != silent}
    for name in members:
        partitions = (*layout.partitions_of[name], *layout.partitions_of[layout.partner_of[name]])
        places = ((n, p) for n in (0, 1) for p in partitions if (name, n, p) not in lacking)
        copies = (
            Copy(Key("run", n, Kind.PIECE, p, 1), xxhash.xxh3_128_digest(bytes(n), seed=p), 1)
            for n, p in places
        )
        answers[name] = Inventory("run", 2, Holding.of(copies), False)
    return inventories.Inventories(record, answers, members, set())


def outcome(record, *faults):
    found = search.search(record, held_by(record, *faults), stale=False)
    if isinstance(found, search.Missing):
        return found
    sources = [([*map(r.source, range(PARTITIONS))], r.silent) for r in found.restores]
    return found.saved, found.live, found.lost, sources


nodes = st.sampled_from(NAMES)


@given(
    st.lists(st.integers(0, 3), min_size=PARTITIONS, max_size=PARTITIONS),
    nodes | st.just(""),
    st.sets(nodes),
    st.sets(st.tuples(nodes, st.integers(0, 1), st.integers(0, PARTITIONS - 1)), max_size=12),
)
def test_grouping_changes_no_outcome(owners, silent, restarted, lacking):
    record, faults = record_of(owners), (silent, restarted, lacking)
    grouped = outcome(record, *faults)
    with mock.patch.object(inventories, "_first_of_each_group", lambda *_: [*range(PARTITIONS)]):
        assert grouped == outcome(record, *faults)


def test_the_work_of_a_search_and_the_size_of_its_outcome_follow_the_nodes():
    record = record_of([partition // 2048 for partition in range(8192)])
    held = held_by(record, silent="a")
    assert len(held.keys(Kind.PIECE, 0, 1)) == len(NAMES)
    restores = search.search(record, held, stale=False).restores
    assert len(restores) == 2 and all(len(each.sources) < 500 for each in restores)
