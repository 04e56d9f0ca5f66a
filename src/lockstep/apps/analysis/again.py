"""Makes the views and measurements of a kept snapshot, in this process, without simulating."""

import re
from collections.abc import Callable, Container, Mapping
from typing import Any, NamedTuple

import msgspec

import lockstep
from lockstep.apps.analysis.analysis import Analysis
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.quantities import MEASURED_BY
from lockstep.apps.analysis.settings import AnalysisSettings, listed
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms.snapshot import FORCES, NET_FORCES, VIRIALS, System

_NO_START = "one snapshot does not say where its atoms began"
_OF_THE_REFERENCE = re.compile(
    r"reference_timestep|vacancies|interstitials|(mean_shear|mean_volumetric|atoms_without)_strain"
)
_LEFT_OUT = {
    **dict.fromkeys(("strain", "vacancies"), _NO_START),
    **dict.fromkeys(("surface", "partial_rdf"), "no view shows it"),
}


class Setup(NamedTuple):
    """What an `Analysis` of a kept snapshot is made from."""

    first: System  # As the run began.
    settings: AnalysisSettings
    shells: float = 0


class Scene(NamedTuple):
    """A kept snapshot, or a frame of a dump, as the analysis sees it."""

    setup: Setup
    now: Moment
    piece: Callable[[int], Mapping[str, Any]]
    arrays: Container[str] = ()
    can_follow: bool = True  # Whether its history tells when ids have changed hands.


class _RunFile(msgspec.Struct):
    analysis: AnalysisSettings = msgspec.field(default_factory=AnalysisSettings)


def read_table(run_file: Mapping[str, Any]) -> AnalysisSettings:
    """The rest of the run file does not matter, and may be absent."""
    return lockstep.read_settings(run_file, _RunFile).analysis


def render_again(scene: Scene, workshop: Workshop | None = None) -> dict[str, Any]:
    """What the step would publish of its views, each of which is made whether it is due or not.

    It measures too, and has a `NAME_not_measured` for what it cannot.
    """
    (first, settings, shells), now, piece, arrays, _ = scene
    left_out = {key: why for key, why in _LEFT_OUT.items() if getattr(settings, key)}
    functions = {key: listed(getattr(settings, key)) for key in ("measure", "total")}
    settings = msgspec.structs.replace(
        settings,
        views={name: table | _due(table) for name, table in settings.views.items()},
        **_due(msgspec.structs.asdict(settings)),
        rdf_bins=0,
        partial_rdf=False,
        surface=False,
        probe_radius=None,
        reference=None,
        clusters=False,
        msd=False,
        measure=[],
        total=[],
        every={},
    )
    own, saved = workshop or Workshop(arrays), {*piece(0)}

    def checked(chosen: AnalysisSettings) -> Analysis:
        analysis = Analysis(first, chosen, arrays=arrays, shells=shells, workshop=own)
        if any(now.system.tilts):
            analysis.check_for_tilts()
        _require_saved(analysis.needs, arrays, saved)
        return analysis

    analysis = checked(settings)
    for key, name in ((key, name) for key, names in functions.items() for name in names):
        more = msgspec.structs.replace(settings, **{key: [*getattr(settings, key), name]})
        before = [*own.functions]
        try:
            analysis, settings = checked(more), more
        except lockstep.ProgramError as error:
            left_out[name.rpartition(":")[2]], own.functions[:] = str(error), before

    def restore(step: lockstep.SimulationStep) -> None:
        lockstep.show_progress("Reading the snapshot", step.partition / step.partitions)
        blocks = piece(step.partition)
        for name in blocks.keys() & {"ids", "types", "positions", NET_FORCES, *analysis.needs}:
            step.save(name, blocks[name])

    def analyse(step: lockstep.AnalysisStep) -> None:
        analysis.declare_at(step, now)

    grid = now.system.grid
    [values] = lockstep.run_inline(
        lockstep.Program(
            simulate=restore, analyse=analyse, partitions=grid.size, steps=1, neighbours=grid
        )
    )
    if analysis.has_reference:  # It has compared the snapshot with itself.
        values = {key: each for key, each in values.items() if not _OF_THE_REFERENCE.fullmatch(key)}
    return values | {f"{name}_not_measured": why for name, why in left_out.items()}


def _require_saved(needs: set[str], arrays: Container[str], piece: Container[str]) -> None:
    for name in ("displacement", *MEASURED_BY["strain"], *MEASURED_BY["vacancies"]):
        if name in needs and name not in arrays:
            raise lockstep.ProgramError(f"{_NO_START}, so it has no {name}")
    require_blocks(needs, piece)


def require_blocks(needs: set[str], piece: Container[str]) -> None:
    for block, what in ((VIRIALS, "stresses"), (FORCES, "forces")):
        if block in needs and block not in piece:
            raise lockstep.ProgramError(
                f"this snapshot has no {what}: it has them only if its run's [analysis] used them"
            )


def _due(table: Mapping[str, Any]) -> dict[str, Any]:
    return {key: min(table[key], 1) for key in ("frame_every", "dump_every") if key in table}
