"""What `lockstep render` needs to know of this program's snapshots."""

from collections.abc import Mapping
from typing import Any

import msgspec

import lockstep
from lockstep.apps.analysis.again import read_table, render_again
from lockstep.apps.analysis.view import Moment
from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.program import analysed_as, as_reported
from lockstep.apps.lammps.rehearsal import Sample
from lockstep.apps.lammps.stepping import Report


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    values: dict[str, Any] = {}
    for replica in range(replicas := pieces.replicas_in(stored)):
        prefix = f"replica{replica}." * (replicas > 1)
        made = _render(stored.step, pieces.of_replica(stored, replica), run_file)
        values |= {prefix + name: value for name, value in made.items()}
    return values


def _render(step: int, piece: Mapping[str, Any], run_file: Mapping[str, Any]) -> dict[str, Any]:
    report: Report = piece.get("last report") or piece["report"]
    if not (box := report.box) or "sample" not in piece:
        why = report.values.get("not_analysed", "the script did not run in it")
        raise lockstep.LockstepError(f"step {step} has nothing to render: {why}")
    sample, count = msgspec.convert(piece["sample"], tuple[Sample, int])
    first, settings = analysed_as(sample, count, 1, read_table(run_file))
    system = as_reported(first, box, report)
    now = Moment(step, report.timestep, report.time or 0.0, system)
    blocks = {name: piece[name] for name in atoms.BLOCKS} | piece["per_atom"]
    return render_again(
        first, now, lambda _: blocks, settings, piece["per_atom"], sample.outer_shells
    )
