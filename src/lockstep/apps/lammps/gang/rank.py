"""The main loop of one rank. It keeps its LAMMPS from step to step."""

import copy
import functools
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
    number = rank.number // len(members)
    tempfile.tempdir = str(rank.scratch)  # A rank is killed, and removes nothing itself.
    image.join(members)
    with image.session(replicas[number].files, 1) as instance:
        loop = _Loop(rank, instance, replicas, number)
        ranks.when_torn = lambda message: rank.finish(lambda: loop.go_on_after(message))
        loop.run()


class _Loop:
    _step: lockstep.RankStep

    def __init__(
        self,
        rank: lockstep.Rank,
        instance: image.Instance,
        replicas: Sequence[Replica],
        number: int,
    ) -> None:
        self._rank, self._instance, self._replica = rank, instance, replicas[number]
        self._failure_of = functools.partial(stepping.failure_of, replicas, number)
        saved = rank.restored
        self._stepper = Stepper.staying(instance, self._replica, saved)
        self._owed: int = saved.get(_OWED, 0)
        self._grid = saved.get(pieces.GRID, (ranks.count(), 1, 1))
        self._blocks = {name: copy.deepcopy(saved[name]) for name in _LAST if name in saved}

    def run(self) -> None:
        stepper = self._stepper
        take_on_edits = functools.cache(stepper.take_on_edits)
        for step in self._rank.steps():
            if not step.is_replay:
                take_on_edits()
            self._step, has_work = step, not stepper.has_ended or self._owed > 0
            if not ranks.total(has_work, of_gang=True) and not step.is_replay:
                if failure := self._failure_of(self._blocks["report"]):
                    raise ProgramError(failures.sum_up([failure]))
                return
            if stepper.has_ended:
                state = stepper.state() if step.wants_state else {}
                self._save(_after_the_end(self._blocks, has_work) | state)
                continue
            blocks = stepper.take(step.number, self._blocks, step.wants_state)
            if failures.FAILED not in (values := blocks["report"].values):
                step.save("thermo", repr(values))
            if (lammps := self._instance.lammps).extract_setting("box_exist"):
                self._grid = tuple(lammps.extract_global("procgrid") or self._grid)  # If tiled.
            self._save(blocks)

    def go_on_after(self, message: str) -> None:
        """In place of a step that an error of some ranks has torn."""
        self._save(self._stepper.fail(ProgramError(message), self._blocks))
        self._rank.end_step()
        self.run()

    def _save(self, blocks: dict[str, Any]) -> None:
        step, survey, self._blocks = self._step, self._replica.survey, blocks
        written = ranks.total(sum(len(each.data) for each in blocks[PIECES]))
        self._owed = max(0, self._owed + int(written * _MARGIN) - self._replica.output_bytes)
        step.save_state(_OWED, self._owed)
        for name in stepping.STATE:
            step.save_state(name, blocks.pop(name, None))
        blocks["sample"] = [msgspec.to_builtins(survey.sample), survey.sampled_atoms]
        blocks[pieces.GRID] = self._grid
        for name, block in blocks.items():  # Logs hold timings, and equal objects pickle unalike.
            step.save(name, block, checked=isinstance(block, np.ndarray))


def _after_the_end(before: dict[str, Any], has_work: bool) -> dict[str, Any]:
    """The last step is the one that is kept, so it has the last atoms."""
    last: Report = before["report"]
    report = Report(None, last.timestep, last.values) if has_work else last.idle()
    kept = {name: before[name] for name in _LAST if name in before}
    return {"last report": last} | kept | {"report": report, PIECES: []}
