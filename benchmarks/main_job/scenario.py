"""Hot clouds of niobium, which the camera visits, and which then condense into drops.

It is one job in two forms: a run file for `md`, and a script for LAMMPS's ranks.
"""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.md.studies import GRAIN, Material, write_data, write_toml

FORMS = ("file", "script")
NIOBIUM = Material("bcc", 3.3, (92.906,), "uf3 3", ("* * Nb.uf3 Nb",))
"""Its learned potential has a term for each pair of an atom's neighbours, so density is costly."""

_DT = 0.003
_SPACING, _FILLED = 4.2, 0.2  # Of the atoms in a cloud, and the clouds' share of the box.
# By their centres, the clouds' shares of the atoms. The rest is a gas, which stays cheap.
_CLOUDS = {
    (0.44, 0.46, 0.45): 0.45,
    (0.76, 0.77, 0.76): 0.25,
    (0.19, 0.80, 0.19): 0.14,
    (0.80, 0.17, 0.80): 0.06,
}
_HOT, _COLD = (12_000, 0.03), (1_500, 0.1)  # The thermostat's temperature and damping.
_SQUEEZE = 0.7
_BALANCE = ("comm_style tiled", "fix balance all balance 50 1.05 rcb weight neigh 1.2")

_PIXELS, _SIDE_MAX = 800_000, 8192  # For each core, and of one view.
_OCCLUSION = 60
_ZOOMS = {"calm": 0.95, "scene": 2.0, "drops": 0.6}


class Phase(NamedTuple):
    name: str
    steps: range
    bath: tuple[float, float]
    zoom: float
    scale: float | None = None
    """By which the box shrinks along each axis."""


@dataclass(frozen=True)
class Scenario:
    cores: int
    phase_steps: int = 4
    timesteps: int = 500
    """Of a step."""
    seed: int = 1
    grain: int = GRAIN
    pixels: int = _PIXELS

    @property
    def atoms(self) -> int:
        return self.grain * self.cores

    @property
    def phases(self) -> list[Phase]:
        calm, close, far = _ZOOMS.values()
        rows = [
            ("start", 1, _HOT, calm),
            ("calm", self.phase_steps - 1, _HOT, calm),
            ("scene", self.phase_steps, _HOT, close),
            ("condensing", 2, _COLD, far, _SQUEEZE),
            ("drops", self.phase_steps, _COLD, far),
        ]
        phases, first = [], 0
        for name, count, *rest in rows:
            phases.append(Phase(name, range(first, first := first + count), *rest))
        return phases

    def write_input(self, folder: Path) -> None:
        positions, side = self._atoms()
        write_data(folder / "start.data", NIOBIUM, positions, [side] * 3)
        (folder / "in.job").write_text("".join(f"{line}\n" for line in self._script()))

    def write_run_file(self, folder: Path, form: str, ranks: int) -> Path:
        """Beside the input. Only a script has a fixed number of ranks."""
        keys = {"timesteps_per_step": self.timesteps, "analysis": self._analysis()}
        if form == "script":
            keys |= {"app": "lammps", "input": "in.job", "ranks": ranks}
        else:
            keys |= {"app": "md", "input": "start.data", "dt": _DT, "seed": self.seed}
            keys |= {"pair_style": NIOBIUM.style, "pair_coeff": NIOBIUM.coefficients}
            keys |= {"stages": [*map(_stage, self.phases)]}
        return write_toml(folder / f"{form}.toml", keys)

    def _atoms(self) -> tuple[np.ndarray, float]:
        atoms, in_clouds = self.atoms, sum(_CLOUDS.values())
        cells = round(math.cbrt(atoms * in_clouds / _FILLED))
        sites = np.indices([cells] * 3).reshape(3, -1).T + 0.5
        is_taken = np.zeros(len(sites), bool)
        for centre, share in _CLOUDS.items():
            squares = ((sites - np.multiply(centre, cells)) ** 2).sum(axis=1)
            is_taken[np.argsort(squares, kind="stable")[: round(share * atoms)]] = True
        random, free = np.random.default_rng(self.seed), np.flatnonzero(~is_taken)
        is_taken[random.choice(free, atoms - is_taken.sum(), replace=False)] = True
        return sites[is_taken] * _SPACING, cells * _SPACING

    def _script(self) -> list[str]:
        lines = ["units metal", "read_data start.data", *NIOBIUM.commands(), "neighbor 1 bin"]
        lines += [*_BALANCE, "balance 1.0 rcb", f"timestep {_DT}", "fix nve all nve"]
        lines += [f"velocity all create {_HOT[0]} {self.seed} dist gaussian"]
        lines += ["thermo_style custom step pe", f"thermo {self.timesteps}"]
        for phase in self.phases:
            (heat, damping), run = phase.bath, f"run {len(phase.steps) * self.timesteps}"
            lines += [f"fix bath all langevin {heat} {heat} {damping} {self.seed + phase.steps[0]}"]
            if phase.scale:
                axes = " ".join(f"{axis} scale {phase.scale}" for axis in "xyz")
                lines += [f"fix squeeze all deform 1 {axes} remap x", run, "unfix squeeze"]
            else:
                lines += [run]
        return lines

    def _analysis(self) -> dict:
        """The pixels grow with the cores. Where one frame cannot have them, several views do."""
        pixels = self.pixels * self.cores
        count = math.ceil(pixels / _SIDE_MAX**2)
        side = round(math.sqrt(pixels / count))
        zoom = [[step, phase.zoom] for phase in self.phases for step in phase.steps]
        views = {
            f"view{at}": {"camera": {"azimuth": 30 + 360 * at / count, "zoom": zoom}}
            for at in range(count)
        }
        return {"width": side, "height": side, "occlusion_distance": _OCCLUSION, "views": views}


def _stage(phase: Phase) -> dict:
    thermostat = dict(zip(("temperature", "damping"), phase.bath, strict=True))
    stage = {"name": phase.name, "steps": len(phase.steps), "thermostat": thermostat}
    if phase.scale:
        stage["deform"] = {axis: {"scale": phase.scale} for axis in "xyz"}
    return stage
