"""Gives a driver a LAMMPS whose memory is saved with each step, as a script's is."""

import contextlib
import ctypes
import functools
import itertools
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from pathlib import Path
from types import MethodType
from typing import Any, NoReturn, cast

import msgspec
import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.quantities import unknown
from lockstep.apps.atoms import snapshot
from lockstep.apps.drivers.earlier.files import lengths_in
from lockstep.apps.drivers.lammps_files import FilesInPlace
from lockstep.apps.drivers.loop import Driver, Engine
from lockstep.apps.drivers.sights import STAYERS, Analyses, First, Sight
from lockstep.apps.drivers.state.unpickling import Reduced
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter
from lockstep.apps.lammps.driver.past import Past
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.system import atoms, newcomers, per_atom, whole_state
from lockstep.apps.lammps.system.boxes import BoxWatch
from lockstep.apps.lammps.system.sample import Sample
from lockstep.apps.lammps.text import script

_POINTER: Any = ctypes.POINTER(ctypes.c_int).__mro__[1]
_READING = ("read_", "molecule", "pair_coeff")
_ADDING = ("create_atoms", "read_data", "replicate")
_SOURCE = "the driver's commands"


class _Kept(msgspec.Struct):
    """What a step saves beside the image."""

    cursor: Cursor
    upheavals: tuple[int, ...] = ()  # As of the end of step 0.
    first: First | None = None
    is_open: bool = False
    highest_id: int = 0  # In any snapshot.
    fixes: dict[str, str] = {}  # Their styles, by their names.
    folders: dict[str, str] = {}  # As `Places.former`.


class Lammps(Engine):
    def __init__(self, rank: lockstep.Rank, instance: image.Instance) -> None:
        super().__init__(rank)
        assert isinstance(instance.files, FilesInPlace)
        self._instance, self._files, self._kept = instance, instance.files, _Kept(Cursor([]))
        self._files.places = self.places
        self._feeder = _Feeder(instance, self._kept.cursor, ())
        self._feeder.plugins, self._feeder.used_again = image.installed_plugins(), []
        self._given: Any = None  # What the driver holds, also after it has closed and opened it.

    def open(self, arguments: Sequence[str]) -> Any:
        if self._kept.is_open:
            raise ProgramError("a driver has one LAMMPS at a time: close the first")
        pairs = itertools.pairwise(arguments)
        if {"-partition", "-p", "-kokkos", "-k", "-mdi"} & {*arguments}:
            raise ProgramError("a driver's LAMMPS has no partitions, Kokkos or MDI")
        # The image cannot hold a pointer to this process's own output.
        has_screen = any(key in ("-screen", "-sc") for key, _ in pairs)
        self._instance.start([*map(str, arguments), *["-screen", "none"] * (not has_screen)])
        history = self._kept.cursor.boxes.history
        boxes = BoxWatch(msgspec.structs.replace(history, renumberings=history.renumberings + 1))
        self._kept.cursor, self._kept.is_open, self._kept.fixes = Cursor([], boxes=boxes), True, {}
        self._attach()
        return self._given

    def begin(self, subject: Any, find: Callable[[], Any]) -> None:
        if subject is None or subject is not self._given:
            raise ProgramError("driver.steps() takes the LAMMPS that driver.lammps() has returned")

    def sight(self) -> Sight | None:
        if not self._kept.is_open or atoms.obstacle_to_analysis(lammps := self._instance.lammps):
            return None
        count, first = lammps.get_natoms(), self._kept.first
        masses = tuple(np.nan_to_num(atoms.read_masses(lammps)).tolist())
        if first is None or first.sample.units != lammps.extract_global("units"):
            first = First(Sample.read(lammps, True), count, ())
        names = tuple(str(kind + 1) for kind in range(len(masses)))
        sample = msgspec.structs.replace(first.sample, masses=masses)
        is_followed = self._kept.upheavals in ((), self._upheavals)
        self._kept.first = first = First(sample, first.atoms, names, is_followed)
        self._kept.highest_id = max(self._kept.highest_id, _highest_id(lammps))
        x, y, z = lammps.extract_global("procgrid") or (ranks.count(), 1, 1)
        now = self._instance.timestep, atoms.read_time(lammps)
        return Sight(
            first, atoms.read_box(lammps), count, *now, (x, y, z), self._kept.cursor.boxes.history
        )

    def arrays(self) -> dict[str, Any]:
        lammps, wanted = self._instance.lammps, per_atom.among(self.needs)
        found = atoms.read_atoms(lammps, atoms.read_box(lammps))
        blocks: dict[str, Any] = dict(zip(atoms.EXPORTED, found, strict=True))
        blocks |= atoms.read_more(lammps)
        blocks[snapshot.ENERGIES] = atoms.read_energies(lammps)
        span = image.Span(*[self._instance.timestep] * 4)
        blocks |= per_atom.read(self._instance, [snapshot.FORCES, *wanted], span, ())
        used, self._feeder.used_again = ranks.broadcast(self._feeder.used_again), []
        if used:
            blocks[STAYERS] = np.setdiff1d(atoms.read_all(lammps, "id"), used).astype(np.int64)
        with contextlib.chdir(self._files.private):
            blocks[whole_state.BLOCK] = whole_state.read(self._instance, ())
        return blocks | {name: unknown(blocks["ids"], name) for name in {*wanted} - {*blocks}}

    def values(self) -> dict[str, Any]:
        if not self._kept.is_open:
            return {}
        lammps, timestep = self._instance.lammps, self._instance.timestep
        line = (lammps.last_thermo_step == timestep and lammps.last_thermo()) or {}
        values = {"timestep": timestep, "time": atoms.read_time(lammps)}
        values["atoms"] = lammps.get_natoms()
        return values | {
            name: line[own] for name, own in self._kept.cursor.columns.published([*line]).items()
        }

    def state(self) -> dict[str, Any]:
        self._kept.cursor.past = Past()
        self._instance.begin_step()
        if self._kept.first:
            self._kept.upheavals = self._kept.upheavals or self._upheavals
        blocks = self._instance.save()._asdict() if self._kept.is_open else {}
        return blocks | {"kept": msgspec.msgpack.encode(self._kept)}

    def restore(self, saved: Mapping[str, Any]) -> None:
        self._kept = msgspec.msgpack.decode(saved["kept"], type=_Kept)
        if self._kept.first and not self._kept.highest_id:  # 0.10.0 noted no fixes and no ids.
            self._kept.fixes, self._kept.highest_id = {"": "gcmc"}, sys.maxsize
        self.places.former = self._kept.folders
        if saved["format"] == 1:
            self._files.opened_before = lengths_in(saved["files"], self.rank)
        if self._kept.is_open:
            self._instance.load(image.Image(saved["pages"], saved["contents"]))
            self._instance.begin_step()
            self._attach()
        else:
            self._given.lmp = None

    def made_anew(self) -> list[Any]:
        return [self._given, self._given.cmd, self._given.numpy]

    def reduce(self, value: Any) -> Reduced | None:
        """What `extract_atom` has returned still shows LAMMPS's memory after a restore."""
        if type(value) is MethodType and value.__self__ is self._given:
            names = (
                n for n in dir(type(self._given)) if getattr(type(self._given), n) is value.__func__
            )
            return getattr, (self._given, next(names))
        if type(value) is np.ndarray and self._holds(value.ctypes.data):
            return _view, ({**value.__array_interface__},)
        if isinstance(value, _POINTER):
            address, kind, depth = ctypes.cast(value, ctypes.c_void_p).value or 0, type(value), 0
            while issubclass(kind, _POINTER):
                kind, depth = kind._type_, depth + 1
            if not address or self._holds(address):
                return _pointer, (address, kind, depth)
        if isinstance(value, ctypes.Array) and self._holds(address := ctypes.addressof(value)):
            return _at, (type(value), address)
        return None

    def names_read(self) -> set[str]:
        return self._files.wanted

    def of_all_ranks(self, value: Any) -> list[Any]:
        return ranks.broadcast(ranks.gather(value))

    def let_go_of_files(self) -> None:
        self._files.close_all()

    def settle(self) -> None:
        self._files.flush()
        for each in self._files.to_keep_open():
            self.rank.keep_open(each)

    def end(self) -> None:
        self._files.close_all()
        self._files.flush()  # It raises if a write has failed.

    @property
    def _upheavals(self) -> tuple[int, ...]:
        history = self._kept.cursor.boxes.history
        return history.reboxings, history.reimagings, history.renumberings

    def _holds(self, address: int) -> bool:
        return self._kept.is_open and self._instance.holds(address)

    def _attach(self) -> None:
        own = self._instance.lammps
        if self._given is None:
            members = {
                "command": lambda _, cmd: self._run(_lines(cmd or "")),
                "commands_list": lambda _, cmdlist: self._run(_lines("\n".join(cmdlist))),
                "commands_string": lambda _, multicmd: self._run(_lines(multicmd)),
                "file": lambda _, path: self._run(_lines(f'include "{path}"')),
                **dict.fromkeys(("close", "finalize"), lambda _: self._close()),
                "__del__": lambda _: None,
            }
            self._given = object.__new__(type("lammps", (type(own),), members))
            vars(self._given).update(vars(own), _numpy=None, _cmd=None)
        self._given.lmp = own.lmp

    def _close(self) -> None:
        if self._kept.is_open:
            self.end()
        self._kept.is_open, self._given.lmp = False, None

    def _run(self, lines: list[script.Line]) -> None:
        """Lockstep's interpreter refuses a style whose state the image would lack."""
        if not self._kept.is_open:
            raise ProgramError("the driver has closed its LAMMPS")
        cursor, feeder = self._kept.cursor, self._feeder
        feeder.cursor, feeder.needs, feeder.follows_atoms = cursor, self.needs, self.follows_atoms
        feeder.highest_id, feeder.fixes = self._kept.highest_id, self._kept.fixes
        marks = self.places.marks.items()
        self._kept.folders |= {n: e for n, e in marks if any(n in each.text for each in lines)}
        cursor.past = Past({_SOURCE: lines}, files=[_SOURCE])  # No edit will ask for it.
        cursor.pending, cursor.loops, cursor.run = [lines[::-1]], [], None
        while run := feeder.advance():
            feeder.run(run.last - run.first)


class _Feeder(Interpreter):
    needs: Set[str] = set()
    highest_id = 0
    follows_atoms = False
    fixes: dict[str, str]
    used_again: list[int]  # Ids, in the present step. Only the first rank has them.

    def run(self, timesteps: int, prints_thermo: bool = False) -> None:
        features = [f"fix {style}" for style in self.fixes.values() if self.highest_id]
        with newcomers.watched(self.instance, features, self.follows_atoms) as watch:
            super().run(timesteps, prints_thermo)
        if watch.stayers is not None:
            self._note_newcomers(watch.stayers)

    def _note_newcomers(self, stayers: Any) -> None:
        """LAMMPS gives a new atom the highest id plus one, which a removed atom may have had."""
        come = np.setdiff1d(atoms.read_all(self.lammps, "id"), stayers)
        if ranks.anywhere(bool(len(used := come[come <= self.highest_id]))):
            self.cursor.boxes.note_additions()
            self.used_again += used.tolist()

    def ask_for_energies(self, timestep: int) -> None:
        """Only if the analysis uses them, since a driver may do many short runs."""
        self.has_atom_energies = snapshot.ENERGIES in self.needs
        if self.has_atom_energies or per_atom.among(self.needs):
            super().ask_for_energies(timestep)

    def check(self, words: list[str]) -> None:
        if words[0] == "dump" and (style := "".join(words[3:4])).startswith(("netcdf", "h5md")):
            raise ProgramError(f"a driver has no dump {style}, which a resume could not cut back")
        super().check(words)

    def execute(self, words: list[str]) -> None:
        if words[0].startswith(_READING):
            cast(FilesInPlace, self.instance.files).look_again()
        may_add = self.highest_id and words[0] in _ADDING and self.cursor.boxes.has_run
        before = atoms.read_all(self.lammps, "id") if may_add else None
        super().execute(words)
        if before is not None:
            self._note_newcomers(before)
        if words[0] == "fix":
            self.fixes[words[1]] = words[3]
        elif words[0] == "unfix":
            self.fixes.pop(words[1], None)

    def read(self, name: str) -> list[script.Line]:
        cast(FilesInPlace, self.instance.files).look_again()
        return super().read(name)


class LammpsDriver(Driver):
    _engine: Lammps

    def lammps(self, cmdargs: Iterable[str] | None = None) -> Any:
        """In place of `lammps.lammps`."""
        return self._engine.open([*(cmdargs or ())])


def drive(
    rank: lockstep.Rank,
    main: Callable[[LammpsDriver], object],
    inputs: Mapping[str, Path],
    analyses: Analyses,
    steps: int,
) -> None:
    home, usual = Path.cwd(), tempfile.tempdir
    tempfile.tempdir = str(rank.scratch)  # A rank is killed, and removes nothing itself.
    image.join(range(rank.count))
    with image.session(inputs, FilesInPlace) as instance:
        tempfile.tempdir = usual
        os.chdir(home)
        ranks.when_torn = lambda message: rank.finish(functools.partial(_fail, message))
        LammpsDriver(Lammps(rank, instance), analyses, steps).run(main)


def _highest_id(lammps: Any) -> int:
    own = int(atoms.read(lammps, "id").max(initial=0))
    return int(max(ranks.broadcast(ranks.gather(own))))


@functools.lru_cache(64)
def _lines(text: str) -> list[script.Line]:
    return script.lines_in(text, _SOURCE)


def _fail(message: str) -> NoReturn:
    raise ProgramError(message)


# Saved steps name the functions below.


def _view(interface: dict[str, Any]) -> Any:
    return np.asarray(type("Memory", (), {"__array_interface__": interface})())


def _pointer(address: int, kind: Any, depth: int) -> Any:
    for _ in range(depth):
        kind = ctypes.POINTER(kind)
    return ctypes.cast(address, kind)


def _at(kind: Any, address: int) -> Any:
    return kind.from_address(address)


def _array(kind: Any, length: int, data: bytes) -> Any:
    """Only those of 0.10.0."""
    return (kind * length).from_buffer_copy(data)
