"""What `lockstep render` and `analyse` need to know of this program's snapshots."""

import dataclasses
import json
from collections.abc import Mapping
from typing import Any

import lockstep
from lockstep.apps.analysis.again import Scene, Setup, read_table, render_again
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms.formats.kept import Kept, header_in
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.config import dividers, first_shell


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    return render_again(scene_of(stored, read_table(run_file)))


def replicas_in(stored: lockstep.Snapshot) -> int:
    return 1


def scene_of(
    stored: lockstep.Snapshot, settings: AnalysisSettings, replica: int = 0, atoms: int = 0
) -> Scene:
    """The number of `atoms`, if it is known, spares a look at every piece."""
    header, identity = header_in(stored, stored.path.name), stored.identity
    kinds = range(1, len(header.masses) + 1)
    system = System(
        origin=header.origin,
        lengths=header.lengths,
        grid=lockstep.Grid(tuple(json.loads(identity["grid"]))),
        atoms=atoms or Kept(stored, stored.path.name).count,
        masses=header.masses,
        type_names=tuple(header.type_names.get(kind, str(kind)) for kind in kinds),
        units=header.units,
        cutoff=float(identity["cutoff"]),
        dt=float(identity["dt"]),
        timesteps_per_step=1,
        boundary=header.boundary,
        dividers=dividers.recall(identity),
        gridded=header.gridded,
        faces=header.faces,
        is_triclinic=header.is_triclinic,
    )
    now = Moment(stored.step, header.timestep, header.time, system)
    origin, lengths = header.first or header.gridded or (header.origin, header.lengths)
    first = dataclasses.replace(system, origin=origin, lengths=lengths, gridded=None, faces=None)
    settings = with_gap(settings, first, first_shell.recall(identity))
    return Scene(Setup(first, settings), now, stored.piece, stored.piece(0))
