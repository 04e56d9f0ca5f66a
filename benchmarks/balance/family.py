"""A wide family of workloads, and the program that plays one in the simulation."""

import math
import random
from dataclasses import dataclass, field

from lockstep import Grid
from lockstep.protocol.graph import Export, Graph, Imports
from tests.simulation.program import Code, Program, _merge, _mix, _task

KINDS = ("uniform", "machines", "slow", "skew", "spots", "jumps", "mixed")
_ROUND = 1 << 20  # Between the addresses of two exchanges.


@dataclass(frozen=True)
class Spot:
    start: tuple[float, ...]  # This and the next two are in shares of the box.
    velocity: tuple[float, ...]  # Per step.
    radius: float
    times: float
    jumps_every: int = 0

    def covers(self, place, step):
        leap = 0.37 * (step // self.jumps_every) if self.jumps_every else 0
        centre = (at + by * step + leap for at, by in zip(self.start, self.velocity, strict=True))
        gaps = (abs((a - b + 0.5) % 1 - 0.5) for a, b in zip(place, centre, strict=False))
        return math.hypot(*gaps) < self.radius


@dataclass(frozen=True)
class Workload:
    nodes: int
    cores: int
    shape: tuple[int, ...]  # Of the grid of partitions.
    step_s: float = 2.0  # With every core at full speed, and no waste.
    task_s: float = 0.05
    rounds: int = 3
    barrier: bool = False  # In each step, one task waits for all partitions.
    input_bytes: int = 10_000  # Of each of the simulation's tasks. The piece is their sum.
    analysis: float = 0.3  # Its share of the work.
    noise: float = 0.03
    zipf: float = 0.0
    phases: tuple[float, ...] = (1,)  # The cost in each of some equal parts of the run.
    spots: tuple[Spot, ...] = ()
    clocks: dict[int, float] = field(default_factory=dict)  # By node.
    crowded: dict[int, float] = field(default_factory=dict)  # From step 4 to step 14.
    delay_s: float = 0.0002
    steps: int = 24
    seed: int = 0
    barrier_first: bool = False  # It opens a step, so the last one's analysis need not wait for it.

    def costs(self):
        """Core-seconds by step and partition."""
        grid, draw = Grid(self.shape), random.Random(self.seed)
        cells = (zip(grid.cell(each), self.shape, strict=True) for each in range(grid.size))
        places = [[(at + 0.5) / size for at, size in cell] for cell in cells]
        base = [rank**-self.zipf for rank in draw.sample(range(1, grid.size + 1), grid.size)]
        table = [
            [
                cost
                * self.phases[step * len(self.phases) // self.steps]
                * draw.lognormvariate(0, self.noise)
                * (1 + sum(spot.times - 1 for spot in self.spots if spot.covers(place, step)))
                for cost, place in zip(base, places, strict=True)
            ]
            for step in range(self.steps)
        ]
        scale = self.step_s * self.nodes * self.cores * self.steps / sum(map(sum, table))
        return [[cost * scale for cost in row] for row in table]


def draw(seed):
    """Returns a kind, and a workload of that kind."""
    pick, kind = random.Random(seed), KINDS[seed % len(KINDS)]
    nodes, cores = pick.choice([(2, 16), (4, 6), (8, 3), (12, 4), (24, 4), (32, 4)])
    partitions = nodes * pick.choice([4, 8, 8, 16] if nodes < 20 else [4, 8])
    side = 2 ** int(math.log2(partitions) / 3)
    shape = pick.choice([(partitions,), (partitions // side**2, side, side)])
    task_s, step_s = pick.choice([(0.01, 0.6), (0.02, 0.6), (0.05, 2.0), (0.25, 4.0)])

    def spot(jumps_every):
        start = tuple(pick.random() for _ in shape)
        fastest = pick.choice([0, 0.01, 0.03])  # Spots that meet add up.
        velocity = tuple(pick.uniform(-fastest, fastest) for _ in shape)
        radius = pick.uniform(0.03, 0.1) if len(shape) == 1 else pick.uniform(0.2, 0.35)
        return Spot(start, velocity, radius, pick.choice([3, 5, 10]), jumps_every)

    traits = {}
    if kind in ("machines", "mixed"):
        slowest = pick.choice([0.4, 0.5, 0.7])
        traits["clocks"] = {node: pick.uniform(slowest, 1) for node in range(nodes)}
    if kind == "slow":
        slow = {pick.randrange(nodes): pick.choice([0.1, 0.25, 0.5])}
        traits[pick.choice(["clocks", "crowded"])] = slow
    if kind == "skew":
        traits["zipf"] = pick.uniform(0.3, 1.1)
    if kind in ("spots", "jumps", "mixed"):
        every = pick.choice([1, 3, 8]) if kind == "jumps" else 0
        traits["spots"] = tuple(spot(every) for _ in range(pick.randint(1, 3)))
    return kind, Workload(
        nodes,
        cores,
        shape,
        step_s,
        task_s,
        rounds=pick.choice([1, 3, 6]),
        barrier=pick.random() < 0.5,
        input_bytes=int(task_s * pick.choice([1e5, 1e6, 1e7, 1e8])),
        analysis=pick.choice([0.1, 0.3, 0.5]),
        noise=0.02 if kind == "uniform" else pick.choice([0.02, 0.05, 0.15]),
        delay_s=pick.choice([0.0002, 0.0015]),
        seed=seed,
        barrier_first=pick.random() < 0.5,
        **traits,
    )


def _slices(sizes, inputs):
    return [_Slice((hash((index, *inputs)), nbytes)) for index, nbytes in enumerate(sizes)]


class _Slice(tuple):
    """A value, and the size that its block claims to have."""


class Play(Program):
    """In each round a partition exchanges halos, cuts its work into tasks, and joins them."""

    def __init__(self, load):
        table, grid = load.costs(), Grid(load.shape)
        count = sum(table[0]) / grid.size * (1 - load.analysis) / load.rounds / load.task_s
        piece_bytes = int(2 * load.input_bytes * max(count, 1))
        super().__init__(grid.size, load.steps, None, piece_bytes=piece_bytes)
        faces = [at for at, offset in enumerate(grid.offsets) if sum(map(abs, offset)) == 1]
        vars(self).update(load=load, table=table, grid=grid, faces=faces)

    def _around(self, partition):
        around = self.grid(partition, self.partitions)
        return sorted({around[at] for at in self.faces} - {partition})

    def _blob(self, value, hashed):
        blob = super()._blob(value, hashed)
        if isinstance(value, _Slice):
            blob.nbytes = value[1]
        return blob

    def _split(self, cost_s):
        count = max(1, round(cost_s / self.load.task_s))
        return count, cost_s / count

    def _chunk_tasks(self, side, step, partition, inputs, slot):
        count, each_s = self._split(self.table[step][partition] * self.load.analysis)
        cut = Code(_slices, 0.0001, [self.load.input_bytes // 2] * count)
        self._ahead[:] = [_task("tiles", cut, inputs, slot + count, count, 0)]
        return [
            _task("chunk", Code(_mix, each_s, at), [slot + count + at], slot + at, 1, 1)
            for at in range(count)
        ]

    _ahead = []  # noqa: RUF012  # The task that feeds the chunks that were made last.

    def _analyse(self, step, partition):
        graph = super()._analyse(step, partition)
        graph.slots += 2 * self._ahead[0].outputs
        graph.tasks[:0] = self._ahead
        return graph

    def _simulate(self, step, partition):
        load, around = self.load, self._around(partition)
        count, each_s = self._split(self.table[step][partition] * (1 - load.analysis) / load.rounds)
        graph = Graph(3, groups=[around], given={"state": 0}, kept={"state": 1, "parent": 2})

        def add(name, code, inputs, outputs, rank, urgent=True):
            graph.tasks.append(_task(name, code, inputs, graph.slots, outputs, rank, urgent=urgent))
            graph.slots += outputs
            return list(range(graph.slots - outputs, graph.slots))

        def receive(rank, group):
            graph.imports.append(Imports(graph.slots, rank * _ROUND, group, "a halo"))
            graph.slots += len(graph.groups[group])
            return list(range(graph.slots - len(graph.groups[group]), graph.slots))

        def meet(own, rank):
            address = load.rounds * _ROUND
            graph.groups += [[0], list(range(1, self.partitions))]
            if partition:
                graph.exports.append(Export(own, address + partition, 1))
                return receive(load.rounds + 1, 1)[0]
            [own] = add("sum", Code(_mix, 0.002, 0), [own, *receive(load.rounds, 2)], 1, rank)
            graph.exports.append(Export(own, address + _ROUND, 2))
            return own

        own = 0
        if load.barrier and load.barrier_first:
            [own] = add("mix", Code(_mix, 0.0001, partition), [0, meet(0, 0)], 1, 0)
        for rank in range(load.rounds):
            graph.exports.append(Export(own, rank * _ROUND + partition, 0))
            cut = Code(_slices, 0.0001, [load.input_bytes] * count)
            slices = add("cut", cut, [own, *receive(rank, 0)], count, rank + 1)
            code = Code(_mix, each_s, 0)
            forces = [add("force", code, [each], 1, rank + 1, False)[0] for each in slices]
            [own] = add("join", Code(_mix, 0.0001, 0), forces, 1, rank + 1)
        rank = load.rounds
        if load.barrier and not load.barrier_first:
            own = meet(own, rank + 1)
        merge = _task("merge", Code(_merge, 0.0001), [0, own], 1, 2, rank + 2, hashed=[0, 1])
        graph.tasks.append(merge)
        return graph
