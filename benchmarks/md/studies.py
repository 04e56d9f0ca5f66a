"""Studies of any size, each as a run file and as the same job for LAMMPS."""

import importlib.util
import json
import math
import tomllib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

POTENTIALS = Path(importlib.util.find_spec("lammps").origin).parent / "share/lammps/potentials"
GRAIN, STEP_S = 1_200, 3.0
"""The lab's atoms a core, and its shortest step."""
STEPS = 6

_FCC = np.array([[0, 0, 0], [2, 2, 0], [2, 0, 2], [0, 2, 2]]) / 4
_BASES = {"fcc": _FCC, "bcc": np.array([[0, 0, 0], [0.5] * 3]), "diamond": [*_FCC, *_FCC + 0.25]}


@dataclass(frozen=True)
class Material:
    lattice: str
    constant: float
    masses: tuple[float, ...]
    style: str
    coefficients: tuple[str, ...]

    def commands(self) -> list[str]:
        return [f"pair_style {self.style}", *(f"pair_coeff {each}" for each in self.coefficients)]

    def block(self, cells) -> np.ndarray:
        corners = np.indices(np.maximum(np.rint(cells), 1).astype(int)).reshape(3, -1).T
        return ((corners[:, None] + _BASES[self.lattice]) * self.constant).reshape(-1, 3)

    def cells(self, atoms: float) -> int:
        """Along the side of a cube."""
        return round((atoms / len(_BASES[self.lattice])) ** (1 / 3))

    def ball(self, atoms: float) -> np.ndarray:
        sites = self.block([self.cells(2.2 * atoms) + 1] * 3)
        sites -= sites.mean(axis=0)
        return sites[np.argsort((sites**2).sum(axis=1), kind="stable")[: round(atoms)]]


_SNAP = ("1 1 zbl 73 73", "* * snap Ta06A.snapcoeff Ta06A.snapparam Ta")
TANTALUM = Material("bcc", 3.316, (180.88,), "hybrid/overlay zbl 4.0 4.8 snap", _SNAP)
NICKEL = Material("fcc", 3.52, (58.69,), "meam", ("* * library.meam Ni4 Ni.meam Ni4",))
SILICON = Material("diamond", 5.432, (28.085,), "tersoff", ("* * Si.tersoff Si",))
SW_SILICON = Material("diamond", 5.432, (28.085,), "sw", ("* * Si.sw Si",))
MOD_SILICON = Material("diamond", 5.432, (28.085,), "tersoff/mod", ("* * Si.tersoff.mod Si",))
ADP_NICKEL = Material("fcc", 3.52, (58.69,), "adp", ("* * Ni.adp Ni",))
COPPER = Material("fcc", 3.615, (63.55,), "eam", ("1 1 Cu_u3.eam",))
ARGON = Material("fcc", 5.6, (39.95,), "lj/cut 8.5", ("1 1 0.0104 3.4",))
MORSE_NICKEL = Material("fcc", 3.52, (58.69,), "morse 6.5", ("1 1 0.42 1.42 2.78",))
DIAMOND = Material("diamond", 3.567, (12.011,), "airebo 3.0", ("* * CH.airebo C",))
CARBIDE = Material("diamond", 4.36, (28.085, 12.011), "vashishta", ("* * SiC.vashishta Si C",))
_TWO = ("* * meam library.meam Ni4 Ni.meam Ni4 NULL", "* 2 morse 0.42 1.42 2.5 3.2")
COATED_NICKEL = Material("fcc", 3.52, (58.69, 58.69), "hybrid meam morse 3.2", _TWO)

Shape = Callable[[Material, int], tuple[np.ndarray, np.ndarray]]
"""Gives positions and the box's lengths."""


def crystal(material: Material, atoms: int):
    cells = np.array([material.cells(atoms)] * 3)
    return material.block(cells), cells * material.constant


def particle(material: Material, atoms: int):
    """Off the centre of a box that is a hundred times as large."""
    ball = material.ball(atoms)
    lengths = np.ptp(ball, axis=0) * 3.8
    return ball + lengths * [0.4, 0.55, 0.3], lengths


def particles(material: Material, atoms: int):
    side = np.ptp(material.ball(atoms / 2), axis=0) * 2.6
    places = {0.5: (0.25, 0.25, 0.3), 0.3: (0.7, 0.35, 0.7), 0.15: (0.3, 0.75, 0.75)}
    places[0.05] = (0.8, 0.8, 0.2)
    balls = [material.ball(atoms * share) + side * at for share, at in places.items()]
    return np.concatenate(balls), side


def film(material: Material, atoms: int):
    cells = np.rint(np.multiply(material.cells(atoms), [1.7, 1.7, 1 / 1.7**2]))
    lengths = cells * material.constant * [1, 1, 5]
    return material.block(cells) + lengths * [0, 0, 0.1], lengths


def front(material: Material, atoms: int):
    """A crystal that thins out into vapour along x."""
    cells = np.rint(np.multiply(material.cells(2.5 * atoms), [2.2, 0.675, 0.675]))
    sites, lengths = material.block(cells), cells * material.constant
    filled = np.interp(sites[:, 0] / lengths[0], [0.33, 0.4], [1, 0.05])
    return sites[np.random.default_rng(0).random(len(sites)) < filled], lengths


def write_data(path: Path, material: Material, positions, lengths, types=1) -> None:
    head = f"study\n\n{len(positions)} atoms\n{len(material.masses)} atom types\n"
    head += "".join(f"0 {x} {a}lo {a}hi\n" for x, a in zip(lengths, "xyz", strict=True))
    head += "\nMasses\n\n" + "".join(f"{n} {x}\n" for n, x in enumerate(material.masses, 1))
    ids = np.arange(len(positions)) + 1
    rows = np.column_stack([ids, np.broadcast_to(types, ids.shape), positions])
    header = head + "\nAtoms # atomic\n"
    np.savetxt(path, rows, "%d %d %.8f %.8f %.8f", header=header, comments="")


@dataclass(frozen=True)
class Study:
    material: Material
    shape: Shape
    timesteps: int
    """Of a step of at least `STEP_S`, at `GRAIN` on 2 x 16 cores."""
    temperature: float = 900
    dt: float = 0.001
    damping: float | None = None
    """Of a global thermostat."""
    ensemble: str | None = None
    """Nose-Hoover `nvt` or `npt`, in place of stochastic rescaling."""
    analysis: dict = field(default_factory=lambda: {"width": 640, "height": 360})

    def write(
        self,
        folder: Path,
        atoms: int,
        cores: int,
        more: list[str],
        steps: int = STEPS,
        step_s: float = STEP_S,
    ) -> int:
        """Makes `run.toml` and `in.peer`, and returns the number of atoms."""
        material, (positions, lengths) = self.material, self.shape(self.material, atoms)
        types = 1 + (positions[:, 0] > 0.3 * lengths[0]) * (len(material.masses) - 1)
        if material is CARBIDE:
            types = 1 + np.arange(len(types)) // len(_FCC) % 2
        write_data(folder / "start.data", material, positions, lengths, types)

        each = math.ceil(self.timesteps * GRAIN * cores / atoms * step_s / STEP_S)
        keys = {"app": "md", "input": "start.data", "units": "metal", "steps": steps}
        keys |= {"timesteps_per_step": each, "dt": self.dt, "initial_temperature": self.temperature}
        keys |= {"analysis": self.analysis} | self._potential()
        lines = ["units metal", "read_data start.data", *material.commands()]
        lines += [f"velocity all create {self.temperature} 1 dist gaussian", "fix nve all nve"]
        if self.ensemble:
            bath = {"kind": "nose-hoover", "temperature": self.temperature, "damping": self.damping}
            keys["thermostat"] = bath
            fix = f"{self.ensemble} temp {self.temperature} {self.temperature} {self.damping}"
            if self.ensemble == "npt":
                keys["barostat"], fix = {"pressure": 0, "damping": 1}, f"{fix} iso 0 0 1"
            lines[-1] = f"fix bath all {fix}"
        elif self.damping:
            bath = {"kind": "csvr", "temperature": self.temperature, "damping": self.damping}
            keys["thermostat"] = bath
            lines += [
                f"fix bath all temp/csvr {self.temperature} {self.temperature} {self.damping} 1"
            ]
        lines += [f"timestep {self.dt}", "thermo_style custom step etotal", f"thermo {each}"]
        lines += ["include tuning", f"run {each * steps}"]
        (folder / "in.peer").write_text("".join(f"{line}\n" for line in lines))
        write_toml(folder / "run.toml", keys | tomllib.loads("\n".join(more)))
        return len(positions)

    def _potential(self) -> dict:
        """The bundled one, where there is one."""
        if self.material is COPPER:
            return {"eam": str(POTENTIALS / "Cu_u3.eam")}
        if self.material is ARGON:
            return {"lj": {"epsilon": 0.0104, "sigma": 3.4}, "cutoff": 8.5}
        return {"pair_style": self.material.style, "pair_coeff": self.material.coefficients}


def write_toml(path: Path, table: dict) -> Path:
    path.write_text("".join(f"{key} = {_toml(value)}\n" for key, value in table.items()))
    return path


def _toml(value) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value)


RICH_FRAMES = {"width": 7680, "height": 4320, "occlusion_distance": 20}
"""Of a metal, they take 32 cores a second or two."""

STUDIES = {
    "snap": Study(TANTALUM, crystal, 500),
    "meam": Study(NICKEL, crystal, 1500),
    "tersoff": Study(SILICON, crystal, 5000),
    "sw": Study(SW_SILICON, crystal, 5000),
    "eam": Study(COPPER, crystal, 4000),
    "lj": Study(ARGON, crystal, 6000, temperature=300, dt=0.01),
    "adp": Study(ADP_NICKEL, crystal, 2000),
    "tersoff-mod": Study(MOD_SILICON, crystal, 5000),
    "morse": Study(MORSE_NICKEL, crystal, 2500),
    "vashishta": Study(CARBIDE, crystal, 800),
    "airebo": Study(DIAMOND, crystal, 60, dt=0.0005),
    "nvt": Study(NICKEL, crystal, 1500, damping=0.1, ensemble="nvt"),
    "npt": Study(COPPER, crystal, 3500, damping=0.1, ensemble="npt"),
    "particle": Study(SILICON, particle, 5000, damping=0.1),
    "front": Study(COPPER, front, 5000, temperature=1500, dt=0.002),
    "film": Study(SILICON, film, 5000),
    "coating": Study(COATED_NICKEL, crystal, 2500),
    "particles": Study(TANTALUM, particles, 500),
    "bursts": Study(COPPER, particles, 4000, analysis=RICH_FRAMES | {"frame_every": 3}),
    "frames": Study(COPPER, crystal, 1200, analysis=RICH_FRAMES | {"occlusion_distance": 24}),
}
