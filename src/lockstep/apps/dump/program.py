"""The program of a dump's frames, and the picture of one."""

import dataclasses
import fnmatch
import operator
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import Meta, Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.again import render_again
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.measures.shells import find_gap, with_gap
from lockstep.apps.analysis.settings import AnalysisSettings, Length
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.source import TYPES_MAX
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import KINETIC, UNITS
from lockstep.apps.dump import frames
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.md.toolkit import CheckingAnalysis

_ATOMS_OF_A_PARTITION = 50_000
_CUTOFF_SPACINGS = 2.4
_SEARCHED_BYTES = 100 << 20  # For the types in the picture of one frame.
_TYPES = "highest type"  # In the identity, so that nodes and resumes need not search again.
_STEPS_ASKED = "steps asked for"  # In the identity. A larger number undoes a `run_ended`.
_OPTIONAL = {snapshot.VELOCITIES, snapshot.FORCES, snapshot.ENERGIES, snapshot.VIRIALS, "masses"}
_NO_IMAGES = "need the columns xu yu zu, or ix iy iz"


class Settings(Struct, forbid_unknown_fields=True):
    input: str
    units: Literal["lj", "metal", "real", "si", "cgs", "electron", "micro", "nano"] | None = None
    dt: Length | None = None
    masses: list[Length] = []
    type_names: list[str] = []
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)
    dimensions: Literal[2, 3] | None = None
    steps: Annotated[int, Meta(ge=1)] | None = None


class _Dump:
    """What all frames have in common, for a run and for the picture of one frame alike."""

    def __init__(self, paths: list[Path], settings: Settings, only_step: int | None = None) -> None:
        self._name = Path(settings.input).name if paths[1:] else paths[0].name
        self.frames = [frame for path in paths for frame in frames.find_frames(path)]
        first, shape = self.frames[0], np.ones(3, int)
        for frame in (each for each in self.frames if each.columns != first.columns):
            raise ProgramError(f"{self._name} has other columns from timestep {frame.timestep} on")
        while shape.prod() * _ATOMS_OF_A_PARTITION < min(first.atoms, len(first.span)):
            shape[np.argmax(first.box["lengths"] / shape)] += 1
        self._filled = [each for each in self.frames if each.atoms] or [first]
        units, dimensions = self._units(settings), settings.dimensions or self._dimensions(settings)
        kinds = len(settings.masses or settings.type_names) or self._count_types(only_step)
        if len(settings.type_names) not in (0, kinds):
            raise ProgramError(
                f"there are {len(settings.type_names)} type_names for {kinds} masses"
            )
        system = System(
            **first.box,
            grid=lockstep.Grid(tuple(shape.tolist())),
            atoms=self._filled[0].atoms,
            masses=tuple(settings.masses or [0.0] * kinds),
            type_names=tuple(settings.type_names or (str(kind + 1) for kind in range(kinds))),
            units=units,
            cutoff=0.0,
            dt=settings.dt or 0.0,
            timesteps_per_step=1,
            dimensions=dimensions,
        )
        usual = UNITS.get("metal" if units == "real" else units, system)
        self.system = dataclasses.replace(system, cutoff=_CUTOFF_SPACINGS * usual.spacing)
        self.table = with_gap(settings.analysis, self.system, self._first_gap())

        self.names = sorted(frames.blocks_in(first, dimensions))
        given = {*self.names, *["masses"] * bool(settings.masses)}
        lacking = dict.fromkeys(_OPTIONAL - given, f"which {self._name} does not have")
        self.follows_atoms = frames.follows_atoms(first, system)
        if not self.follows_atoms:
            lacking |= dict.fromkeys((snapshot.IMAGES, "displacement"), f"so you {_NO_IMAGES}")
        self.workshop = Workshop(self.names, lacking)

    def _units(self, settings: Settings) -> str:
        stated = sorted({each.units for each in self.frames} - {""})
        if len(stated) > 1 or (stated and settings.units not in (None, stated[0])):
            other = f", but the run file has {settings.units}" if settings.units else ""
            raise ProgramError(f"{self._name} is in {' and '.join(stated)} units{other}")
        if (units := settings.units or "".join(stated)) not in KINETIC:
            raise ProgramError(
                "set units in the run file to those of the script that wrote the dump: "
                + ", ".join(f'"{each}"' for each in sorted(KINETIC))
            )
        return units

    def _dimensions(self, settings: Settings) -> int:
        """A dump does not state them. In two, LAMMPS keeps all atoms at z = 0 in a periodic box."""
        (first, *_), table = self._filled, settings.analysis
        low, box = first.box["origin"][2], first.box
        holds_plane = box["boundary"][2] == "p" and low < 0 < low + box["lengths"][2]
        needs_space = table.templates or table.grains or table.surface or table.dislocations
        if needs_space or any(box["tilts"][1:]) or not (holds_plane and first.atoms):
            return 3
        shares = (e for frame in (first, self._filled[-1]) for e in self._shares(frame, 3))
        return 3 if any(each[snapshot.POSITIONS][:, 2].any() for each in shares) else 2

    def _count_types(self, only_step: int | None) -> int:
        """One may come later, as in a deposition."""
        stride = sum(len(each.span) for each in self._filled) // _SEARCHED_BYTES + 1
        searched = [self._filled[0], *self._filled[:0:-stride]]
        highest = int(lockstep.earlier_identity().get(_TYPES, 0))
        if only_step is not None:
            searched.append(self.frames[only_step % len(self.frames)])
        elif not highest:
            searched = self._filled
        for frame in searched:
            for at in range(count := _shares_of(frame)):
                highest = max(highest, 1, frames.highest_type(frame, at, count))
        return min(highest, TYPES_MAX)

    def _first_gap(self) -> float | None:
        frame, names = self._filled[0], (snapshot.POSITIONS, snapshot.IDS)
        system = dataclasses.replace(self.system, **frame.box)
        shares = map(operator.itemgetter(*names), self._shares(frame, system.dimensions))
        positions, ids = map(np.concatenate, zip(*shares, strict=True))
        _require_count(len(ids), frame.timestep, frame.atoms)
        if not np.isfinite(positions).all():
            raise ProgramError(f"timestep {frame.timestep} has positions that are not finite")
        return (
            None if system.units == "lj" else find_gap(positions, ids, system.prism, system.imaged)
        )

    def _shares(self, frame: frames.Frame, dimensions: int) -> Iterator[dict[str, Array]]:
        count = _shares_of(frame)
        return (frames.read_share(frame, at, count, dimensions) for at in range(count))

    def moment(self, step: int) -> Moment:
        frame = self.frames[step]
        system = dataclasses.replace(self.system, **frame.box, atoms=frame.atoms)
        return Moment(step, frame.timestep, frame.time, system, is_placed=False)

    def piece(self, step: int, partition: int) -> dict[str, Array]:
        frame, kinds = self.frames[step], len(self.system.masses)
        shares, dimensions = self.system.grid.size, self.system.dimensions
        blocks = frames.read_share(frame, partition, shares, dimensions)
        if len(others := np.setdiff1d(blocks[snapshot.TYPES], range(1, kinds + 1))):
            raise ProgramError(
                f"timestep {frame.timestep} has the type {others[0]}, but the types are "
                f"1 to {kinds}: list them all in type_names"
            )
        return blocks


def _shares_of(frame: frames.Frame) -> int:
    return min(frame.atoms, len(frame.span)) // _ATOMS_OF_A_PARTITION + 1


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    dump = _Dump(_files_of(settings.input), settings)
    chosen, columns, system = dump.table, dump.frames[0].columns, dump.system
    if chosen.msd and not dump.follows_atoms:
        if "msd" in table.get("analysis", {}):
            raise ProgramError(f"msd and displacements {_NO_IMAGES}")
        chosen = msgspec.structs.replace(chosen, msd=False)
    analysis = CheckingAnalysis(
        system, chosen, arrays=dump.names, saved=dump.names, workshop=dump.workshop
    )
    asked = settings.steps or len(dump.frames)
    steps, identity = min(asked, len(dump.frames)), _identity(settings, system)
    if asked > steps:
        identity[_STEPS_ASKED] = str(asked)
    analysis.check_length(steps)
    if any(any(each.box["tilts"]) for each in dump.frames):
        analysis.check_for_tilts()

    @lockstep.task(outputs=len(dump.names))
    def read_atoms(step: int, partition: int) -> list[Array]:
        return list(operator.itemgetter(*dump.names)(dump.piece(step, partition)))

    def read(step: lockstep.SimulationStep) -> None:
        for name, block in zip(dump.names, read_atoms(step.counter, step.partition), strict=True):
            step.save(name, block)

    def analyse(step: lockstep.AnalysisStep) -> None:
        now, count = (
            dump.moment(step.number),
            step.reduce(operator.add, _count(step.snapshot("ids"))),
        )
        step.publish_all(_describe(count, now.timestep, now.system.atoms))
        analysis.declare_anywhere(step, now.system, now.timestep, now.time)

    description = (
        f"{system.atoms:,} atoms in {system.dimensions} dimensions, in {system.units} units"
    )
    return lockstep.Program(
        simulate=read,
        analyse=analyse,
        check_steering=analysis.steered,
        partitions=dump.system.grid.size,
        neighbours=dump.system.grid,
        steps=steps,
        warm_up=analysis.warm_up,
        identity=identity,
        description="\n".join([description, *analysis.notes()]),
        snapshot_bytes=max(each.atoms for each in dump.frames) * 8 * (len(columns) + 2),
    )


def _files_of(pattern: str) -> list[Path]:
    """In the order of their numbers, so that `dump.900` comes before `dump.1000`."""
    if not {"*", "?"} & {*pattern}:
        return [lockstep.input_file(pattern)]
    if not (names := lockstep.input_names(pattern)):
        raise ProgramError(f"no file matches input = {pattern!r}")

    def by_numbers(name: str) -> list[int | str]:
        return [int(each) if at % 2 else each for at, each in enumerate(re.split("([0-9]+)", name))]

    names.sort(key=by_numbers)
    known = {name for name in lockstep.earlier_inputs() if fnmatch.fnmatchcase(name, pattern)}
    if moved := known.symmetric_difference(names[: len(known)]):
        raise ProgramError(
            f"{min(moved)} has joined or left the frames that this run has had: "
            "a series may only grow at its end, so choose another output folder"
        )
    return [*map(lockstep.input_file, names)]


def _identity(settings: Settings, system: System) -> dict[str, str]:
    """A run of an earlier release goes on with the entries that it has."""
    identity = {"dump format": "1", "input": settings.input, "units": system.units}
    identity |= {"dimensions": str(system.dimensions), "masses": str(settings.masses)}
    earlier = lockstep.earlier_identity()
    if _TYPES in earlier or not (settings.masses or settings.type_names):
        identity[_TYPES] = earlier.get(_TYPES, str(len(system.masses)))
    known = earlier if "dump format" in earlier else identity
    return {key: entry for key, entry in identity.items() if key in known}


def render(path: Path, run_file: Mapping[str, Any], step: int) -> tuple[int, dict[str, Any]]:
    """A frame's number, and its views. The run file may be that of any program."""
    table = {key: each for key, each in run_file.items() if key in Settings.__struct_fields__}
    dump = _Dump(
        [path], lockstep.read_settings(table | {"input": "", "steps": None}, Settings), step
    )
    if not -len(dump.frames) <= step < len(dump.frames):
        raise ProgramError(f"{path.name} has the frames 0 to {len(dump.frames) - 1}")
    now = dump.moment(step := step % len(dump.frames))
    return step, render_again(
        dump.system,
        now,
        lambda partition: dump.piece(step, partition),
        dump.table,
        workshop=dump.workshop,
    )


def _require_count(count: int, timestep: int, atoms: int) -> None:
    if count != atoms:
        raise ProgramError(f"timestep {timestep} has {count:,} lines for the {atoms:,} atoms")


@lockstep.task
def _count(ids: Array) -> int:
    return len(ids)


@lockstep.task
def _describe(count: int, timestep: int, atoms: int) -> dict[str, int]:
    _require_count(count, timestep, atoms)
    return {"timestep": timestep, "atoms": count}
