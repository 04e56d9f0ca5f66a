"""Watches the atoms of an ASE driver, and looks after its calculators."""

import contextlib
import gc
import os
import pickle
import socket
import subprocess
import sys
from collections.abc import Callable, Collection, Mapping
from types import CodeType
from typing import Any

import msgspec
import numpy as np
import threadpoolctl
from ase import Atoms, units
from ase.calculators.calculator import BaseCalculator, compare_atoms
from ase.calculators.singlepoint import SinglePointCalculator
from ase.data import chemical_symbols
from ase.md.md import MolecularDynamics

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.measures.shells import find_gap
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import UPRIGHT, is_tilt
from lockstep.apps.drivers import following, processes
from lockstep.apps.drivers.calculators import NOISE_MAX, Calculators
from lockstep.apps.drivers.loop import Engine
from lockstep.apps.drivers.sights import First, Sight
from lockstep.apps.drivers.state.unpickling import Reduced, Setting
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.lammps.system.atoms import Box
from lockstep.apps.lammps.system.sample import Sample

_PS = 1000 * units.fs
_VACUUM = 2.5  # Å, around atoms that have no cell.
_THREADED = ("OMP", "OPENBLAS", "MKL", "BLIS")
_GETTERS = {
    "energy": "get_potential_energy",
    "energies": "get_potential_energies",
    "forces": "get_forces",
    "stress": "get_stress",
}


class _Course(msgspec.Struct):
    """What is known of the atoms, as of the latest snapshot."""

    ids: Any
    positions: Any
    laps: Any
    last_id: int
    timestep: int = 0
    time: float = 0.0
    first: First | None = None


class Ase(Engine):
    def __init__(self, rank: lockstep.Rank, threads: int | None) -> None:
        super().__init__(rank)
        self._threads = rank.restored.get("threads") or threads or len(os.sched_getaffinity(0))
        self._remarks: dict[str, Any] = {}
        self._latest: Any = None  # The watched atoms, once the set-up has ended.
        self._calculators: Calculators | None = None
        os.environ.update({f"{each}_NUM_THREADS": str(self._threads) for each in _THREADED})
        self._set_threads()
        sys.addaudithook(_make_way_for_server)

    def begin(self, subject: Any, find: Callable[[], Any]) -> None:
        if not isinstance(subject, Atoms):
            raise ProgramError(f"driver.steps() takes the Atoms to watch, not {subject!r:.80}")
        self._latest, self._find, count = subject, find, len(subject)
        self._trail = following.begun(subject)._replace(ids=np.arange(1, count + 1))
        self._course = _Course(self._trail.ids, self._trail.positions, self._trail.laps, count)
        following.give(subject, self._trail)
        self._set_threads()

    def hook(self) -> None:
        following.watch(self._follow, self._count)

    def adopt(self, setting: Setting, used_in_loop: set[str]) -> None:
        self._calculators = Calculators(setting, self._atoms.calc, used_in_loop)

    def reduce(self, value: Any) -> Reduced | None:
        return self._calculators.reduce(value) if self._calculators else None

    def prepare_to_save(self, has_failed: bool) -> None:
        assert self._calculators
        self._calculators.find_handles(has_failed)

    def handles(self) -> list[Any]:
        return self._calculators.handles() if self._calculators else []

    def beside(self, met: Collection[int], codes: Collection[CodeType]) -> Any:
        assert self._calculators
        self._calculators.require_no_use(codes, met)
        return self._atoms, following.trails_among(met)

    def rehearse(self, load: Callable[[], None], saved: Mapping[str, Any]) -> None:
        assert self._calculators
        if saved["has handles"] and (change := self._calculators.rehearse(load)):
            self._remarks = {"force_change_at_resume": change}

    def load(self, restore: Callable[[], Any]) -> None:
        assert self._calculators
        self._latest, trails = self._calculators.restore(restore)
        for atoms, trail in trails:
            following.give(atoms, trail)

    @property
    def _atoms(self) -> Any:
        if isinstance(found := self._find(), Atoms):
            self._latest = found
        return self._latest

    def calculators(self) -> list[Any]:
        return [each for each in gc.get_objects() if issubclass(type(each), BaseCalculator)] + [
            each for each in [self._atoms.calc] if not isinstance(each, BaseCalculator | None)
        ]

    def sight(self) -> Sight | None:
        atoms, course = self._atoms, self._course
        self._follow(atoms)
        self._number(atoms)
        if not len(atoms):
            return None
        if not np.isfinite(atoms.positions).all():
            raise ProgramError("the simulation has blown up: some positions are not finite")
        self._box, self._turn, self._signs = box_of(atoms)
        first = course.first
        if first is None:
            gap = find_gap(atoms.positions @ self._turn, None, self._box.prism, self._box.imaged)
            first = First(Sample(self._box, (), "metal", 0.0, gap), len(atoms), ())
        numbers, places = np.unique(atoms.numbers, return_index=True)
        known = [*map(chemical_symbols.index, first.type_names)]
        self._elements = known + [e for e in numbers[places.argsort()].tolist() if e not in known]
        own = dict(zip(numbers.tolist(), atoms.get_masses()[places].tolist(), strict=True))
        masses = first.sample.masses + tuple(own[each] for each in self._elements[len(known) :])
        names = tuple(chemical_symbols[each] for each in self._elements)
        course.first = First(
            msgspec.structs.replace(first.sample, masses=masses), first.atoms, names
        )
        return Sight(course.first, self._box, len(atoms), course.timestep, course.time)

    def arrays(self) -> dict[str, Any]:
        atoms, course, turn, results = self._atoms, self._course, self._turn, self._answers()
        positions, laps = self._box.prism.wrap(atoms.positions @ turn, self._box.periodic)
        types = np.zeros(len(chemical_symbols), np.int32)
        types[self._elements] = range(1, len(self._elements) + 1)
        unknown = np.full((len(atoms), 3), np.nan)
        blocks = {
            snapshot.IDS: course.ids,
            snapshot.TYPES: types[atoms.numbers],
            snapshot.POSITIONS: positions,
            snapshot.IMAGES: laps + course.laps * self._signs,
            snapshot.VELOCITIES: atoms.get_velocities() @ turn * _PS,
            snapshot.MASSES: atoms.get_masses(),
            snapshot.FORCES: results.get("forces", unknown) @ turn,
            snapshot.ENERGIES: np.array(results.get("energies", unknown[:, 0]), float),
        }
        return blocks | {
            name: atoms.arrays[name] for name in self.needs & atoms.arrays.keys() - {*blocks}
        }

    def values(self) -> dict[str, Any]:
        """It computes nothing, which would change what the calculator does next."""
        atoms, results, remarks, self._remarks = self._atoms, self._answers(), self._remarks, {}
        kinetic = float(atoms.get_kinetic_energy())
        values = {"timestep": self._course.timestep, "time": self._course.time, "atoms": len(atoms)}
        values["kinetic_energy"] = kinetic
        with contextlib.suppress(ZeroDivisionError, RuntimeError):  # No freedoms are known.
            values["temperature"] = float(atoms.get_temperature())
        if "energy" in results:
            potential = float(results["energy"])
            values |= {"potential_energy": potential, "total_energy": potential + kinetic}
        if atoms.cell.rank == 3:
            values["volume"] = volume = float(atoms.get_volume())
            if "stress" in results:
                values["pressure"] = float(2 * kinetic / volume - results["stress"][:3].sum()) / 3
                values["pressure"] /= units.bar
        return values | remarks

    def state(self) -> dict[str, Any]:
        has_handles = bool(self._calculators and self._calculators.have_handles)
        return {"course": self._course, "has handles": has_handles, "threads": self._threads}

    def restore(self, saved: Mapping[str, Any]) -> None:
        self._course, self._forces = saved["course"], saved.get("last forces")

    def go_on(self) -> None:
        atoms, course = self._atoms, self._course
        self._trail = following.begun(atoms)._replace(ids=course.ids, laps=course.laps)
        following.give(atoms, self._trail)
        if self._forces is None:  # Only 0.10.0 has saved them.
            return
        change = float(np.abs(self._atoms.get_forces(apply_constraint=False) - self._forces).max())
        if not change <= NOISE_MAX:
            raise ProgramError(
                f"the calculator's forces differ by {change:.3g} eV/Å from those of the saved "
                "step. It has changed, or has a state that cannot be pickled, such as a bias"
            )
        self._remarks = {"force_change_at_resume": change} if change else {}

    def settle(self) -> None:
        """A calculator's programs wait for its next call, and have nothing left to write."""
        if not (children := processes.descendants()):
            return
        parts = [*processes.parts_of(self.calculators())]
        pids = [each.pid for each in parts if issubclass(type(each), subprocess.Popen)]
        if any(issubclass(type(each), socket.socket) for each in parts):
            pids += filter(processes.has_socket, children)
        pids = [each for pid in pids for each in (pid, *processes.descendants(pid))]
        pids = [each for each in pids if each in children]
        for path in (*map(processes.program_of, pids), *processes.files_written_by(pids)):
            self.rank.keep_open(path)

    def _results(self) -> Mapping[str, Any]:
        calculator = self._atoms.calc
        is_current = hasattr(calculator, "check_state") and not _has_moved(self._atoms)
        return getattr(calculator, "results", {}) if is_current else {}

    def _answers(self) -> Mapping[str, Any]:
        """What ASE makes of those results under the constraints, which it asks as copies."""
        results = {n: e for n, e in self._results().items() if n in _GETTERS and e is not None}
        try:
            atoms = self._atoms.copy()
        except (TypeError, pickle.PicklingError):
            return {}
        atoms.calc, found = SinglePointCalculator(atoms, **results), {}
        for name in results:
            with contextlib.suppress(RuntimeError):  # A constraint has not converged.
                found[name] = getattr(atoms, _GETTERS[name])()
        return found

    def _follow(self, moved: Any) -> None:
        if self._latest is None:
            return
        if (atoms := getattr(moved, "atoms", moved)) is self._atoms:  # Also within a filter.
            self._trail = following.trail_of(atoms, self._trail) or self._trail
        else:
            following.trail_of(atoms)

    def _count(self, dynamics: Any) -> None:
        self._follow(dynamics.atoms)
        if getattr(dynamics.atoms, "atoms", dynamics.atoms) is self._latest is not None:
            self._course.timestep += 1
            self._course.time += dynamics.dt / _PS if isinstance(dynamics, MolecularDynamics) else 0

    def _number(self, atoms: Any) -> None:
        """An atom is new unless it is the first with an id of the last snapshot."""
        course, ids = self._course, self._trail.ids
        if ids is not course.ids:
            is_old = np.zeros(len(ids), bool)
            is_old[np.unique(ids, return_index=True)[1]] = True
            is_old &= np.isin(ids, course.ids)
            ids = np.where(is_old, ids, course.last_id + np.cumsum(~is_old))
            course.last_id += int((~is_old).sum())
        self._trail = self._trail._replace(ids=ids, removed=None)
        course.ids, course.laps, course.positions = self._trail[:3]
        following.give(atoms, self._trail)

    def _set_threads(self) -> None:
        threadpoolctl.threadpool_limits(self._threads)
        if torch := sys.modules.get("torch"):
            torch.set_num_threads(self._threads)


def box_of(atoms: Any) -> tuple[Box, Array, Array]:
    """In LAMMPS's form. Also the rotation that leads there, and -1 for an edge that is reversed."""
    if not atoms.cell.mask()[atoms.pbc].all():
        raise ProgramError("the atoms are periodic along an axis for which their cell has no edge")
    cell, signs, turn = atoms.cell.complete().array, np.ones(3, np.int32), np.eye(3)
    signs[2] = np.sign(np.linalg.det(cell))
    cell = cell * signs[:, None]
    if np.triu(cell, 1).any() or (cell.diagonal() < 0).any():
        turn, upper = np.linalg.qr(cell.T)
        turn = turn * np.sign(upper.diagonal())
        cell = cell @ turn
    origin, bare = np.zeros(3), ~atoms.cell.mask()
    if bare.any():
        shares = np.linalg.solve(cell.T, (atoms.positions @ turn).T)
        low, high = shares.min(axis=1) - _VACUUM, shares.max(axis=1) + _VACUUM
        origin, cell = (low * bare) @ cell, cell * np.where(bare, high - low, 1)[:, None]
    lengths, tilts = cell.diagonal(), cell[[1, 2, 2], [0, 0, 1]]
    is_tilted = is_tilt(tilts, lengths)
    corner, sides, periodic = (tuple(each.tolist()) for each in (origin, lengths, atoms.pbc))
    slants = tuple(tilts.tolist()) if is_tilted else UPRIGHT
    fields: Any = corner, sides, periodic, slants, 3, is_tilted
    return Box(*fields), turn, signs


def _has_moved(atoms: Any) -> bool:
    """Since the last calculation. `check_state` would also say so of any without a cache."""
    last = getattr(atoms.calc, "atoms", None)
    return last is None or bool(compare_atoms(last, atoms, tol=0))


def _make_way_for_server(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "socket.bind" and isinstance(arguments[1], str):
        processes.remove_if_deserted(arguments[1])
