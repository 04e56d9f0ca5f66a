"""The program of a dump's frames, and the picture of one."""

import dataclasses
import fnmatch
import functools
import operator
import pickle
from collections import defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec import Meta, Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.again import Scene, Setup, render_again
from lockstep.apps.analysis.custom import OF_A_DUMP, OF_THE_PAST, Workshop
from lockstep.apps.analysis.measures.shells import find_gap, with_gap
from lockstep.apps.analysis.settings import AnalysisSettings, Length
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.source import TYPES_MAX
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import KINETIC, UNITS
from lockstep.apps.dump import frames, origins, series
from lockstep.apps.dump.frames import Frame
from lockstep.apps.kernels import compiling
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.md.toolkit import CheckingAnalysis

T = TypeVar("T")

_ATOMS_OF_A_PARTITION = 50_000
_TRAVELLING_BYTES_MAX = 4000 << 20  # A bundle has room for that, and for the functions.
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
        self._input, self.frames = settings.input, _frames_in(paths, settings.input)
        self._checksums: list[bytes] = []
        first, shape = self.frames[0], np.ones(3, int)
        for frame in (each for each in self.frames if each.columns != first.columns):
            raise ProgramError(f"{self._name} has other columns from timestep {frame.timestep} on")
        while shape.prod() * _ATOMS_OF_A_PARTITION < min(first.atoms, len(first.span)):
            shape[np.argmax(first.box["lengths"] / shape)] += 1
        self._filled = [each for each in self.frames if each.atoms] or [first]
        self._shares = int(shape.prod())
        told = self._once("told", lambda: origins.told_of(paths), origins.Told)
        times = dict(zip(paths, told.times, strict=True))
        self._times = [times[e.path] if e.time is None else e.time for e in self.frames]
        units = self._units(settings, told.units)
        self._once("parts", self._require_whole_frames, None)
        dimensions: int = settings.dimensions or self._once(
            "dimensions", lambda: self._dimensions(settings), int
        )
        kinds = len(settings.masses or settings.type_names) or self._once(
            "types", lambda: self._count_types(only_step), int
        )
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
        self.table = with_gap(
            settings.analysis, self.system, self._once("gap", self._first_gap, float | None)
        )

        self.names = sorted(frames.blocks_in(first, dimensions))
        given = {*self.names, *["masses"] * bool(settings.masses)}
        lacking = dict.fromkeys(_OPTIONAL - given, f"which {self._name} does not have")
        self.follows_atoms = frames.follows_atoms(first, system)
        if not self.follows_atoms:
            lacking |= dict.fromkeys((snapshot.IMAGES, "displacement"), f"so you {_NO_IMAGES}")
        self.workshop = Workshop(self.names, lacking)

    def _units(self, settings: Settings, told: str) -> str:
        stated = sorted({each.units or told for each in self.frames} - {""})
        if len(stated) > 1 or (stated and settings.units not in (None, stated[0])):
            other = f", but the run file has {settings.units}" if settings.units else ""
            raise ProgramError(f"{self._name} is in {' and '.join(stated)} units{other}")
        if (units := settings.units or "".join(stated)) not in KINETIC:
            raise ProgramError(
                "set units in the run file to those of the script that wrote the dump: "
                + ", ".join(f'"{each}"' for each in sorted(KINETIC))
            )
        return units

    def _require_whole_frames(self) -> None:
        """The files that LAMMPS writes for a name with `%` share timesteps and boxes, and no id."""

        def ids_in(frame: Frame) -> Array:
            return np.concatenate(self._of_shares(frames.ids_in, [frame], f"Reading {self._name}"))

        alike = defaultdict[str, dict[Path, Frame]](dict)
        for frame in self.frames:
            alike[repr((frame.timestep, frame.box))].setdefault(frame.path, frame)
        for group in (each for each in alike.values() if len(each) > 1):
            one, other = sorted(group.values(), key=lambda each: -each.atoms)[:2]
            if one.atoms and not np.isin(ids_in(one), ids_in(other)).any():
                raise ProgramError(
                    f"{one.path.name} and {other.path.name} are parts of the frame of timestep "
                    f"{one.timestep}, as from a dump with % in its name. Join them first, as with "
                    "LAMMPS's `rerun` and a dump without %"
                )

    def _dimensions(self, settings: Settings) -> int:
        """A dump does not state them. In two, LAMMPS keeps all atoms at z = 0 in a periodic box."""
        (first, *_), table = self._filled, settings.analysis
        low, box = first.box["origin"][2], first.box
        holds_plane = box["boundary"][2] == "p" and low < 0 < low + box["lengths"][2]
        needs_space = table.templates or table.grains or table.surface or table.dislocations
        if needs_space or any(box["tilts"][1:]) or not (holds_plane and first.atoms):
            return 3
        shares = (e for frame in (first, self._filled[-1]) for e in self._blocks(frame, 3))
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
        found = self._of_shares(frames.highest_type, searched, "Counting the types")
        return min(max(1, highest, *found), TYPES_MAX)

    def _of_shares(
        self, function: Callable[[Frame, bytes], T], some: list[Frame], label: str
    ) -> list[T]:
        """Frame by frame, for each partition."""

        def of_share(number: int) -> T:
            frame = some[number // self._shares]
            return function(frame, frames.read_share(frame, number % self._shares, self._shares))

        return [*lockstep.parallel_map(of_share, range(len(some) * self._shares), label)]

    def _blocks(self, frame: Frame, dimensions: int) -> list[dict[str, Array]]:
        parse = functools.partial(frames.parse, dimensions=dimensions)
        return self._of_shares(parse, [frame], f"Reading {self._name}")

    def find_checksums(self) -> list[bytes]:
        """For files that stay where they are: by frame, those of its shares."""

        def compute() -> list[bytes]:
            found = self._of_shares(_checksum, self.frames, f"Reading {self._name}")
            return [*map(b"".join, zip(*[iter(found)] * self._shares, strict=True))]

        self._checksums = self._once("checksums", compute, list[bytes])
        return self._checksums

    def _once(self, what: str, compute: Callable[[], T], kind: Any) -> T:
        """The nodes are spared all that reads the files."""
        found: T = lockstep.computed_once((what, self._input), compute, kind)
        return found

    def _first_gap(self) -> float | None:
        frame, names = self._filled[0], (snapshot.POSITIONS, snapshot.IDS)
        system = dataclasses.replace(self.system, **frame.box)
        shares = map(operator.itemgetter(*names), self._blocks(frame, system.dimensions))
        positions, ids = map(np.concatenate, zip(*shares, strict=True))
        _require_count(len(ids), frame.timestep, frame.atoms)
        if not np.isfinite(positions).all():
            raise ProgramError(f"timestep {frame.timestep} has positions that are not finite")
        return (
            None if system.units == "lj" else find_gap(positions, ids, system.prism, system.imaged)
        )

    def moment(self, step: int) -> Moment:
        frame = self.frames[step]
        system = dataclasses.replace(self.system, **frame.box, atoms=frame.atoms)
        return Moment(step, frame.timestep, self._times[step], system, is_placed=False)

    def piece(self, step: int, partition: int) -> dict[str, Array]:
        frame, kinds = self.frames[step], len(self.system.masses)
        rows = frames.read_share(frame, partition, self._shares)
        if self._checksums and not self._checksums[step].startswith(
            _checksum(frame, rows), 8 * partition
        ):
            raise ProgramError(f"{frame.path} has changed since this analysis was submitted")
        blocks = frames.parse(frame, rows, self.system.dimensions)
        if len(others := np.setdiff1d(blocks[snapshot.TYPES], range(1, kinds + 1))):
            raise ProgramError(
                f"timestep {frame.timestep} has the type {others[0]}, but the types are "
                f"1 to {kinds}: list them all in type_names"
            )
        return blocks


def _checksum(frame: Frame, rows: bytes) -> bytes:
    head = frame.timestep, frame.time, frame.atoms, frame.box, frame.axes, frame.columns
    return xxhash.xxh3_64_digest(rows, xxhash.xxh3_64_intdigest(repr(head).encode()))


def _frames_in(paths: list[Path], pattern: str) -> list[Frame]:
    """The nodes have the files in other places, if those travel."""

    def of_file(path: Path) -> list[tuple[Any, ...]]:
        return [each[1:] for each in frames.find_frames(path)]

    def find() -> bytes:
        return pickle.dumps([*lockstep.parallel_map(of_file, paths, "Finding the frames")])

    found = pickle.loads(lockstep.computed_once(("frames", pattern), find, bytes))
    return [Frame(path, *each) for path, its in zip(paths, found, strict=True) for each in its]


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)

    def is_too_large() -> bool:
        paths = (lockstep.program_folder() / each for each in lockstep.input_names(settings.input))
        return sum(each.stat().st_size for each in paths) > _TRAVELLING_BYTES_MAX

    earlier = lockstep.earlier_identity()
    in_place = series.READ in earlier if earlier else is_too_large()
    return _build(settings, table, in_place, OF_A_DUMP)


def build_in_place(pattern: str, run_file: Mapping[str, Any]) -> lockstep.Program:
    """The run file may be that of any program."""
    return _build(_settings_in(run_file, pattern), run_file, True, OF_THE_PAST)


def _settings_in(run_file: Mapping[str, Any], pattern: str) -> Settings:
    """Another program's `dt` need not have held throughout."""
    table = {key: each for key, each in run_file.items() if key in Settings.__struct_fields__}
    table |= {"dt": None} if run_file.get("app", "dump") != "dump" else {}
    return lockstep.read_settings(table | {"input": pattern, "steps": None}, Settings)


def _build(
    settings: Settings, table: Mapping[str, Any], in_place: bool, renamed: Mapping[str, str]
) -> lockstep.Program:
    paths = series.find(settings.input) if in_place else _files_of(settings.input)
    series.require_visible(paths)
    dump = _Dump(paths, settings)
    dump.workshop.renamed = renamed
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
    if in_place:
        identity |= series.identity_of(dump.find_checksums()[:steps])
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
        warm_up=compiling.for_nodes(analysis.warm_up),
        identity=identity,
        description="\n".join([description, *analysis.notes()]),
        snapshot_bytes=max(each.atoms for each in dump.frames) * 8 * (len(columns) + 2),
    )


def _files_of(pattern: str) -> list[Path]:
    """In the order of their numbers, so that `dump.900` comes before `dump.1000`."""
    if not {"*", "?"} & {*pattern}:
        return [lockstep.input_file(pattern)]
    if not (names := series.in_order(lockstep.input_names(pattern))):
        raise ProgramError(f"no file matches input = {pattern!r}")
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
    dump = _Dump([path], _settings_in(run_file, ""), step)
    if not -len(dump.frames) <= step < len(dump.frames):
        raise ProgramError(f"{path.name} has the frames 0 to {len(dump.frames) - 1}")
    now = dump.moment(step := step % len(dump.frames))
    scene = Scene(Setup(dump.system, dump.table), now, functools.partial(dump.piece, step))
    return step, render_again(scene, dump.workshop)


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
