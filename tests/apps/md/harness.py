"""Runs the MD program in one process, and the two references that it is checked against."""

import contextlib
import dataclasses
import importlib.util
import itertools
import json
import math
import pickle
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import lockstep
from lockstep.apps.atoms import formats
from lockstep.apps.md.timestep import placement
from lockstep.apps.md.timestep.depths import Depths
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.bundle import loading
from lockstep.client import rank_count

BLOCKS = ("ids", "types", "positions", "velocities", "images", "energies")
NO_ANALYSIS = {"frame_every": 0, "rdf_bins": 0, "clusters": False, "msd": False}
INSTANT = 1e-30
"""A timestep in which nothing moves, so that atoms at rest gain exactly force * dt / mass."""


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value).replace("Infinity", "inf")


def run_file(folder, **keys):
    keys = {"app": "md", "steps": 1, "analysis": NO_ANALYSIS} | keys
    path = folder / "run.toml"
    path.write_text("".join(f"{key} = {toml(value)}\n" for key, value in keys.items()))
    return path


def load(folder, **keys):
    return loading.load(run_file(folder, **keys))


def read_configuration(path, **options):
    """With all its atoms, in the order of their ids."""
    target = path.with_name("prepared")
    found = formats.Configuration(formats.prepare(path.name, path, target, **options), target)
    found.atoms = found.atoms_within(np.array([found.origin, np.add(found.origin, found.lengths)]))
    return found


@lockstep.task
def _whole(pieces):
    merged = {name: np.concatenate([piece[name] for piece in pieces]) for name in BLOCKS}
    order = np.argsort(merged["ids"])
    return pickle.dumps({name: values[order] for name, values in merged.items()})


@contextlib.contextmanager
def in_crews(ranks, workers):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rank_count, "offer", rank_count.Offer(ranks))
        patch.setattr(placement, "WORKERS_MAX", workers)
        yield


def without_legs(monkeypatch):
    """Python then takes each timestep, so a test can watch it."""
    monkeypatch.setattr(Rounds, "compiled", lambda _: [])


def with_depths(monkeypatch, *depths):
    """One after another, whatever the clock says. On a crowded machine it may want a shell."""
    turns = itertools.cycle(depths)
    monkeypatch.setattr(Depths, "choose", lambda *_: next(turns))


def run(folder, crews=None, **keys):
    """Each step's published values, with all its atoms in the order of their ids.

    `crews` is a number of ranks, and the most in one domain. Keys that divide the box give a few.
    """
    ranks = min(keys.get("domains") or math.prod(keys.get("grid") or ()), 5)
    crews, program = crews or (ranks, 1 + (ranks > 3)), load(folder, **keys)
    gang = dataclasses.replace(program.simulate, ranks_max=crews[0])

    def analyse(step):
        program.analyse(step)
        step.publish("whole", _whole(step.gather({name: step.snapshot(name) for name in BLOCKS})))

    variant = dataclasses.replace(program, simulate=gang, analyse=analyse)
    with in_crews(*crews):
        results = [*lockstep.run_inline(variant)]
    return [SimpleNamespace(**pickle.loads(each.pop("whole")), **each) for each in results]


def jostled(cells, spacing, seed=0, amount=0.12):
    """An fcc crystal whose atoms are off their sites, and its box's lengths."""
    basis = np.array([[0, 0, 0], [1, 1, 0], [1, 0, 1], [0, 1, 1]]) / 2
    sites = (np.indices(cells).reshape(3, -1).T[:, None] + basis).reshape(-1, 3)
    noise = np.random.default_rng(seed).uniform(-amount, amount, sites.shape) / 2
    return (sites + noise) * spacing, np.array(cells) * spacing


def droplet_in_gas(spacing=1.68, cells=(18, 15, 12), centre=(0.1, 0.3, 0.9)):
    """A ball of crystal across the periodic faces, with a few atoms around it."""
    positions, lengths = jostled(cells, spacing)
    apart = (positions - lengths * centre + lengths / 2) % lengths - lengths / 2
    keep = np.linalg.norm(apart, axis=1) < 4 * spacing
    keep |= np.random.default_rng(0).random(len(keep)) < 0.01
    return positions[keep], lengths


def write_data(path, positions, lengths, types=None, masses=(1.0,), velocities=None, origin=0.0):
    types = np.ones(len(positions), int) if types is None else types
    lines = ["title", f"{len(positions)} atoms", f"{len(masses)} atom types"]
    lines += [f"{origin} {origin + n} {a}lo {a}hi" for n, a in zip(lengths, "xyz", strict=True)]
    lines += ["", "Masses", "", *(f"{kind} {mass}" for kind, mass in enumerate(masses, 1))]
    lines += ["", "Atoms # atomic", ""]
    for i, (kind, (x, y, z)) in enumerate(zip(types, positions + origin, strict=True), 1):
        lines.append(f"{i} {kind} {x} {y} {z}")
    if velocities is not None:
        lines += ["", "Velocities", ""]
        lines += [f"{i} {x} {y} {z}" for i, (x, y, z) in enumerate(velocities, 1)]
    path.write_text("\n".join(lines) + "\n")
    return path.name


def lennard_jones(r):
    return 4 * (r**-12 - r**-6), 24 * (2 * r**-13 - r**-7)


def brute_force(positions, lengths, cutoff, pair=lennard_jones):
    """Forces, energies and the virial, from every pair of atoms in every periodic image."""
    forces, energies, virial = np.zeros_like(positions), np.zeros(len(positions)), 0.0
    nearest = positions[:, None] - positions
    nearest -= np.round(nearest / lengths) * lengths
    spans = [range(-n, n + 1) for n in (cutoff / lengths + 0.5).astype(int)]
    for laps in itertools.product(*spans):
        apart = nearest + laps * lengths
        r = np.linalg.norm(apart, axis=2)
        i, j = np.nonzero((r > 0) & (r < cutoff))
        energy, force = pair(r[i, j])
        np.add.at(forces, i, apart[i, j] * (force / r[i, j])[:, None])
        np.add.at(energies, i, energy / 2)
        virial += (force * r[i, j]).sum() / 2
    return forces, energies, virial


def potential_file(name):
    package = importlib.util.find_spec("lammps") or pytest.skip("LAMMPS is not installed")
    return str(Path(package.origin).parent / "share/lammps/potentials" / name)


def lmp(folder, script):
    potential_file("")
    command = [Path(sys.executable).parent / "lmp", "-log", "none", "-nocite"]
    done = subprocess.run(command, input=script, cwd=folder, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def lammps(folder, setup, timesteps=0):
    """What LAMMPS has after that many timesteps of NVE."""
    lmp(
        folder,
        f"""{setup}
        neigh_modify every 1 delay 0 check yes
        fix nve all nve
        compute e all pe/atom
        compute s all stress/atom NULL
        compute sum all reduce sum c_e c_s[1]
        thermo_style custom step pe ke temp press c_sum[*]
        thermo_modify norm no
        run {timesteps}
        print "$(pe:%.17g) $(ke:%.17g) $(temp:%.17g) $(press:%.17g)" file totals.txt
        write_dump all custom atoms.txt xu yu zu vx vy vz fx fy fz c_e mass c_s[*] &
            modify sort id format float %.17g
        """,
    )
    atoms = np.loadtxt(folder / "atoms.txt", skiprows=9)
    names = ("potential_energy", "kinetic_energy", "temperature", "pressure")
    return SimpleNamespace(
        **dict(zip(names, np.loadtxt(folder / "totals.txt"), strict=True)),
        unwrapped=atoms[:, :3],
        velocities=atoms[:, 3:6],
        forces=atoms[:, 6:9],
        energies=atoms[:, 9],
        masses=atoms[:, 10:11],
        stresses=atoms[:, 11:],
    )


def error(ours, theirs):
    """The largest difference, relative to the largest value."""
    return np.abs(np.subtract(ours, theirs)).max() / np.abs(theirs).max()
