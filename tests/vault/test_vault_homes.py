"""Results and kept pieces on their way to their homes, and deleted runs on their way out."""

import pytest

from lockstep.errors import LockstepError
from lockstep.net.credentials import Role
from lockstep.net.vault_client import Unavailable
from lockstep.protocol import vault as v
from lockstep.protocol.control import Search
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.record import Homes, Kind, Phase, Plan
from tests.vault.harness import (
    BUNDLE,
    BUNDLE_DIGEST,
    RUN,
    flip,
    key,
    noise,
    packed_result,
    record,
    until,
)
from tests.vault.test_vault_results import follow

STEPS = 20


def house(nodes, pairs, serial=1, told=None, **fields):
    """The first two nodes are the keepers. Results up to step 15 are due at their homes."""
    names = tuple((one.name, other.name) for one, other in pairs)
    homes = Homes(serial, names, 4, tuple(node.name for node in nodes), STEPS)
    plan = Plan(members=tuple(node.member for node in nodes), homes=homes)
    for node in told or nodes:
        node.keep(STEPS - 1, nodes=nodes[:2], plan=plan, **fields)


def results(node):
    with node.client() as client:
        keys = [key(step, kind=Kind.RESULT) for step in range(STEPS)]
        return [manifest.key.step for manifest, _ in client.copies(keys)]


def pieces(node):
    with node.client() as client:
        keys = [key(10, partition, kind=Kind.KEPT) for partition in range(64)]
        return [manifest.key.partition for manifest, _ in client.copies(keys)]


@pytest.fixture
def nodes(lab):
    nodes = [lab.node() for _ in range(4)]
    for keeper in nodes[:2]:
        for step in range(STEPS):
            keeper.write_result(step, nbytes=size(step))
    return nodes


def size(step):
    return 2_000_000 if step == 5 else 100


def everything(node):
    return follow(node, 0, STEPS) == [packed_result(n, nbytes=size(n)) for n in range(STEPS)]


def test_keepers_hand_old_results_over_and_still_serve_them(nodes):
    a, b, c, d = nodes
    house(nodes, [(a, b), (c, d)])
    own, handed = [0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15]
    until(lambda: results(a) == results(b) == [*own, 16, 17, 18, 19])
    assert results(c) == results(d) == handed
    assert not list(a.folder.rglob("large/*"))
    until(lambda: all(node.disk.filled == {RUN: (1, STEPS - 1)} for node in nodes))
    assert a.restart().opened.disk.archived == {RUN: STEPS - 1}
    assert everything(a)
    c.freeze()
    assert everything(b)
    c.kill()
    d.kill()
    with pytest.raises(Unavailable, match="result of step 4"):
        everything(b)


def test_a_node_that_has_handed_its_rows_over_returns_their_space(lab):
    a, b, c, d = nodes = [lab.node() for _ in range(4)]
    for step in range(56):
        a.write_result(step, nbytes=1_000_000)
    homes = Homes(1, ((c.name, d.name),), 4)
    plan = Plan(members=tuple(node.member for node in nodes), homes=homes)
    for node in (a, c, d):
        node.keep(55, nodes=[a, b], plan=plan, phase=Phase.FINISHED)
    until(lambda: (a.folder / "runs" / RUN / "results/results.db").stat().st_size < 6_000_000)
    assert follow(a, 51, 2) == [packed_result(step, nbytes=1_000_000) for step in (51, 52)]


def test_a_keeper_lets_go_only_when_both_homes_have_a_good_copy(nodes):
    a, b, c, d = nodes
    house(nodes, [(c, d)], told=[a, b, c])
    until(lambda: results(c) == list(range(16)))
    assert results(a) == results(b) == list(range(STEPS))
    flip(c.folder, needle := noise(size(5), 5)[1000:1016])
    house(nodes, [(c, d)], told=[d])
    until(lambda: results(a) == results(b) == [16, 17, 18, 19])
    d.kill()
    assert any(needle in path.read_bytes() for path in c.folder.rglob("large/*"))
    assert everything(a)


def test_a_node_that_is_no_home_vouches_for_nothing(nodes):
    a, b, c, d = nodes
    house(nodes, [(a, c), (c, d)], told=[a])
    keys = [key(step, kind=Kind.RESULT) for step in (0, 4)]
    with a.client(b.name, Role.NODE) as client:
        assert client.vouch(keys) == keys[:1]
    with a.client() as client, pytest.raises(LockstepError, match="only a node"):
        client.vouch(keys)


def test_a_new_home_gets_kept_pieces_and_the_old_one_drops_them(nodes):
    a, b, c, d = nodes
    keeping = {"keeping": ((1, 10),)}
    for partition in range(64):
        data = noise(1_500_000 if partition == 40 else 1000, partition)
        for home in (a, b) if partition < 32 else (b, c):
            home.write(key(10, partition, kind=Kind.KEPT), atoms=data)
    house(nodes, [(a, b), (b, c)], **keeping)
    until(lambda: c.disk.filled == {RUN: (1, STEPS - 1)})
    house(nodes, [(a, d), (d, c)], serial=2, **keeping)
    until(lambda: pieces(b) == [])
    assert [pieces(node) for node in (a, c, d)] == [[*range(32)], [*range(32, 64)], [*range(64)]]


def test_a_result_that_has_turned_up_is_not_reported_while_a_kept_piece_is_gone(lab):
    nodes = a, b, c, d = [lab.node() for _ in range(4)]
    for step in range(1, STEPS):
        a.write_result(step)
    house(nodes, [(c, d)], keeping=((1, 10),))
    until(lambda: c.disk.missing == {RUN: 0})
    b.write_result(0)
    until(lambda: not c.disk.missing)


def test_a_program_travels_down_a_tree_of_workers(lab):
    keeper, *workers = nodes = [lab.node() for _ in range(6)]
    plan = Plan(members=tuple(n.member for n in nodes), crew=tuple(n.name for n in workers))
    for node in nodes:
        node.keep(nodes=[keeper], plan=plan)
    with keeper.client() as client:
        client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    assert isinstance(workers[0].call(v.Unpack(RUN, BUNDLE_DIGEST)), v.Unpacked)
    keeper.freeze()
    with workers[4].client() as client:
        assert isinstance(workers[4].call(v.Unpack(RUN, BUNDLE_DIGEST)), v.Unpacked)
        assert b"".join(client.open_bundle(RUN, BUNDLE_DIGEST, patient=True)) == BUNDLE


@pytest.mark.parametrize("phase", [Phase.DELETED, Phase.RUNNING])
def test_nothing_is_left_of_a_deleted_run_and_no_late_copy_brings_it_back(lab, phase):
    node, late = lab.node(), lab.node()
    for run, number in ((RUN, 0), ("other", 1)):
        node.keep(run=run, admitted_as=("series", number))
        node.write(key(0, run=run), a=b"piece")
    node.keep(phase=phase, admitted_as=("series", 0))
    node.do(v.KeepDeletions(deletions := Deletions.of([("series", 0)])))
    until(lambda: not list(node.folder.rglob(f"{RUN}*")))
    late.do(v.KeepRecord(record(admitted_as=("series", 0))))
    assert isinstance(late.call(v.Send(key(1), 1, node.member, late.blobs(a=b"late"))), v.Failed)
    opened = node.restart().opened
    assert ([each.id for each in opened.records], opened.deletions) == (["other"], deletions)
    assert not opened.disk.unrecorded and node.survey(run="other")[0]


def test_a_vault_says_whom_it_has_asked_in_vain(lab):
    a, b, c, d = nodes = [lab.node() for _ in range(4)]
    for step in set(range(STEPS)) - {2, 17}:
        a.write_result(step)
    d.kill()
    house(nodes, [(b, c)], told=[a, b, c])
    until(lambda: c.disk.home_searches == {RUN: Search(1, STEPS - 1, (d.name,))})
    until(lambda: b.disk.keeper_searches == {RUN: Search(1, STEPS - 1, ())})
    assert results(b) == [*results(c), 16, 18, 19] == sorted(set(range(STEPS)) - {2, 17})
    for step in (2, 17):
        a.write_result(step)
    until(lambda: not (c.disk.home_searches or b.disk.keeper_searches))
