"""The program of a dump's frames, and the picture of one."""

import dataclasses
import operator
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec import Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.again import render_again
from lockstep.apps.analysis.measures.shells import find_gap, with_gap
from lockstep.apps.analysis.settings import AnalysisSettings, Length
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.source import TYPES_MAX
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.dump import frames
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.md.toolkit import CheckingAnalysis

_ATOMS_OF_A_PARTITION = 50_000
_CUTOFF_SPACINGS = 2.4
_OPTIONAL = {snapshot.VELOCITIES, snapshot.FORCES, snapshot.ENERGIES, snapshot.VIRIALS, "masses"}


class Settings(Struct, forbid_unknown_fields=True):
    input: str
    units: Literal["lj", "metal"] | None = None
    dt: Length | None = None
    masses: list[Length] = []
    type_names: list[str] = []
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)


class _Dump:
    """What all frames have in common is taken from the first, unless one is `chosen`."""

    def __init__(self, path: Path, settings: Settings, chosen: int = 0) -> None:
        self.path, self.frames = path, list(frames.find_frames(path))
        if not -len(self.frames) <= chosen < len(self.frames):
            raise ProgramError(f"{path.name} has the frames 0 to {len(self.frames) - 1}")
        frame = self.frames[chosen]
        if not (units := settings.units or self.frames[0].units) or units not in UNITS:
            raise ProgramError('set units in the run file: "lj", or "metal" for angstroms')
        self.names = sorted({*frames.blocks_in(frame.columns), snapshot.IMAGES})
        cutoff, shape = _CUTOFF_SPACINGS * UNITS[units].spacing, np.ones(3, int)
        while shape.prod() * _ATOMS_OF_A_PARTITION < min(frame.atoms, len(frame.span)):
            shape[np.argmax(frame.box["lengths"] / shape)] += 1
        grid = lockstep.Grid(tuple(shape.tolist()))
        most, positions = 1, []
        for share in range(grid.size):
            blocks = frames.read_share(path, frame, share, grid.size)
            most = int(blocks[snapshot.TYPES].max(initial=most))
            positions.append(blocks[snapshot.POSITIONS])
        kinds = len(settings.masses or settings.type_names) or min(most, TYPES_MAX)
        if len(settings.type_names) not in (0, kinds):
            raise ProgramError(
                f"there are {len(settings.type_names)} type_names for {kinds} masses"
            )
        self.system = System(
            **frame.box,
            grid=grid,
            atoms=frame.atoms,
            masses=tuple(settings.masses or [1.0] * kinds),
            type_names=tuple(settings.type_names or (str(kind + 1) for kind in range(kinds))),
            units=units,
            cutoff=cutoff,
            dt=settings.dt or UNITS[units].dt,
            timesteps_per_step=1,
        )
        _require_count(sum(map(len, positions)), frame)
        self.table = with_gap(settings.analysis, self.system, find_gap(np.vstack(positions)))

    def moment(self, step: int) -> Moment:
        frame = self.frames[step]
        system = dataclasses.replace(self.system, **frame.box, atoms=frame.atoms)
        time = frame.timestep * system.dt if frame.time is None else frame.time
        return Moment(step, frame.timestep, time, system, is_placed=False)

    def piece(self, step: int, partition: int) -> dict[str, Array]:
        frame, kinds = self.frames[step], len(self.system.masses)
        blocks = frames.read_share(self.path, frame, partition, self.system.grid.size)
        if len(others := np.setdiff1d(blocks[snapshot.TYPES], range(1, kinds + 1))):
            raise ProgramError(
                f"timestep {frame.timestep} has the type {others[0]}, but the types are "
                f"1 to {kinds}: list them all in type_names"
            )
        return blocks


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    dump = _Dump(lockstep.input_file(settings.input), settings)
    chosen, columns = dump.table, dump.frames[0].columns
    for frame in (each for each in dump.frames if each.columns != columns):
        raise ProgramError(f"{settings.input} has other columns from timestep {frame.timestep} on")
    follows_atoms = frames.follows_atoms(columns)
    if not (follows_atoms or "msd" in table.get("analysis", {})):
        chosen = msgspec.structs.replace(chosen, msd=False)
    analysis = CheckingAnalysis(dump.system, chosen, arrays=dump.names, saved=dump.names)
    analysis.check_length(len(dump.frames))
    if (chosen.msd or "displacement" in analysis.needs) and not follows_atoms:
        raise ProgramError("msd and displacements need the columns xu yu zu, or ix iy iz")
    given = {*dump.names, *["masses"] * bool(settings.masses)}
    if lacking := sorted(analysis.needs & _OPTIONAL - given):
        raise ProgramError(f"[analysis] needs {lacking[0]}, which {settings.input} does not have")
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
        step.publish_all(_describe(count, dump.frames[step.number]))
        analysis.declare_anywhere(step, now.system, now.timestep, now.time)

    return lockstep.Program(
        simulate=read,
        analyse=analyse,
        check_steering=analysis.steered,
        partitions=dump.system.grid.size,
        neighbours=dump.system.grid,
        steps=len(dump.frames),
        warm_up=analysis.warm_up,
        identity={"dump format": "1", "input": settings.input},
        snapshot_bytes=max(each.atoms for each in dump.frames) * 8 * (len(columns) + 2),
    )


def render(path: Path, run_file: Mapping[str, Any], step: int) -> tuple[int, dict[str, Any]]:
    """A frame's number, and its views. The run file may be that of any program."""
    table = {key: each for key, each in run_file.items() if key in Settings.__struct_fields__}
    dump = _Dump(path, lockstep.read_settings(table | {"input": ""}, Settings), step)
    now = dump.moment(step := step % len(dump.frames))
    return step, render_again(
        dump.system, now, lambda partition: dump.piece(step, partition), dump.table, dump.names
    )


def _require_count(count: int, frame: frames.Frame) -> None:
    if count != frame.atoms:
        raise ProgramError(
            f"timestep {frame.timestep} has {count:,} lines for the {frame.atoms:,} atoms"
        )


@lockstep.task
def _count(ids: Array) -> int:
    return len(ids)


@lockstep.task
def _describe(count: int, frame: frames.Frame) -> dict[str, int]:
    _require_count(count, frame)
    return {"timestep": frame.timestep, "atoms": count}
