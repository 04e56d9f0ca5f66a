"""The potentials, systems and stages that `agreement` combines, for `md` and for LAMMPS."""

from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any

import numpy as np

from tests.apps.md import harness

Keys = dict[str, Any]
STEPS, TIMESTEPS_PER_STEP, DT = 6, 7, 0.002

_OWN_CODE = """import numpy as np

def morse(r, type_a, type_b):
    depth = np.where(type_b == 1, 0.5, 0.3)
    fall = np.exp(-1.4 * (r - 2.8))
    return depth * (fall * fall - 2 * fall), 2.8 * depth * (fall * fall - fall)

class Morse:
    cutoff = 5.0

    def forces(self, atoms):
        firsts, j = atoms.neighbours()
        i = np.repeat(np.arange(atoms.owned), np.diff(firsts))
        apart = atoms.positions[j] - atoms.positions[i]
        r = np.sqrt((apart * apart).sum(axis=1))
        energy, force = morse(r, None, np.maximum(atoms.types[i], atoms.types[j]))
        forces, push = np.zeros_like(atoms.positions), apart * (force / r / 2)[:, None]
        np.add.at(forces, i, -push)
        np.add.at(forces, j, push)
        return np.bincount(i, energy, atoms.owned) / 2, forces
"""


@dataclass(frozen=True)
class Potential:
    """LAMMPS's arguments, a crystal that suits them, and perhaps `md`'s own spelling."""

    style: str
    coefficients: str  # Lines of pair_coeff, with "; " between them.
    types: int = 2
    constant: float = 3.6
    is_diamond: bool = False
    modify: str = ""
    spelling: Keys | None = None

    def keys(self) -> Keys:
        plain = {"pair_style": self.style, "pair_coeff": self.coefficients.split("; ")}
        plain |= {"pair_modify": self.modify} if self.modify else {}
        own = self.spelling or {}
        return plain | own if own.keys() <= {"precision", "vectorised"} else own

    def commands(self) -> str:
        lines = [f"pair_coeff {each}" for each in self.coefficients.split("; ")]
        modify = self.modify and f"pair_modify {self.modify}"
        return "\n".join([f"pair_style {self.style}", *lines, modify])


_LJ = "1 1 0.2 2.3; 2 2 0.3 2.2; 3 3 0.1 2.4; 1 3 0.25 2.1 4"
_LJ_TABLE = {"epsilon": [0.2, 0.3, 0.1], "sigma": [2.3, 2.2, 2.4]} | {
    "pairs": [{"types": [1, 3], "epsilon": 0.25, "sigma": 2.1, "cutoff": 4}]
}
_MORSE = ("morse 5", "* * 0.3 1.4 2.8; 1 1 0.5 1.4 2.8")
_ALLOY = ("eam/alloy", "* * CuNi.eam.alloy Cu Ni Cu", 3)
_SW = ("sw", "* * GaN.sw Ga N", 2, 4.7, True)
_TERSOFF = ("tersoff", "* * SiCGe.tersoff Si(D) Ge Si(D)", 3, 5.5, True)
_MEAM = ("meam", "* * library.meam Si C SiC.meam Si C", 2, 4.5, True)
_SNAP = (
    "hybrid/overlay zbl 4 4.8 snap",
    "1 1 zbl 74 74; 1 2 zbl 74 4; 2 2 zbl 4 4; "
    "* * snap WBe_Wood_PRB2019.snapcoeff WBe_Wood_PRB2019.snapparam W Be",
)
_MIXED, _LAMMPS_CODE = {"precision": "mixed"}, {"vectorised": False}
_SILICON = {"name": "stillinger_weber", "epsilon": 2.1683, "sigma": 2.0951}

POTENTIALS = {
    "lj": Potential(
        "lj/cut 5.75", "* * 0.2 2.3", 1, spelling={"lj": {"epsilon": 0.2, "sigma": 2.3}}
    ),
    "lj-mixture": Potential("lj/cut 6", _LJ, 3, spelling={"lj": _LJ_TABLE}),
    "lj-style": Potential("lj/cut 6", _LJ, 3, modify="mix arithmetic shift yes"),
    "eam": Potential("eam", "* * Cu_u3.eam", 1, spelling={"eam": "Cu_u3.eam"}),
    "eam-files": Potential(
        "eam", "1 1 Cu_u3.eam; 2 2 Ni_u3.eam", spelling={"eam": ["Cu_u3.eam", "Ni_u3.eam"]}
    ),
    "alloy": Potential(*_ALLOY),
    "alloy-lammps": Potential(*_ALLOY, spelling=_LAMMPS_CODE),
    "fs": Potential(
        "eam/fs",
        "* * AlFe_mm.eam.fs Fe Al",
        constant=3.8,
        spelling={"eam": "AlFe_mm.eam.fs", "type_names": ["Fe", "Al"]},
    ),
    "adp": Potential("adp", "* * AlCu.adp Cu Al", constant=3.9),
    "morse": Potential(*_MORSE),
    "function": Potential(*_MORSE, spelling={"force": "own.py:morse", "cutoff": 5}),
    "class": Potential(*_MORSE, spelling={"potential": {"name": "own.py:Morse"}}),
    "sw": Potential(*_SW),
    "sw-mixed": Potential(*_SW, spelling=_MIXED),
    "sw-bundled": Potential("sw", "* * Si.sw Si", 1, 5.43, True, spelling={"potential": _SILICON}),
    "tersoff": Potential(*_TERSOFF),
    "tersoff-mixed": Potential(*_TERSOFF, spelling=_MIXED),
    "tersoff-alike": Potential("tersoff", "* * Si.tersoff Si Si", 2, 5.43, True),
    "tersoff-zbl": Potential("tersoff/zbl", "* * SiC.tersoff.zbl Si C", 2, 4.5, True),
    "vashishta": Potential("vashishta", "* * SiC.vashishta Si C", 2, 4.4, True),
    "meam": Potential(*_MEAM),
    "meam-mixed": Potential(*_MEAM, spelling=_MIXED),
    "meam-lammps": Potential(*_MEAM, spelling=_LAMMPS_CODE),
    "snap": Potential(*_SNAP),
    "snap-mixed": Potential(*_SNAP, spelling=_MIXED),
    "hybrid": Potential(
        "hybrid eam/alloy lj/cut 7 morse 4",
        "* * eam/alloy CuNi.eam.alloy Cu NULL Ni; 1 2 lj/cut 0.2 2.3; 2 2 morse 0.3 1.4 2.8; "
        "2 3 lj/cut 0.1 2.2 5",
        3,
    ),
    "hybrid-bonds": Potential(
        "hybrid tersoff sw lj/smooth/linear 5",
        "* * tersoff Si.tersoff Si NULL Si; * * sw Si.sw NULL Si NULL; "
        "1 2 lj/smooth/linear 0.3 2.1; 2 3 lj/smooth/linear 0.2 2.1",
        *(3, 5.43, True),
    ),
    "overlay": Potential(
        "hybrid/overlay eam/fs zbl 1.5 2.4 yukawa 1.5 7",
        "* * eam/fs AlFe_mm.eam.fs Fe Al; * * zbl 13 13; 1 2 yukawa 5",
        constant=3.8,
    ),
    "scaled": Potential(
        "hybrid/scaled 0.3 sw 0.7 tersoff",
        "* * sw Si.sw Si; * * tersoff Si.tersoff Si",
        *(1, 5.43, True),
    ),
}


@dataclass(frozen=True)
class System:
    """A hot crystal, or a part of one."""

    cells: tuple[int, int, int]
    boundary: str = "p p p"
    ball: float = 0  # Where its centre is along the diagonal, as a fraction.
    radius: float = inf  # In cells.
    vapour: float = 0  # The share of the other sites that have an atom.
    origin: float = -3.7
    drift: float = 0


SYSTEMS = {
    "bulk": System((5, 3, 4)),
    "thin": System((6, 1, 4)),
    "narrow": System((14, 1, 2)),
    "cell": System((2, 1, 1)),
    "slab": System((5, 3, 2), "p p s"),
    "wire": System((8, 2, 2), "p m s"),
    "particle": System((5, 5, 5), "m s m", ball=0.5, radius=2.2),
    "droplet": System((14, 9, 11), ball=0.05, radius=2, vapour=0.004),
    "gas": System((12, 12, 12), radius=0.8, vapour=0.001),
    "drifting": System((6, 3, 3), origin=1234.5, drift=90),
}


def _stages(low: float, length: float, boundary: str) -> dict[str, tuple[str, Keys]]:
    """LAMMPS's commands, in which RUN ends a stage before the last, and the run file's keys."""
    axes = [axis for axis, face in zip("xyz", boundary.split(), strict=True) if face == "p"]
    bath = {"kind": "nose-hoover", "temperature": 900, "final_temperature": 2000, "damping": 0.05}
    load = 5e4 * (len(axes) == 3)  # With an open axis, the two update the volume at other times.
    heat, press = "900 2000 0.05", " ".join(f"{axis} {load} {load} 0.2" for axis in axes)
    piston = {"barostat": {"pressure": dict.fromkeys(axes, load), "damping": 0.2}}
    edge = low + 0.4 * length
    split = f"region foot block INF {edge} INF INF INF INF units box; group foot region foot; "
    split += "group rest subtract all foot; group shot id 3; "
    groups = {"foot": {"x": [-inf, edge]}, "rest": {"without": ["foot"]}, "shot": {"ids": [[3, 3]]}}
    parts, nve = {"groups": groups}, "fix 1 all nve; "
    shoot = split + "velocity shot set 900 610 170 units box; "
    shot = parts | {"velocities": [{"group": "shot", "set": {"x": 900, "y": 610, "z": 170}}]}
    return {
        "nve": (nve, {}),
        "tensor": (nve, {"pressure_tensor": True}),
        "nvt": (f"fix 1 all nvt temp {heat}", {"thermostat": bath}),
        "berendsen": (
            f"{nve}fix 2 all temp/berendsen {heat}",
            {"thermostat": bath | {"kind": "berendsen"}},
        ),
        "rescale": (
            f"{nve}fix 2 all temp/rescale 3 900 900 0 0.5",
            {"thermostat": {"kind": "rescale", "temperature": 900, "every": 3, "fraction": 0.5}},
        ),
        "npt": (f"fix 1 all npt temp {heat} {press}", piston | {"thermostat": bath}),
        "nph": (f"fix 1 all nph {press}", piston),
        "stretch": (f"{nve}fix 2 all deform 1 x scale 1.6", {"deform": {"x": {"scale": 1.6}}}),
        "crush": (f"{nve}fix 2 all deform 1 x trate -5", {"deform": {"x": {"true_rate": -5}}}),
        "frozen": (
            f"{split}velocity foot set 0 0 0; fix 1 rest nvt temp {heat}",
            parts | {"freeze": ["foot"], "thermostat": bath},
        ),
        "moved": (
            f"{split}fix 1 rest nve; fix 2 foot move linear -4 9 0 units box; "
            "fix 3 rest addforce 0.5 0 0; fix 4 rest setforce NULL NULL 0",
            parts
            | {"move": {"foot": [-4, 9, 0]}}
            | {
                "forces": [{"group": "rest", "add": {"x": 0.5}}, {"group": "rest", "set": {"z": 0}}]
            },
        ),
        "cascade": (
            f"{shoot}{nve}fix 2 all dt/reset 1 NULL {DT} 0.15 units box",
            shot | {"adaptive_dt": {"move": 0.15, "max": DT}},
        ),
        "staged": (
            f"fix 1 all npt temp {heat} {press}; RUN; unfix 1; {shoot}timestep 1e-4; {nve}",
            piston | {"thermostat": bath, "stages": [shot | {"steps": STEPS, "dt": 1e-4}]},
        ),
        # LAMMPS draws other numbers and takes another way down, so only bytes are compared.
        "langevin": ("", {"thermostat": bath | {"kind": "langevin"}}),
        "csvr": ("", {"thermostat": bath | {"kind": "csvr"}}),
        "minimize": ("", parts | {"freeze": ["foot"], "minimize": {"force_tolerance": 0}}),
    }


STAGES = [*_stages(0, 1, "p p p")]
_UNSTABLE = ("vashishta:drifting:moved", "meam-lammps:gas:nph")  # They blow up in LAMMPS too.


def is_possible(name: str) -> bool:
    if name in _UNSTABLE:
        return False
    _, system, stage = name.split(":")
    boundary = SYSTEMS[system].boundary
    return boundary[0] == "p" or not {"barostat", "deform"} & {*_stages(0, 1, boundary)[stage][1]}


def _write_atoms(path: Path, potential: Potential, system: System, masses: list[float]) -> None:
    random, constant = np.random.default_rng(1), potential.constant
    sites, lengths = harness.jostled(system.cells, constant, amount=0.04)
    types = random.integers(potential.types, size=len(sites)) + 1
    if potential.is_diamond:  # Zinc blende, whose second kind of site has the other types.
        second = harness.jostled(system.cells, constant, seed=1, amount=0.04)[0] + constant / 4
        types = np.append(np.ones_like(types), types.clip(min(2, potential.types)))
        sites = np.vstack([sites, second])
    sites += constant / 8
    apart = (sites - lengths * system.ball + lengths / 2) % lengths - lengths / 2
    in_ball = np.linalg.norm(apart, axis=1) < system.radius * constant
    kept = random.permutation(np.flatnonzero(in_ball | (random.random(len(sites)) < system.vapour)))
    velocities = random.normal(system.drift, 5, (len(kept), 3))
    harness.write_data(path, sites[kept], lengths, types[kept], masses, velocities, system.origin)


def write(folder: Path, name: str) -> tuple[Keys, str]:
    """Writes a case's inputs. Returns the run file's keys, and LAMMPS's script if there is one."""
    first, second, stage = name.split(":")
    potential, system = POTENTIALS[first], SYSTEMS[second]
    masses = [43.5 + 17 * each for each in range(potential.types)]
    _write_atoms(folder / "in.data", potential, system, masses)
    (folder / "own.py").write_text(_OWN_CODE)
    length = system.cells[0] * potential.constant
    commands, conditions = _stages(system.origin, length, system.boundary)[stage]
    keys = {"input": "in.data", "units": "metal", "masses": masses, "dt": DT, "steps": STEPS}
    keys |= {"timesteps_per_step": TIMESTEPS_PER_STEP} | potential.keys() | conditions
    if system.boundary != "p p p":
        keys["boundary"] = system.boundary
    lines = ["units metal", f"boundary {system.boundary}", "read_data in.data"]
    lines += [potential.commands(), *(f"mass {n} {mass}" for n, mass in enumerate(masses, 1))]
    lines += [f"timestep {DT}", *commands.split("; "), "RUN"]
    return keys, commands and "\n".join(lines)
