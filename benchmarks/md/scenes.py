"""The scenes of examples/md/scenes at any size, as run files and as LAMMPS inputs."""

import json
import os
import runpy
import sys
import tomllib
from pathlib import Path
from typing import Any

from lockstep.apps.md.forces.pair_style import library

BIN = Path(sys.executable).parent
FOLDER = Path(__file__).parents[2] / "examples/md/scenes"
NAMES = sorted(path.stem for path in FOLDER.glob("*.toml"))
ENVIRONMENT = dict(os.environ)  # Before loading LAMMPS confines MPI to one process.

Table = dict[str, Any]


def prepare(scene: str, folder: Path, atoms: int | None) -> Table:
    table = tomllib.loads((FOLDER / f"{scene}.toml").read_text())
    if "lattice" in table:
        return resized(table, atoms) if atoms else table
    script = runpy.run_path(str(FOLDER / "atoms.py"))
    script["write"](folder / table["input"], *script[scene](*[atoms] if atoms else []))
    return table | {"input": str(folder / table["input"])}


def resized(table: Table, atoms: int) -> Table:
    return table | {"lattice": table["lattice"] | {"cells": round((atoms / 2) ** (1 / 3))}}


def without(table: Table, *keys: str) -> Table:
    return {key: value for key, value in table.items() if key not in keys}


def analysis_only(table: Table, identity: dict[str, str]) -> Table:
    """The same system and analysis, for a program that loads without LAMMPS."""
    kept = without(table, "pair_style", "pair_coeff", "keep_every")
    cutoff = json.loads(identity["cutoff"])
    return kept | {"units": "metal", "cutoff": cutoff, "lj": {"epsilon": 1, "sigma": 1}}


def write(path: Path, table: Table) -> Path:
    path.write_text("".join(f"{key} = {_toml(value)}\n" for key, value in table.items()))
    return path


def _toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    return json.dumps(value)


def for_lammps(table: Table) -> str:
    lines = ["units metal"]
    if lattice := table.get("lattice"):
        lines += [
            f"lattice {lattice['kind']} {lattice['constant']}",
            "region box block" + f" 0 {lattice['cells']}" * 3,
            "create_box 1 box",
            "create_atoms 1 box",
        ]
    else:
        lines += [f"read_data {table['input']}"]
    coefficients = table["pair_coeff"]
    lines += [f"pair_style {table['pair_style']}"]
    lines += [
        f"pair_coeff {each}"
        for each in ([coefficients] if isinstance(coefficients, str) else coefficients)
    ]
    lines += [f"mass 1 {table['masses'][0]}", f"timestep {table['dt']}", "fix nve all nve"]
    if temperature := table.get("initial_temperature"):
        lines += [f"velocity all create {temperature} 1 dist gaussian"]
    if bath := table.get("thermostat"):
        heat = bath["temperature"]
        lines += [f"fix bath all langevin {heat} {heat} {bath['damping']} 1"]
    # A crystal at room temperature never outruns a thin skin.
    lines += [f"neighbor {1.0 if bath else 0.3} bin", "neigh_modify delay 0 every 1 check yes"]
    return "".join(f"{line}\n" for line in lines)


def lammps_environment() -> dict[str, str]:
    potentials = str(library.shared_folder() / "potentials")
    threads = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    return ENVIRONMENT | threads | {"LAMMPS_POTENTIALS": potentials}
