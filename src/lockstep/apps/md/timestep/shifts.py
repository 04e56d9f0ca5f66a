"""At every renewal, a crew shifts the cuts between its tiles towards equal costs.

Cores change their speed within a second, and so do the costs of an uneven system. Each tile reports
its cost, and how its atoms lie behind its faces. From those, all workers find the same new cuts.
They cost nothing more, since a renewal deals the atoms anyway.
"""

from lockstep.apps.kernels.kernel import Kernel, Reals, also_compiled, inlined, unsigned
from lockstep.apps.md.timestep.crew import LINE, SIZE, STALLED, WORKER
from lockstep.apps.md.timestep.division import CORNER, HIGH, LENGTH, LOW, PERIOD, REACH
from lockstep.apps.md.timestep.tile import (
    ADDING,
    BUSY_NS,
    COST_MAX_NS,
    COST_NS,
    HELPED_NS,
    LINKS,
    MOVING,
    TERMS,
    TIMED,
    Tile,
    TileIn,
)
from lockstep.apps.md.timestep.tile_boxes import AXIS, TILES, TOUCHING, Tiled, TiledIn

_LAYERS = 32  # Together they are as deep as the lists reach. They must resolve a lattice's planes.
REPORT = LINE + 6 * _LAYERS
"""A tile's cost, and from `LINE` on the share of its atoms in each layer behind each face."""
_COUNTED_MAX = 1024
_BOLDNESS = 0.3  # The share of a difference that one shift takes away. Much of it is noise.
_STALL, _MEMORY = 1.3, 4  # A timestep counts so much at most, of the mean of about so many.


@inlined
def note_cost(tile: Tile) -> None:
    """Of the timestep that ends. No cut makes up for a rare stall, so little of one counts."""
    state, busy_ns = tile.state, _busy_ns(tile)
    cost_ns = min(busy_ns - state[BUSY_NS], state[COST_MAX_NS] or busy_ns)
    state[COST_NS] += cost_ns
    most_ns = state[COST_MAX_NS] or _STALL * cost_ns
    state[COST_MAX_NS] = int(most_ns + (_STALL * cost_ns - most_ns) / _MEMORY)
    tile.standing[STALLED] += busy_ns - state[BUSY_NS] - cost_ns
    state[BUSY_NS], state[TIMED] = busy_ns, state[TIMED] + 1


def forget_costs(tile: Tile) -> None:
    """The worker may have another tile now, and so another count of the help that it got."""
    tile.state[[COST_NS, TIMED, COST_MAX_NS]], tile.state[BUSY_NS] = 0, _busy_ns(tile)


@also_compiled
def _busy_ns(tile: Tile) -> int:
    clocks, helped_ns = tile.clocks, tile.flags[tile.standing[WORKER], HELPED_NS]
    return int(clocks[TERMS] + clocks[ADDING] + clocks[LINKS] + clocks[MOVING] + helped_ns)


@Kernel
def report(tile: TileIn, tiled: TiledIn) -> None:
    """A meeting must follow."""
    state = tile.state
    tiled.reports[tile.standing[WORKER], 0] = state[COST_NS] / max(state[TIMED], 1)
    state[COST_NS], state[TIMED] = 0, 0


@inlined
def count_layers(tile: Tile, tiled: Tiled, table: Reals, count: int) -> None:
    """Of the anchors that have just been dealt."""
    layers, stride = tiled.reports[tile.standing[WORKER], LINE:], count // _COUNTED_MAX + 1
    for at in range(len(layers)):
        layers[at] = 0
    for face in range(2 * HIGH * (len(tiled.cuts) > 0)):
        axis, rate = face % HIGH, _LAYERS / tiled.frame[REACH, 0] * (1 if face < HIGH else -1)
        edge = tiled.bins[LOW if face < HIGH else CORNER, axis]
        for i in range(0, count, stride):
            layer = (table[axis, unsigned(i)] - edge) * rate
            if 0 <= layer < _LAYERS:
                layers[unsigned(face * _LAYERS + int(layer))] += stride / count


@Kernel
def shift(tile: TileIn, tiled: TiledIn) -> None:
    boxes, costs = tiled.boxes, tiled.reports[: tile.standing[SIZE], 0].copy()
    for cut in tiled.cuts:
        (below, lower), (above, upper) = _total(costs, cut[TILES]), _total(costs, cut[TILES + 1])
        flow = _BOLDNESS * (below * upper - above * lower) / (lower + upper)
        side, axis = int(flow < 0), cut[AXIS]
        givers, takers = cut[TOUCHING + side], cut[TOUCHING + 1 - side]
        depth, given = _slice(tiled, givers, axis + HIGH * (1 - side), abs(flow))
        step = depth / tiled.frame[LENGTH, axis] * (1 if side else -1)
        lost, gained = given / _total(costs, givers)[1], given / _total(costs, takers)[1]
        for each in range(len(costs)):
            costs[each] += gained * (takers >> each & 1) - lost * (givers >> each & 1)
            boxes[each, HIGH + axis] += step * (cut[TOUCHING] >> each & 1)
            boxes[each, axis] += step * (cut[TOUCHING + 1] >> each & 1)


@inlined
def _total(costs: Reals, tiles: int) -> tuple[float, int]:
    """Also their number."""
    total, count = 0.0, 0
    for each in range(len(costs)):
        total, count = total + costs[each] * (tiles >> each & 1), count + (tiles >> each & 1)
    return total, count


@also_compiled
def _slice(tiled: Tiled, tiles: int, face: int, wanted: float) -> tuple[float, float]:
    """The depth behind their face that has so much cost, if half of each has it, and that cost."""
    axis, reach, reports = face % HIGH, tiled.frame[REACH, 0], tiled.reports
    most, depth, found = reach, 0.0, 0.0
    for each, box in enumerate(tiled.boxes):
        low, high = box[axis], box[HIGH + axis]
        if tiled.frame[PERIOD, axis]:
            low, high = max(low, 0.0), min(high, 1.0)
        if tiles >> each & 1:
            most = min(most, max(high - low, 0.0) * tiled.frame[LENGTH, axis] / 2)
    for layer in range(_LAYERS):
        cost = 0.0
        for each in range(len(tiled.boxes)):
            if tiles >> each & 1:
                cost += reports[each, 0] * reports[each, LINE + face * _LAYERS + layer]
        if found >= wanted or depth >= most:
            break
        share = min((most - depth) / reach * _LAYERS, (wanted - found) / max(cost, 1e-9), 1.0)
        depth, found = depth + share * reach / _LAYERS, found + share * cost
        if share < 1:
            break
    return depth, found
