"""What `lockstep render` needs to know of this program's snapshots."""

import dataclasses
import json
from collections.abc import Mapping
from typing import Any

import lockstep
from lockstep.apps.analysis.again import read_table, render_again
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms.formats.kept import Kept
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.config import dividers, first_shell


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    kept, identity = Kept(stored, stored.path.name), stored.identity
    header, dt = kept.header, float(identity["dt"])
    kinds = range(1, len(header.masses) + 1)
    system = System(
        origin=header.origin,
        lengths=header.lengths,
        grid=lockstep.Grid(tuple(json.loads(identity["grid"]))),
        atoms=kept.count,
        masses=header.masses,
        type_names=tuple(header.type_names.get(kind, str(kind)) for kind in kinds),
        units=header.units,
        cutoff=float(identity["cutoff"]),
        dt=dt,
        timesteps_per_step=1,
        boundary=header.boundary,
        dividers=dividers.recall(identity),
        gridded=header.gridded,
        faces=header.faces,
    )
    now = Moment(stored.step, header.timestep, header.time, system)
    origin, lengths = header.first or header.gridded or (header.origin, header.lengths)
    first = dataclasses.replace(system, origin=origin, lengths=lengths, gridded=None, faces=None)
    settings = with_gap(read_table(run_file), first, first_shell.recall(identity))
    return render_again(first, now, stored.piece, settings, stored.piece(0))
