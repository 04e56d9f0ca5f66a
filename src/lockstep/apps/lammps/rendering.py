"""What `lockstep render` needs to know of this program's snapshots."""

import dataclasses
from collections.abc import Mapping
from typing import Any

import msgspec

import lockstep
from lockstep.apps.analysis.again import read_table, render_again
from lockstep.apps.analysis.view import Moment
from lockstep.apps.lammps.driver.stepping import Report
from lockstep.apps.lammps.exporting import why_no_atoms
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.program import analysed_as, as_reported
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.system.sample import Sample

_NOT_RENDERED = "not_rendered"


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    """A replica that has no atoms says why, and keeps no other from being rendered."""
    values: dict[str, Any] = {}
    for replica in range(replicas := pieces.replicas_in(stored)):
        prefix = f"replica{replica}." * (replicas > 1)
        made = _render(stored.step, pieces.of_replica(stored, replica), run_file)
        values |= {prefix + name: value for name, value in made.items()}
    reasons = [why for name, why in values.items() if name.endswith(_NOT_RENDERED)]
    if len(reasons) == replicas:
        raise lockstep.LockstepError(f"step {stored.step} has nothing to render: {reasons[0]}")
    return values


def _render(step: int, piece: Mapping[str, Any], run_file: Mapping[str, Any]) -> dict[str, Any]:
    report: Report = piece.get("last report") or piece["report"]
    if not (box := report.box) or "sample" not in piece:
        return {_NOT_RENDERED: why_no_atoms(report)}
    sample, count = report.sample or msgspec.convert(piece["sample"], tuple[Sample, int])
    first, settings = analysed_as(sample, count, 1, read_table(run_file))
    grid = lockstep.Grid(piece.get(pieces.GRID, (1, 1, 1)))  # It decides the order of a dump.
    system = dataclasses.replace(as_reported(first, box, report), grid=grid)
    now = Moment(step, report.timestep, report.time or 0.0, system, is_placed=grid.size == 1)
    blocks = {name: piece[name] for name in atoms.BLOCKS} | piece["per_atom"]

    def share(partition: int) -> dict[str, Any]:
        return {name: each[partition :: grid.size] for name, each in blocks.items()}

    return render_again(first, now, share, settings, piece["per_atom"], sample.outer_shells)
