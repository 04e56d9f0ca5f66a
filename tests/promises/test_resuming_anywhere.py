"""Stopping a run after any step and resuming it changes no result.

LOCKSTEP_TEST_RESUME_SEEDS, such as 0-50, draws further programs.
"""

import importlib.util
import json
import os
import random
from functools import partial

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.gang.programs import compiled, gang

FIRST, _, LAST = os.environ.get("LOCKSTEP_TEST_RESUME_SEEDS", "0-0").partition("-")
STEPS = 9

TASKS = """
import numpy as np
import lockstep

@lockstep.task
def mix(cells, left, right, step):
    return np.sin(cells + left[-1] * right[0] + np.random.default_rng([%d, step]).random(9))

def start(step):
    step.save("cells", np.full(9, float(step.partition)))

def simulate(step):
    cells = step.previous("cells")
    step.save("cells", mix(cells, *step.exchange(cells), step.number))

@lockstep.task
def add(total, cells):
    return (total or 0) + cells.sum()

def analyse(step):
    step.carry("total", total := add(step.carried("total"), step.snapshot("cells")))
    step.publish("totals", step.gather(total))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse,
    partitions=3, steps=%d, neighbours=lockstep.ring
)
"""

RANKS = """
def main(rank):
    world = %s and __import__("mpi4py.MPI").MPI.COMM_WORLD
    states = {
        p: [piece.get("x", 0.0), piece.get("random", np.random.default_rng([%d, p]))]
        for p, piece in rank.pieces.items()
    }
    for step in rank.steps():
        rank.is_idle |= step.number == %d
        for p, state in states.items():
            state[0] = np.sin(state[0] + state[1].random()) + rank.all_are_idle
            state[0] += world and world.allreduce(state[0])
            step.save("x", state[0], partition=p)
            step.save_state("random", state[1], partition=p)
"""
GANGS = {
    "gang": {"mpi": False},
    "with MPI": {"mpi": True},
    "replaying": {"mpi": False, "replay": True},
    "independent": {"mpi": False, "independent": True},
    "elastic": {"mpi": False, "ranks_max": 4},
}
IN_C = """if (lockstep_init()) lockstep_get("x", &x, sizeof x);
while (!(lockstep_begin_step() & LOCKSTEP_STOP)) {
    x = x / %d + rank, MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
}
return MPI_Finalize();"""

ANALYSIS = "[analysis]\nwidth = 32\nheight = 32\nsamples = 1\nstrain = true\ndump_every = 2\n"
BATH = 'thermostat = {{ kind = "{}", temperature = 2, final_temperature = 1, damping = 0.5 }}'
STAGES = [
    *map(BATH.format, ("langevin", "csvr", "berendsen", "nose-hoover")),
    BATH.format("nose-hoover") + "\nbarostat = { pressure = 5, damping = 2 }",
    'thermostat = { kind = "rescale", temperature = 1, every = 4 }',
    "deform = { x = { rate = 0.1 } }",
    "groups = { foot = { z = [-inf, 2] } }\nmove = { foot = [0.1, 0, 0] }",
    "velocities = [{ temperature = 3 }]",
]
SCRIPT = """lattice fcc 0.8; region box block 0 4 0 4 0 4; create_box 1 box; create_atoms 1 box
mass 1 1; pair_style lj/cut 2.5; pair_coeff * * 1 1; velocity all create 1 5; thermo 4
dump 1 all custom 6 atoms.dump id type x y z; dump_modify 1 sort id format float %.17g"""
RUNS = [
    "fix 1 all nvt temp 1 2 0.5",
    "fix 1 all npt temp 1 1 0.5 iso 1 3 2",
    "fix 1 all nve; fix 2 all langevin 2 1 1 7",
    "fix 1 all nve; fix 2 all deform 1 x erate 0.1",
    "fix 1 all nve; fix 2 all temp/rescale 3 2 2 0 1",
    "fix 1 all nve; fix 2 all ave/time 1 4 4 c_thermo_temp ave running append means.txt",
    "fix 1 all nve; velocity all scale $(1+temp); displace_atoms all random .01 .01 .01 3",
]


def tasks(folder, draw, steps):
    (path := folder / "tasks.py").write_text(TASKS % (draw.randrange(99), steps))
    return path


def ranks(folder, draw, steps, kind):
    code = RANKS % (GANGS[kind]["mpi"], draw.randrange(99), draw.randrange(STEPS))
    return gang(folder, code, draw.randint(2, 5), steps, **GANGS[kind])


def in_c(folder, draw, steps):
    return compiled(folder, IN_C % draw.randint(3, 9), ranks=draw.randint(2, 5), steps=steps)


def md(folder, draw, steps):
    """Its stages fix its length."""
    text = f'app = "md"\ntimesteps_per_step = {draw.randint(2, 9)}\ninitial_temperature = 1\n'
    text += "lattice = { cells = 5, density = 0.9 }\n" + ANALYSIS
    text += "".join(f"[[stages]]\nsteps = {STEPS // 3}\n{s}\n" for s in draw.sample(STAGES, 3))
    (path := folder / "md.toml").write_text(text)
    return path


def script(folder, draw, steps, keys):
    runs = (f"{r}; run {5 * STEPS // 3}; unfix 1" + "; unfix 2" * ("fix 2" in r) for r in RUNS)
    lines = "\n".join([SCRIPT, *draw.sample([*runs], 3)]).replace("; ", "\n")
    (folder / "in.script").write_text(lines + "\n")
    text = f'app = "lammps"\ninput = "in.script"\ntimesteps_per_step = 5\nsteps = {steps}\n'
    (path := folder / "script.toml").write_text(f"{text}{keys}\n{ANALYSIS}")
    return path


def dump(folder, draw, steps):
    """Its frames fix its length."""
    lines = []
    for frame in range(STEPS):
        lines += ["ITEM: TIMESTEP", frame, "ITEM: NUMBER OF ATOMS", 216]
        lines += ["ITEM: BOX BOUNDS pp pp pp", *["0 6"] * 3, "ITEM: ATOMS id type xu yu zu"]
        for n in draw.sample(range(216), 216):
            place = (at % 6 + draw.gauss(0, 0.01 * frame) for at in (n, n // 6, n // 36))
            lines.append(f"{n + 1} 1 {' '.join(map(str, place))}")
    (folder / "atoms.dump").write_text("".join(f"{line}\n" for line in lines))
    text = f'app = "dump"\ninput = "atoms.dump"\nunits = "lj"\n{ANALYSIS}'
    (path := folder / "dump.toml").write_text(text)
    return path


PROGRAMS = {
    "tasks": tasks,
    **{kind: partial(ranks, kind=kind) for kind in GANGS},
    "in C, with MPI": in_c,
    "md": md,
    "script by md": partial(script, keys=""),
    "script by LAMMPS": partial(script, keys="ranks = 2"),
    "dump": dump,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("resuming"), 2, 2, virtual=True) as local:
        yield lockstep.Cluster(Leader(local.access))


def output_of(run, out):
    run.fetch(out, follow=True)
    paths = (path for name in ("files", "frames", "whole") for path in out.glob(f"{name}/*"))
    files = (path for path in paths if "log" not in path.name)  # LAMMPS's log has timings.
    found = {path.relative_to(out): path.read_bytes() for path in files}
    return [*map(json.loads, (out / "results.jsonl").read_text().splitlines())], found


@pytest.mark.parametrize("seed", range(int(FIRST), int(LAST) + 1))
@pytest.mark.parametrize("kind", PROGRAMS)
def test_stops_change_no_result(cluster, tmp_path, kind, seed):
    for word, module in {"MPI": "mpi4py", "script": "lammps"}.items():
        if word in kind and not importlib.util.find_spec(module):
            pytest.skip(f"needs {module}")

    def write(steps):
        return PROGRAMS[kind](tmp_path, random.Random(f"{kind} {seed}"), steps)

    unbroken = output_of(cluster.submit(write(STEPS)), tmp_path / "unbroken")
    assert len(unbroken[0]) == STEPS
    draw = random.Random(f"stops of {kind} {seed}")
    run = cluster.submit(write(draw.randrange(1, STEPS)))
    for is_extended in (False, True):
        if is_extended:
            run.resume(write(STEPS))
        while (record := run.status().record).published + 1 < record.spec.steps:
            next(run.results(record.published + 1))
            draw.choice([run.cancel, run.cancel, run.pause])()
            run.resume()
        run.wait()
    assert output_of(run, tmp_path / "resumed") == unbroken
