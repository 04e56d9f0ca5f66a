"""The program whose steps are the kept snapshots of another run. Each partition reads its piece."""

import functools
import importlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import structs

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings
from lockstep.apps.analysis.again import Scene, Setup, require_blocks
from lockstep.apps.analysis.custom import OF_THE_PAST, Workshop
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms import snapshot
from lockstep.apps.dump import series
from lockstep.apps.kernels import compiling

_ALWAYS = {snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS}
_OF_THE_START = {snapshot.STARTS, snapshot.FIRST_ATOMS, snapshot.FIRST_BOX}
_WHEN = "setup and moment"
_BYTES_PER_ATOM = 64
_UPSET = (
    "the script may have renumbered, added or moved atoms (before 0.10.0, no snapshot rules that "
    "out), and kept snapshots cannot follow them"
)

_Reader = Callable[[lockstep.Snapshot, AnalysisSettings, int], Scene | str]
"""Given the number of atoms, if that is known. A text says why a snapshot has none."""


class _Kept(NamedTuple):
    path: str
    step: int
    digest: str
    atoms: int
    upheavals: tuple[int, ...]  # Atoms can be followed between snapshots that have the same.


def build(
    paths: list[Path], settings: AnalysisSettings, replica: int | None, wants_msd: bool
) -> lockstep.Program:
    series.require_visible(paths[:1])
    read = _reader(lockstep.read_snapshot(paths[0]), replica)
    key = "kept snapshots", [*map(str, paths)], replica
    kept = lockstep.computed_once(key, lambda: _list(paths, read, settings), list[_Kept])
    upset = next((each for each in kept if each.upheavals != kept[0].upheavals), None)
    if upset and not wants_msd:
        settings = structs.replace(settings, msd=False)

    @functools.lru_cache(maxsize=8)
    def scene_of(step: int) -> Scene:
        series.require_visible([Path(kept[step].path)])
        if (stored := lockstep.read_snapshot(kept[step].path)).digest != kept[step].digest:
            raise ProgramError(f"{stored.path} has changed since this analysis was submitted")
        scene = read(stored, settings, kept[step].atoms)
        assert not isinstance(scene, str)
        return scene

    first = scene_of(0)
    workshop, there = Workshop(first.arrays), {*first.piece(0)}
    workshop.renamed = OF_THE_PAST
    analysis = Analysis(*first.setup[:2], arrays=first.arrays, shells=first.setup.shells,
                        workshop=workshop, atoms_max=max(each.atoms for each in kept))  # fmt: skip
    require_blocks(analysis.needs, there)
    follows = settings.msd or "displacement" in analysis.needs
    _check_following(kept, upset if follows or analysis.has_reference else None, settings)
    names = _ALWAYS | analysis.needs & there | {snapshot.NET_FORCES} & there
    names |= {snapshot.IMAGES} if follows or analysis.has_reference else set()
    names |= {snapshot.MASSES} & there
    of_the_start = _OF_THE_START & there
    analyses = {repr(first.setup): analysis}  # Masses may be NaN.

    @lockstep.task
    def read_piece(step: int, partition: int, names: list[str]) -> list[Any]:
        piece = (scene := scene_of(step)).piece(partition)
        if lacking := [name for name in names if name not in piece]:
            raise ProgramError(f"the snapshot of step {kept[step].step} has no {lacking[0]}")
        return [(scene.setup, scene.now), *(piece[name] for name in names)]

    def simulate(step: lockstep.SimulationStep) -> None:
        own = sorted(names if step.when(bool) else names | of_the_start)
        blocks = read_piece.options(outputs=1 + len(own))(step.counter, step.partition, own)
        for name, block in zip([_WHEN, *own], blocks, strict=True):
            step.save(name, block)

    def analysis_for(setup: Setup) -> Analysis:
        """A script that has cleared its system has other distances."""
        if repr(setup) not in analyses:
            own = workshop.closed()
            analyses[repr(setup)] = Analysis(*setup[:2], shells=setup.shells, workshop=own)
        return analyses[repr(setup)]

    def analyse(step: lockstep.AnalysisStep) -> None:
        setup, now = step.snapshot(_WHEN).value
        step.publish_all(_described(now))
        analysis_for(setup).declare_at(step, now)

    notes = [f"{len(kept):,} kept snapshots, from step {kept[0].step:,} to {kept[-1].step:,}"]
    if upset:
        notes.append(f"No msd: before step {upset.step:,}, {_UPSET}")
    if follows and snapshot.STARTS not in there:
        notes.append(f"msd and displacement count from timestep {first.now.timestep:,}")
    grid = first.now.system.grid
    return lockstep.Program(
        simulate=simulate,
        analyse=analyse,
        check_steering=analysis.steered,
        partitions=grid.size,
        neighbours=grid,
        steps=len(kept),
        warm_up=compiling.for_nodes(analysis.warm_up),
        identity={"past format": "1", "replica": str(replica or 0)}
        | series.identity_of([each.digest.encode() for each in kept]),
        description="\n".join(notes),
        snapshot_bytes=max(each.atoms for each in kept) * _BYTES_PER_ATOM,
    )


def _reader(first: lockstep.Snapshot, replica: int | None) -> _Reader:
    """The `rendering` of the program that kept the snapshots knows what their blocks mean."""
    apps = [key.split()[0] for key in first.identity if re.fullmatch(r"\w+ format", key)]
    apps = [
        each for each in apps if Path(__file__).parents[1].joinpath(each, "rendering.py").exists()
    ]
    if not apps:
        raise ProgramError(
            f"only the program {first.name} knows what its snapshots hold: "
            "read them in Python, with lockstep.read_snapshot"
        )
    app = importlib.import_module(f"lockstep.apps.{'md' if 'md' in apps else apps[0]}.rendering")
    replicas = app.replicas_in(first)
    if replicas > 1 if replica is None else replica >= replicas:
        raise ProgramError(f"set replica to one of those of the run, from 0 to {replicas - 1}")

    def read(stored: lockstep.Snapshot, settings: AnalysisSettings, atoms: int) -> Any:
        if (stored.name, stored.partitions) != (first.name, first.partitions):
            raise ProgramError(f"{stored.path} and {first.path} are not of one run")
        return app.scene_of(stored, settings, replica or 0, atoms)

    return read


def _list(paths: list[Path], read: _Reader, settings: AnalysisSettings) -> list[_Kept]:
    """Those that have atoms. `md` goes by the number that it had at first."""
    kept: list[_Kept] = []
    for done, path in enumerate(paths):
        lockstep.show_progress("Looking at the snapshots", done / len(paths))
        scene = read(stored := lockstep.read_snapshot(path), settings, kept[0].atoms if kept else 0)
        if kept and stored.step <= kept[-1].step:
            raise ProgramError(f"{path} does not come after {kept[-1].path} in its run")
        if not isinstance(scene, str):
            upheavals = _upheavals(scene) if scene.can_follow else (-1, stored.step)
            atoms = scene.now.system.atoms
            kept.append(_Kept(str(path), stored.step, stored.digest, atoms, upheavals))
    if not kept:
        raise ProgramError(f"no kept snapshot has atoms to analyse: {scene}")
    return kept


def _upheavals(scene: Scene) -> tuple[int, ...]:
    told = scene.now.system.history
    return (told.reboxings, told.reimagings, told.renumberings, told.additions or 0) if told else ()


def _check_following(kept: list[_Kept], upset: _Kept | None, settings: AnalysisSettings) -> None:
    if upset:
        raise ProgramError(
            f"before step {upset.step}, {_UPSET}: name those on one side of it by a pattern, or do "
            "without msd, displacement, strain and vacancies"
        )
    if settings.reference not in (None, *(each.step for each in kept)):
        raise ProgramError(f"analysis.reference is step {settings.reference}, which was not kept")


def _described(now: Moment) -> dict[str, Any]:
    return {"kept_step": now.number, "timestep": now.timestep, "time": now.time}
