"""The main loop of one rank. It keeps its LAMMPS from step to step."""

import copy
import tempfile
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import failures, image, stepping
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.stepping import PIECES, Replica, Report, Stepper

_LAST = (*stepping.SEEN, "report", "last report")
_OWED = "unpublished bytes"
_MARGIN = 1.01  # A replay's logs are not quite as long as those that were published.


def members_of(rank: int, count: int, replicas: int) -> range:
    """The ranks of one rank's replica."""
    each = count // replicas
    return range(first := rank - rank % each, first + each)


def main(rank: lockstep.Rank, replicas: Sequence[Replica]) -> None:
    members = members_of(rank.number, rank.count, len(replicas))
    replica = replicas[number := rank.number // len(members)]
    tempfile.tempdir = str(rank.scratch)  # A rank is killed, and removes nothing itself.
    image.join(members)
    try:
        with image.session(replica.files, 1) as instance:
            _take_steps(rank, instance, replicas, number)
    except ranks.Aborted as error:
        raise ProgramError(str(error)) from None


def _take_steps(
    rank: lockstep.Rank, instance: image.Instance, replicas: Sequence[Replica], number: int
) -> None:
    replica = replicas[number]
    stepper = Stepper.staying(instance, replica, rank.restored)
    owed: int = rank.restored.get(_OWED, 0)
    blocks = {name: copy.deepcopy(rank.restored[name]) for name in _LAST if name in rank.restored}
    for step in rank.steps():
        has_work = not stepper.has_ended or owed > 0
        if not ranks.total(has_work, of_gang=True) and not step.is_replay:
            if failure := stepping.failure_of(replicas, number, blocks["report"]):
                raise ProgramError(failures.sum_up([failure]))
            return
        if stepper.has_ended:
            blocks = _after_the_end(blocks, has_work)
            blocks |= stepper.state() if step.wants_state else {}
        else:
            blocks = stepper.take(step.number, blocks, step.wants_state)
            step.save("thermo", repr(blocks["report"].values))
        written = ranks.total(sum(len(each.data) for each in blocks[PIECES]))
        owed = max(0, owed + int(written * _MARGIN) - replica.output_bytes)
        survey = replica.survey
        step.save(
            "sample", [msgspec.to_builtins(survey.sample), survey.sampled_atoms], checked=False
        )
        step.save(pieces.GRID, _grid_of(instance.lammps))
        step.save_state(_OWED, owed)
        for name in stepping.STATE:
            step.save_state(name, blocks.pop(name, None))
        for name, block in blocks.items():  # Logs hold timings, and equal objects pickle unalike.
            step.save(name, block, checked=isinstance(block, np.ndarray))


def _grid_of(lammps: Any) -> tuple[int, ...]:
    has_one = lammps.extract_setting("box_exist")
    return tuple(lammps.extract_global("procgrid")) if has_one else (ranks.count(), 1, 1)


def _after_the_end(before: dict[str, Any], has_work: bool) -> dict[str, Any]:
    """The last step is the one that is kept, so it has the last atoms."""
    last: Report = before["report"]
    report = Report(None, last.timestep, last.values) if has_work else last.idle()
    kept = {name: before[name] for name in _LAST if name in before}
    return {"last report": last} | kept | {"report": report, PIECES: []}
