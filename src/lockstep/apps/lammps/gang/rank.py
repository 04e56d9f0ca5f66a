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
from lockstep.apps.lammps import failures, image, replay, stepping
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.stepping import PIECES, Replica, Report, Stepper

_LAST = (*stepping.SEEN, "report", "last report")
_OWED = "unpublished bytes"
_MARGIN = 1.01  # A replay's logs are not quite as long as those that were published.
_SKIPPED = ("the box is tilted", "the system has two dimensions")
"""Why a release before 0.8.0 did not analyse a step, nor note where its atoms began."""


def members_of(rank: int, count: int, replicas: int) -> range:
    """The ranks of one rank's replica."""
    each = count // replicas
    return range(first := rank - rank % each, first + each)


def main(rank: lockstep.Rank, replicas: Sequence[Replica]) -> None:
    members = members_of(rank.number, rank.count, len(replicas))
    number = rank.number // len(members)
    tempfile.tempdir = str(rank.scratch)  # A rank is killed, and removes nothing itself.
    if len(members) > 1:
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
        self._stepper = Stepper(instance, self._replica)
        self._remarks = self._stepper.restore(rank.first_step, saved)
        self._backlog = copy.deepcopy(saved.get("backlog") or [])  # Of a release before 0.8.0.
        self._owed: int = saved.get(_OWED, 0)
        self._grid = saved.get(pieces.GRID, (ranks.count(), 1, 1))
        self._blocks = {name: copy.deepcopy(saved[name]) for name in _LAST if name in saved}
        rank.is_idle = not self._has_work

    @property
    def _has_work(self) -> bool:
        stepper = self._stepper
        return not stepper.has_ended or stepper.has_edits or bool(self._owed or self._backlog)

    def run(self) -> None:
        stepper = self._stepper
        take_on_edits = functools.cache(stepper.take_on_edits)
        for step in self._rank.steps():
            if self._rank.all_are_idle:
                if failure := self._failure_of(self._blocks["report"]):
                    raise ProgramError(failures.sum_up([failure]))
                return
            if not step.is_replay:
                take_on_edits()
            elif not stepper.is_exact:
                self._remarks = self._remarks or stepper.judge(replay.NOT_COMPARED)
                self._rank.replay_may_differ = True
            self._step = step
            self._save(self._after_the_end() if stepper.has_ended else self._compute())

    def _compute(self) -> dict[str, Any]:
        step, last = self._step, self._blocks.get("report")
        blocks = self._stepper.take(step.number, self._blocks, step.wants_state)
        if failures.FAILED not in (values := blocks["report"].values):
            step.save("thermo", repr(values))
        if not step.is_replay:
            values.update(self._remarks)
            self._remarks = {}
        if last and last.values.get("not_analysed") in _SKIPPED:
            blocks[pieces.WAS_SKIPPED] = True
        if (lammps := self._instance.lammps).extract_setting("box_exist"):
            self._grid = tuple(lammps.extract_global("procgrid") or self._grid)  # If tiled.
        return blocks

    def _after_the_end(self) -> dict[str, Any]:
        """The last step is the one that is kept, so it has the last atoms."""
        last: Report = self._blocks["report"]
        blocks = {name: self._blocks[name] for name in _LAST if name in self._blocks}
        blocks["last report"] = blocks.get("last report") or last
        blocks["report"] = (
            Report(None, last.timestep, last.values) if self._has_work else last.idle()
        )
        return blocks | {PIECES: []} | (self._stepper.state() if self._step.wants_state else {})

    def go_on_after(self, message: str) -> None:
        """In place of a step that an error of some ranks has torn."""
        self._save(self._stepper.fail(ProgramError(message), self._blocks))
        self._rank.end_step()
        self.run()

    def _save(self, blocks: dict[str, Any]) -> None:
        step, survey, self._blocks = self._step, self._replica.survey, blocks
        blocks[PIECES], self._backlog = self._backlog + blocks[PIECES], []
        written = ranks.total(sum(len(each.data) for each in blocks[PIECES]))
        self._owed = max(0, self._owed + int(written * _MARGIN) - self._replica.output_bytes)
        step.save_state(_OWED, self._owed)
        for name in stepping.STATE:
            step.save_state(name, blocks.pop(name, None))
        blocks["sample"] = [msgspec.to_builtins(survey.sample), survey.sampled_atoms]
        blocks[pieces.GRID] = self._grid
        blocks[pieces.IS_IDLE] = self._rank.is_idle = not self._has_work
        for name, block in blocks.items():  # Logs hold timings, and equal objects pickle unalike.
            step.save(name, block, checked=isinstance(block, np.ndarray))
