"""Each node gets a compact region of the neighbour graph, at first and after every change."""

import math
import random
from collections import Counter

import pytest
from msgspec import structs

import lockstep
from lockstep.client.packing import pack
from lockstep.controller.core.placement import balance
from lockstep.controller.core.placement.geometry import Geometry
from lockstep.controller.core.runs import edits
from lockstep.protocol import client
from lockstep.protocol.layout import Topology, pack_indices, unpack_indices
from tests.scale.test_placement_at_scale import peak


def program_with(neighbours, partitions):
    return lockstep.Program(
        simulate=print, analyse=print, partitions=partitions, steps=1, neighbours=neighbours
    )


def faces_cut(shape, owners):
    """The mean over nodes, worked out from the program's own graph."""
    grid = lockstep.Grid(shape)
    faces = [at for at, offset in enumerate(grid.offsets) if sum(map(abs, offset)) == 1]
    arounds = (grid(partition, grid.size) for partition in range(grid.size))
    cut = sum(owners[p] != owners[around[at]] for p, around in enumerate(arounds) for at in faces)
    return cut / len(set(owners))


def first_layout(shape, nodes):
    costs, capacity = [1.0] * math.prod(shape), {f"n{index}": 32.0 for index in range(nodes)}
    balancer = balance.Balancer(Geometry(Topology(grid=shape), len(costs)))
    return balancer, costs, capacity, balancer.cut((), costs, capacity)


SIZES = [((10, 10, 9), 16, 101), ((6, 6, 6), 27, 24), ((32, 32, 32), 512, 96), ((24, 24), 9, 32)]


@pytest.mark.parametrize(("shape", "nodes", "faces"), SIZES)
def test_a_grid_is_cut_into_bricks(shape, nodes, faces):
    _, costs, _, owners = first_layout(shape, nodes)
    assert faces_cut(shape, owners) <= faces
    assert max(Counter(owners).values()) == math.ceil(len(costs) / nodes)


@pytest.mark.parametrize(("shape", "nodes", "faces"), SIZES)
def test_regions_stay_compact_and_level_through_a_loss_and_a_return(shape, nodes, faces):
    balancer, costs, capacity, before = first_layout(shape, nodes)
    lost = list(capacity)[3 : 4 + nodes // 32]
    left = {name: cores for name, cores in capacity.items() if name not in lost}
    during = balancer.repair(before, costs, left)
    assert balance.moved(before, during) == sum(owner in lost for owner in before)
    assert set(during) == left.keys()
    assert peak(during, costs, left) < 1.09
    assert faces_cut(shape, during) <= 1.4 * faces
    after = balancer.cut(during, costs, capacity)
    assert Counter(Counter(after).values()) == Counter(Counter(before).values())
    assert faces_cut(shape, after) <= faces


@pytest.mark.parametrize(("shape", "nodes"), [((10, 10, 9), 16), ((16, 16, 16), 64)])
def test_regions_stay_compact_while_a_spot_crosses_them(shape, nodes):
    balancer, _, capacity, owners = first_layout(shape, nodes)
    grid, noise, faces = lockstep.Grid(shape), random.Random(0), faces_cut(shape, owners)
    for step in range(12):
        hot = [math.dist(grid.cell(p), [step, step / 2, 4]) < 4 for p in range(grid.size)]
        costs = [(1 + 2 * each) * noise.uniform(0.95, 1.05) for each in hot]
        owners = balancer.cut(owners, costs, capacity)
        assert peak(owners, costs, capacity) < 1.2
        assert faces_cut(shape, owners) <= 1.35 * faces


def test_a_programs_grid_reaches_the_record():
    packed = pack(program_with(lockstep.Grid((4, 3, 2)), 24))
    record = edits.new_record(client.Submit("run", packed.spec()), "ann", 0.0)
    queued = edits.apply(client.Resume("run", topology=packed.topology), record)
    assert queued.plan.topology == Topology(grid=(4, 3, 2))
    assert queued.plan.serial != record.plan.serial
    stopped = structs.replace(queued, phase=record.phase)
    assert edits.apply(client.Resume("run"), stopped).plan == queued.plan


@pytest.mark.parametrize(
    "topology",
    [
        Topology(grid=(2, 3)),
        Topology(grid=(-2, -2)),
        Topology(order=pack_indices([0, 1, 2, 2])),
        Topology(order=b"odd"),
    ],
)
def test_a_topology_that_does_not_fit_is_refused(topology):
    spec = pack(program_with(lockstep.ring, 4)).spec()
    record = edits.new_record(client.Submit("run", spec), "ann", 0.0)
    assert "partitions" in edits.apply(client.Resume("run", topology=topology), record)


def shuffled_grid(shape):
    """A program's own function, with numbers that say nothing about places."""
    grid = lockstep.Grid(shape)
    cells = random.Random(0).sample(range(grid.size), grid.size)
    numbers = {cell: partition for partition, cell in enumerate(cells)}
    return numbers, lambda partition, count: [numbers[c] for c in grid(cells[partition], count)]


@pytest.mark.parametrize(
    ("shape", "nodes", "excess"),
    [((10, 10, 9), 16, 1.1), ((10, 10, 9), 11, 1.3), ((40, 40), 7, 1.5)],
)
def test_any_other_graph_is_cut_into_regions_nearly_as_compact(shape, nodes, excess):
    numbers, neighbours = shuffled_grid(shape)
    program = program_with(neighbours, count := len(numbers))
    topology = pack(program).topology
    assert topology == pack(program).topology
    _, costs, capacity, bricks = first_layout(shape, nodes)
    owners = balance.Balancer(Geometry(topology, count)).cut((), costs, capacity)
    by_cell = [owners[numbers[cell]] for cell in range(count)]
    assert faces_cut(shape, by_cell) <= excess * faces_cut(shape, bricks)


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5, 9, 64])
def test_stars_cliques_and_loose_partitions_get_an_order_too(count, capfd):
    for neighbours in (
        lambda partition, count: range(count) if partition == 0 else [0],
        lambda partition, count: range(count),
        lambda partition, count: [2 - partition] * (partition < 3 <= count),
    ):
        order = unpack_indices(pack(program_with(neighbours, count)).topology.order)
        assert sorted(order) == list(range(count)) or count <= 3
    assert capfd.readouterr() == ("", "")


def test_a_ring_needs_no_room_in_the_record():
    assert pack(program_with(lockstep.ring, 1000)).topology == Topology()
