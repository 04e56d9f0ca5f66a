"""Compiles shim.cpp against the user's own LAMMPS, and calls it.

It uses LAMMPS's C++ classes, whose layout changes between releases, so it cannot be built earlier.
"""

import contextlib
import ctypes
import enum
import tempfile
from collections.abc import Sequence
from ctypes import c_double, c_int, c_void_p
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from lockstep import LockstepError
from lockstep.apps.kernels import store
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.kernels.terms import Term, address_of
from lockstep.apps.md.forces import neighbours
from lockstep.apps.md.forces.atoms import Atoms, Forces
from lockstep.apps.md.forces.pair_style import compiler, library
from lockstep.apps.md.forces.pair_style.builds import build_of

_SOURCE = Path(__file__).with_name("shim.cpp")
_OPTIONS = ("-O2", "-std=c++17", "-shared", "-fPIC")
_FORWARD = 1
_NUMBERS = ("owned", "count", "tally", "is_last", "is_local", "answered", "left_out")
_GIVEN = ("positions", "types", "ids", "firsts", "others", "box", "answers")

_loaded: dict[str, ctypes.CDLL] = {}


class StyleFailed(LockstepError):
    """LAMMPS has raised an error."""


class Wanted(enum.IntFlag):
    FORCES = 1
    """In a tally, also energies and the virial."""
    STRESSES = 2


class Question(NamedTuple):
    """An exchange in the middle of a style's work."""

    is_forward: bool
    """From owners to ghosts. A reverse exchange adds the ghosts' values to their owners'."""
    values: Reals
    """A row for each atom and ghost. In a forward exchange the ghosts' are zero."""


class _Call(ctypes.Structure):
    _fields_ = (
        *((name, c_int) for name in _NUMBERS),
        *((name, c_void_p) for name in (*_GIVEN, "question", "forces", "energies", "virials")),
        *(("virial", c_double), ("asked", c_int), ("width", c_int)),
    )


class Shim:
    """Takes over an instance that has done `run 0`. It obeys no more commands afterwards."""

    def __init__(self, lammps: Any, crowd: Atoms) -> None:
        """`crowd` has two atoms of each type, all close to each other."""
        self._lammps, self._native = lammps, _load(lammps)
        self._native.lockstep_failure.restype = ctypes.c_char_p
        self._widest: int = self._native.lockstep_widest(lammps.lmp)
        self._native.lockstep_attach.restype, self.ghost_cutoff = c_double, 0.0
        self.ghost_cutoff = float(self._call(self._native.lockstep_attach, crowd, [], _Call()))
        """Unless it is zero, the style wants the neighbours of ghosts too."""
        if self.ghost_cutoff < 0:
            raise StyleFailed("it wants a kind of neighbour list that md does not make")

    @staticmethod
    def cutoff_of(lammps: Any) -> float:
        function = _load(lammps).lockstep_cutoff
        function.restype = c_double
        return float(function(lammps.lmp))

    def lists_of(self, name: str | None, types: int) -> tuple[int, Array]:
        """A bit for each list of one style or of all, and the pairs of types in those lists."""
        pairs, lammps = np.ones((types, types), bool), self._lammps.lmp
        return self._native.lockstep_lists(lammps, name and name.encode(), pairs.ctypes), pairs

    def is_halved(self, left_out: int = 0) -> bool:
        """Whether the other lists all want each pair only once."""
        return bool(self._native.lockstep_is_halved(self._lammps.lmp, left_out))

    def coefficients(self, style: str, name: str | None, types: int) -> Reals:
        """For each two types, once mixed. The style must have them. None is the squared cutoff."""
        out = np.empty((types, types))
        self._native.lockstep_coefficients(
            self._lammps.lmp, style.encode(), name and name.encode(), out.ctypes
        )
        return out

    def ask(self, atoms: Atoms, answers: Sequence[Reals]) -> Question | None:
        """The first exchange that `answers` does not cover."""
        if not self._widest:
            return None
        count = len(atoms.positions)
        values = np.zeros(count * self._widest)
        call = self._evaluate(atoms, answers, _Call(question=values.ctypes.data))
        rows = values[: count * call.width].reshape(count, call.width)
        return Question(call.asked == _FORWARD, rows) if call.asked else None

    def forces(
        self,
        atoms: Atoms,
        answers: Sequence[Reals],
        is_local: bool,
        has_virials: bool = False,
        left_out: int = 0,
    ) -> Forces:
        """A local call needs no answers, and is right only for styles that embed atoms."""
        forces, energies = np.zeros(atoms.positions.shape), np.zeros(len(atoms.positions))
        call = _Call(is_last=True, is_local=is_local, tally=atoms.tally, left_out=left_out)
        call.forces, call.energies = forces.ctypes.data, energies.ctypes.data
        virials = np.zeros((len(forces), 6)) if has_virials else None
        call.virials = None if virials is None else virials.ctypes.data
        return Forces(energies, forces, self._evaluate(atoms, answers, call).virial, virials)

    def atom_by_atom(self, *bound: Any) -> Term:
        """With the later fields of `Chunk` in shim.cpp."""
        address = address_of(self._native.lockstep_atom_by_atom)
        return Term(address, (self._lammps.lmp.value, *bound), self._failure)

    def _failure(self) -> StyleFailed:
        text = self._native.lockstep_failure().decode(errors="replace")
        return StyleFailed(f"LAMMPS: {text.strip()}")

    def _evaluate(self, atoms: Atoms, answers: Sequence[Reals], call: _Call) -> _Call:
        if self._call(self._native.lockstep_evaluate, atoms, answers, call):
            raise self._failure()
        return call

    def _call(self, function: Any, atoms: Atoms, answers: Sequence[Reals], call: _Call) -> Any:
        if answers:
            answers = [np.ascontiguousarray(each) for each in answers]
            pointers = (c_void_p * len(answers))(*(each.ctypes.data for each in answers))
            call.answers = ctypes.addressof(pointers)
        call.owned, call.count, call.answered = atoms.owned, len(atoms.ids), len(answers)
        call.positions, call.types = atoms.positions.ctypes.data, atoms.types.ctypes.data
        call.ids, call.box = atoms.ids.ctypes.data, atoms.box.ctypes.data
        firsts, others = neighbours.within(
            atoms.positions, atoms.owned, atoms.cutoff, self.ghost_cutoff
        )
        call.firsts, call.others = firsts.ctypes.data, others.ctypes.data
        return function(self._lammps.lmp, ctypes.byref(call))


def compile_ahead() -> None:
    """Whoever needs it later meets any error again."""
    with contextlib.suppress(LockstepError), library.quiet_instance() as lammps:
        _load(lammps)


def _load(lammps: Any) -> ctypes.CDLL:
    sources = [path.read_text() for path in sorted(_SOURCE.parent.glob("*.cpp"))]
    built_for = (_OPTIONS, build_of(lammps.lib.lammps_version), sources)
    name = store.name_of("pair-style", built_for, ".so")
    if name not in _loaded:
        with tempfile.TemporaryDirectory(dir=store.own_folder()) as scratch:
            _loaded[name] = _open(name, lammps, Path(scratch, name))
    return _loaded[name]


def _open(name: str, lammps: Any, file: Path) -> ctypes.CDLL:
    if code := store.get(name):
        with contextlib.suppress(OSError):  # It may be from a machine with a newer C++ library.
            file.write_bytes(code)
            return ctypes.CDLL(str(file))
    compiler.run([*_OPTIONS, *compiler.options_for(lammps), str(_SOURCE), "-o", str(file)])
    store.put(name, file.read_bytes())
    return ctypes.CDLL(str(file))
