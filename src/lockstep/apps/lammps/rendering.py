"""What `lockstep render` and `analyse` need to know of this program's snapshots."""

import dataclasses
from collections.abc import Mapping
from typing import Any

import msgspec

import lockstep
from lockstep.apps.analysis.again import Scene, Setup, read_table, render_again
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.analysis.view import Moment
from lockstep.apps.lammps.analysing import analysed_as, as_reported
from lockstep.apps.lammps.driver.replica import Report
from lockstep.apps.lammps.exporting import why_no_atoms
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.gang.pieces import replicas_in as replicas_in
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.system.sample import Sample

_NOT_RENDERED = "not_rendered"


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    """A replica that has no atoms says why, and keeps no other from being rendered."""
    values: dict[str, Any] = {}
    for replica in range(replicas := replicas_in(stored)):
        prefix = f"replica{replica}." * (replicas > 1)
        scene = scene_of(stored, read_table(run_file), replica)
        made = {_NOT_RENDERED: scene} if isinstance(scene, str) else render_again(scene)
        values |= {prefix + name: value for name, value in made.items()}
    reasons = [why for name, why in values.items() if name.endswith(_NOT_RENDERED)]
    if len(reasons) == replicas:
        raise lockstep.LockstepError(f"step {stored.step} has nothing to render: {reasons[0]}")
    return values


def scene_of(
    stored: lockstep.Snapshot, settings: AnalysisSettings, replica: int, _: int = 0
) -> Scene | str:
    """Or why it has no atoms."""
    ranks = stored.partitions // replicas_in(stored)
    head = stored.piece(replica * ranks)
    report: Report = head.get("last report") or head["report"]
    if not (box := report.box) or "sample" not in head:
        return why_no_atoms(report)
    sample, count = report.sample or msgspec.convert(head["sample"], tuple[Sample, int])
    first, settings = analysed_as(sample, count, 1, settings)
    grid = lockstep.Grid(head.get(pieces.GRID, (1, 1, 1)))  # It decides the order of a dump.
    system = dataclasses.replace(as_reported(first, box, report), grid=grid)
    now = Moment(stored.step, report.timestep, report.time or 0.0, system, is_placed=ranks == 1)

    def piece(partition: int) -> dict[str, Any]:
        own = stored.piece(replica * ranks + partition)
        return {name: own[name] for name in atoms.BLOCKS} | dict(own["per_atom"])

    can_follow = report.history is not None and report.history.additions is not None
    setup = Setup(first, settings, sample.outer_shells)
    return Scene(setup, now, piece, {*head["per_atom"]}, can_follow)
