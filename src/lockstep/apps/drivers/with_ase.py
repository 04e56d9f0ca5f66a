"""Watches the atoms of an ASE driver, and looks after its calculators."""

import contextlib
import functools
import gc
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import numpy as np
import threadpoolctl
from ase import Atoms, units
from ase.calculators.calculator import BaseCalculator, compare_atoms
from ase.data import chemical_symbols
from ase.geometry import wrap_positions
from ase.md.md import MolecularDynamics

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.measures.shells import find_gap
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import UPRIGHT, is_tilt
from lockstep.apps.drivers import processes
from lockstep.apps.drivers.loop import Engine
from lockstep.apps.drivers.shared import parts_of
from lockstep.apps.drivers.sights import First, Sight
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.lammps.system.atoms import Box
from lockstep.apps.lammps.system.sample import Sample

_PS = 1000 * units.fs
_VACUUM = 2.5  # Å, around atoms that have no cell.
_MOVE_MAX = 0.5  # Å. An atom that has no other so near has gone.
_NOISE_MAX = 0.01  # eV/Å. A self-consistent field that starts afresh changes the forces by less.
_THREADED = ("OMP", "OPENBLAS", "MKL", "BLIS")


class _Course(msgspec.Struct):
    """What is known of the atoms, as of the latest timestep."""

    ids: Any
    positions: Any
    laps: Any  # That the driver has taken off them, as `Atoms.wrap` does.
    last_id: int
    timestep: int = 0
    time: float = 0.0
    first: First | None = None


class Ase(Engine):
    def __init__(self, rank: lockstep.Rank, threads: int | None) -> None:
        super().__init__(rank)
        self._threads = rank.restored.get("threads") or threads or len(os.sched_getaffinity(0))
        self._remarks: dict[str, Any] = {}
        os.environ.update({f"{each}_NUM_THREADS": str(self._threads) for each in _THREADED})
        self._set_threads()
        sys.addaudithook(_make_way_for_server)

    def begin(self, subject: Any, find: Callable[[], Any]) -> None:
        if not isinstance(subject, Atoms):
            raise ProgramError(f"driver.steps() takes the Atoms to watch, not {subject!r:.80}")
        self._latest, self._find, count = subject, find, len(subject)
        self._followed = subject, subject.positions
        laps = np.zeros((count, 3), np.int32)
        self._course = _Course(np.arange(1, count + 1), subject.positions.copy(), laps, count)
        self._set_threads()
        base: Any = next(e for e in MolecularDynamics.__mro__ if "call_observers" in vars(e))
        call_observers = base.call_observers

        @functools.wraps(call_observers)
        def after_timestep(dynamics: Any) -> None:
            if dynamics.nsteps and getattr(dynamics.atoms, "atoms", dynamics.atoms) is self._atoms:
                self._course.timestep += 1
                is_md = isinstance(dynamics, MolecularDynamics)
                self._course.time += dynamics.dt / _PS if is_md else 0
                self._follow()
            call_observers(dynamics)

        base.call_observers = after_timestep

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
        self._follow()
        atoms, course = self._atoms, self._course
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
        atoms, course, turn, results = self._atoms, self._course, self._turn, self._results()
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
        atoms, results, remarks, self._remarks = self._atoms, self._results(), self._remarks, {}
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
            if (stress := results.get("stress")) is not None:
                trace = np.trace(stress) if np.ndim(stress) == 2 else np.sum(stress[:3])
                values["pressure"] = float(2 * kinetic / volume - trace) / 3 / units.bar
        return values | remarks

    def state(self) -> dict[str, Any]:
        forces = self._results().get("forces")
        return {"course": self._course, "last forces": forces, "threads": self._threads}

    def restore(self, saved: Mapping[str, Any]) -> None:
        self._course, self._forces = saved["course"], saved["last forces"]

    def go_on(self) -> None:
        """A calculator that could not be saved must still give the saved forces."""
        self._followed = self._atoms, self._atoms.positions
        if self._forces is None:
            return
        change = float(np.abs(self._atoms.get_forces(apply_constraint=False) - self._forces).max())
        if not change <= _NOISE_MAX:
            raise ProgramError(
                f"the calculator's forces differ by {change:.3g} eV/Å from those of the saved "
                "step. It has changed, or has a state that cannot be pickled, such as a bias"
            )
        self._remarks = {"force_change_at_resume": change} if change else {}

    def settle(self) -> None:
        """A calculator's programs wait for its next call, and have nothing left to write."""
        if not (children := processes.descendants()):
            return
        parts = [*parts_of(self.calculators())]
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

    def _follow(self) -> None:
        """Atoms keep their ids when others come or go, and their paths when they are wrapped."""
        atoms, course = self._atoms, self._course
        (known, rows), self._followed = self._followed, (atoms, atoms.positions)
        if len(atoms) != len(course.ids) or (atoms is known and atoms.positions is not rows):
            self._match()
        elif atoms is not known and not np.allclose(
            atoms.positions, course.positions, 0, _MOVE_MAX
        ):
            self._match(only_if_sorted=True)
        if atoms.pbc.any() and len(atoms):
            moves, cell = course.positions - atoms.positions, atoms.cell
            if np.abs(moves).max() > 0.25 * np.abs(cell.array).max(axis=1)[atoms.pbc].min():
                laps = np.nan_to_num(cell.scaled_positions(moves)).round() * atoms.pbc
                course.laps = course.laps + laps.astype(np.int32)
        course.positions = atoms.positions.copy()

    def _match(self, only_if_sorted: bool = False) -> None:
        """Each is the one that was nearest, a timestep ago."""
        from scipy.spatial import KDTree

        course, positions = self._course, self._atoms.positions
        rows = np.full(len(positions), -1)
        if len(positions) and len(course.ids):
            cell, periodic = self._atoms.cell, self._atoms.pbc
            now, then = (wrap_positions(e, cell, periodic) for e in (positions, course.positions))
            gaps, nearest = KDTree(now).query(then)
            for old in np.argsort(-gaps):
                rows[nearest[old]] = old if gaps[old] < _MOVE_MAX else rows[nearest[old]]
        old, count = rows >= 0, int((rows < 0).sum())
        if count and only_if_sorted:
            return
        ids, before = np.empty(len(rows), np.int64), positions.copy()
        laps = np.zeros((len(rows), 3), np.int32)
        ids[~old] = course.last_id + 1 + np.arange(count)
        for new, known in ((ids, course.ids), (before, course.positions), (laps, course.laps)):
            new[old] = known[rows[old]]
        course.ids, course.positions, course.laps = ids, before, laps
        course.last_id += count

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
