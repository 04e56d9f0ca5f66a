"""Makes the frames and dumps of a kept snapshot, in this process, without simulating."""

from collections.abc import Callable, Container, Mapping
from typing import Any

import msgspec

import lockstep
from lockstep.apps.analysis.analysis import Analysis
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.quantities import MEASURED_BY
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms.snapshot import FORCES, NET_FORCES, VIRIALS, System


class _RunFile(msgspec.Struct):
    analysis: AnalysisSettings = msgspec.field(default_factory=AnalysisSettings)


def read_table(run_file: Mapping[str, Any]) -> AnalysisSettings:
    """The rest of the run file does not matter, and may be absent."""
    return lockstep.read_settings(run_file, _RunFile).analysis


def render_again(
    first: System,
    now: Moment,
    piece: Callable[[int], Mapping[str, Any]],
    settings: AnalysisSettings,
    arrays: Container[str] = (),
    shells: float = 0,
    workshop: Workshop | None = None,
) -> dict[str, Any]:
    """What the step would publish of its views, each of which is made whether it is due or not.

    `first` is the system as the run began.
    """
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
    )
    analysis = Analysis(first, settings, arrays=arrays, shells=shells, workshop=workshop)
    for name in ("displacement", *MEASURED_BY["strain"], *MEASURED_BY["vacancies"]):
        if name in analysis.needs and name not in arrays:
            raise lockstep.ProgramError(
                f"one snapshot does not say where its atoms began, so it has no {name}"
            )
    for block, what in ((VIRIALS, "stresses"), (FORCES, "forces")):
        if block in analysis.needs and block not in piece(0):
            raise lockstep.ProgramError(
                f"this snapshot has no {what}: it has them only if its run's [analysis] used them"
            )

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
    return values


def _due(table: Mapping[str, Any]) -> dict[str, Any]:
    return {key: min(table[key], 1) for key in ("frame_every", "dump_every") if key in table}
