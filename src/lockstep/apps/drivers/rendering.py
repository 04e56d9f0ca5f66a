"""What `lockstep render` and `analyse` need to know of a driver's snapshots."""

from collections.abc import Mapping
from typing import Any

import lockstep
from lockstep.apps.analysis.again import Scene, Setup, read_table, render_again
from lockstep.apps.analysis.custom import PER_ATOM
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.analysis.view import Moment
from lockstep.apps.drivers.sights import SIGHT, sight_in


def replicas_in(_: lockstep.Snapshot) -> int:
    return 1


def render(stored: lockstep.Snapshot, run_file: Mapping[str, Any]) -> dict[str, Any]:
    if isinstance(scene := scene_of(stored, read_table(run_file)), str):
        raise lockstep.LockstepError(f"step {stored.step} has nothing to render: {scene}")
    return render_again(scene)


def scene_of(stored: lockstep.Snapshot, settings: AnalysisSettings, *_: int) -> Scene | str:
    """Or why it has no atoms."""
    if not (sight := sight_in(stored.piece(0)[SIGHT])):
        return "there are no atoms"
    first, sample = sight.first.system(settings), sight.first.sample
    setup = Setup(first, with_gap(settings, first, sample.gap), sample.outer_shells)
    now = Moment(stored.step, sight.timestep, sight.time, sight.system(first), is_placed=False)
    return Scene(setup, now, stored.piece, {*stored.piece(0)} - {*PER_ATOM})
