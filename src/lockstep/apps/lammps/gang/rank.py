"""The main loop of one rank. It keeps its LAMMPS from step to step."""

import copy
import functools
import os
import tempfile
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import failures, replay, stepping
from lockstep.apps.lammps.driver.replica import Replica, Report, failure_of
from lockstep.apps.lammps.driver.stepping import PIECES, Stepper
from lockstep.apps.lammps.gang import fallback, pieces
from lockstep.apps.lammps.gang.fallback import Fallback
from lockstep.apps.lammps.image import crashes, ranks
from lockstep.apps.lammps.system import final_state

_LAST = (*stepping.SEEN, *final_state.BLOCKS, "report", "last report")
_RESTORED = (*stepping.STATE, *_LAST)
_OWED = "unpublished bytes"  # Before 0.10.0: those of the analysis's backlog.
_OWED_FROM_BYTES = 1 << 16  # A replayed step that writes less on every rank has left none.
_SKIPPED = ("the box is tilted", "the system has two dimensions")
"""Why a release before 0.8.0 did not analyse a step, nor note where its atoms began."""

_FOR_WINDOWS = ("MPIR_CVAR_CH4_OFI_ENABLE_RMA", "MPIR_CVAR_CH4_OFI_ENABLE_ATOMICS")


def do_without_receipts() -> None:
    """Over TCP, MPICH lets each send wait a round trip for the sake of one-sided calls.

    LAMMPS makes none. They would crash from here on. See journal/scripts-over-tcp.md.
    """
    for name in _FOR_WINDOWS if os.environ.get("FI_PROVIDER") == "tcp" else ():
        os.environ.setdefault(name, "0")


def members_of(rank: int, count: int, replicas: int) -> range:
    """The ranks of one rank's replica."""
    each = count // replicas
    return range(first := rank - rank % each, first + each)


def main(rank: lockstep.Rank, replicas: Sequence[Replica]) -> None:
    members = members_of(rank.number, rank.count, len(replicas))
    number = rank.number // len(members)
    tempfile.tempdir = str(rank.scratch)  # A rank is killed, and removes nothing itself.
    do_without_receipts()
    image.join(members)
    with image.session(replicas[number].files) as instance:
        loop = _Loop(rank, instance, replicas, number, members)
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
        members: range,
    ) -> None:
        self._rank, self._instance, self._replica = rank, instance, replicas[number]
        self._failure_of = functools.partial(failure_of, replicas, number)
        self._members, self._is_torn, saved = members, False, rank.restored
        self._stepper = Stepper(instance, self._replica)
        self._remarks = self._stepper.restore(rank.first_step, saved)
        self._backlog = copy.deepcopy(saved.get("backlog") or [])  # Of a release before 0.8.0.
        self._owes = bool(saved.get(_OWED))
        self._grid = saved.get(pieces.GRID, (ranks.count(), 1, 1))
        self._blocks = {name: copy.deepcopy(saved[name]) for name in _LAST if name in saved}
        state = {name: saved[name] for name in _RESTORED if name in saved}
        self._fallback = copy.deepcopy(
            saved.get(fallback.BLOCK) or Fallback(rank.first_step, state)
        )
        rank.is_idle = not self._has_work

    @property
    def _is_corrected(self) -> bool:
        return self._fallback.failed not in (None, self._replica.scripts)

    @property
    def _has_work(self) -> bool:
        stepper = self._stepper
        is_edited = stepper.has_edits or self._is_corrected
        return not stepper.has_ended or is_edited or self._owes or bool(self._backlog)

    def run(self) -> None:
        stepper = self._stepper
        take_on_edits = functools.cache(stepper.take_on_edits)
        for step in self._rank.steps():
            if self._rank.all_are_idle and not step.is_replay:
                if failure := self._failure_of(self._blocks["report"]):
                    raise ProgramError(failures.sum_up([failure]))
                return
            self._step, self._goes_back = step, self._is_corrected and not step.is_replay
            if self._goes_back:
                self._go_back()
            if not step.is_replay:
                take_on_edits()
            elif not stepper.is_exact:
                self._remarks = self._remarks or stepper.judge(replay.NOT_COMPARED)
                self._rank.replay_may_differ = True
            is_over = stepper.has_ended and not self._goes_back  # Else its files are open again.
            self._save(self._after_the_end() if is_over else self._compute())

    def _go_back(self) -> None:
        """Computes the steps between the last state and the failed one again."""
        back, stepper = self._fallback, self._stepper
        if self._is_torn:  # In this process's replay.
            image.join(self._members)
            self._instance.abandon_command()
        back.failed, self._is_torn = None, False
        self._remarks = stepper.restore(back.first_step, back.state)
        stepper.reopen_files()  # The step that followed that state has published this.
        if back.steps and not stepper.is_exact:
            self._remarks = self._remarks or stepper.judge(replay.NOT_COMPARED)
        self._blocks = {name: back.state[name] for name in _LAST if name in back.state}
        for number in range(back.first_step, back.first_step + back.steps):
            self._blocks = stepper.take(number, self._blocks, wants_state=False)

    def _compute(self) -> dict[str, Any]:
        step, last = self._step, self._blocks.get("report")
        with crashes.caught(self._rank.is_retry):  # The first may be the machine's fault.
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
        """In place of a step that an error of some ranks has torn, or a crash."""
        crashes.stop_catching()
        self._is_torn = True
        self._save(self._stepper.fail(ProgramError(message), self._blocks))
        self._rank.end_step()
        self.run()

    def _keep_way_back(self, blocks: dict[str, Any]) -> None:
        back = self._fallback
        if blocks["report"].values.keys() & failures.ANY:
            if back.failed is None:
                back.failed = self._stepper.failed_scripts
            self._step.save_state(fallback.BLOCK, back)
        elif "state" in blocks:
            state = {name: blocks[name] for name in _RESTORED if name in blocks}
            self._fallback = Fallback(self._step.number + 1, state)
        else:
            back.steps += 1

    def _save(self, blocks: dict[str, Any]) -> None:
        step, survey, self._blocks = self._step, self._replica.survey, blocks
        blocks[PIECES], self._backlog = self._backlog + blocks[PIECES], []
        may_owe = self._owes or sum(len(each.data) for each in blocks[PIECES]) > _OWED_FROM_BYTES
        self._owes = ranks.anywhere(step.is_replay and may_owe)  # All meet, or hear an alarm.
        self._keep_way_back(blocks)
        if self._goes_back:
            blocks[pieces.GOES_BACK] = True
        for name in stepping.STATE:
            step.save_state(name, blocks.pop(name, None))
        blocks["sample"] = [msgspec.to_builtins(survey.sample), survey.sampled_atoms]
        blocks[pieces.GRID] = self._grid
        blocks[pieces.IS_IDLE] = self._rank.is_idle = not self._has_work
        for name, block in blocks.items():  # Logs hold timings, and equal objects pickle unalike.
            step.save(name, block, checked=isinstance(block, np.ndarray))
