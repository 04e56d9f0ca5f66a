"""Decides what follows when a node's ranks fail. They are tried again together, by a recovery."""

from collections import Counter
from typing import NamedTuple

from lockstep.protocol.control import Broken, Fatal, Mishap
from lockstep.protocol.gang import LACKS_FILES
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import BREAKS_MAX, CRASHES_MAX

# A little less than a recovery costs, so that only a second one sets the node aside.
_KILL_S = 4.0
_BREAK_S = _KILL_S / 2  # Either end may be to blame.


class Failure(NamedTuple):
    step: int
    error: str
    tries: int = 1  # It fails the run when it has happened so often in that step.
    is_end: bool = False
    is_trial: bool = False  # Of the second gang, which tries whether replays are exact.


class Failures:
    """Of one run on one node, across its attempts."""

    def __init__(self, here: str) -> None:
        self._here = here
        self._counts = Counter[int]()  # By step.
        self.has_failed_trial = False  # From then on, every step saves a state.

    def __contains__(self, step: object) -> bool:
        return step in self._counts

    def judge(self, failure: Failure, record: RunRecord) -> tuple[Mishap | None, Broken | Fatal]:
        """What it counts against this node, and whether the run recovers or fails."""
        head, step, tries = (record.id, record.generation), failure.step, failure.tries
        what = f"{failure.error.splitlines()[0]:.200}"
        cause = f"lost its gang in step {step}: {what}"
        if tries == LACKS_FILES:
            return None, Broken(*head, cause=f"starts its gang again: {what}", is_outside=True)
        if tries == BREAKS_MAX:
            mishap = Mishap(*head, _BREAK_S, False, "the connections of its ranks keep breaking")
            return mishap, Broken(*head, cause=cause, is_outside=True)
        if failure.is_trial:
            self.has_failed_trial = True
            return None, Broken(*head, cause=f"gave up the trial of its gang's replays: {what}")
        self._counts[step] += 1
        may_be_local = tries >= CRASHES_MAX
        why = "its ranks keep dying"
        death = Mishap(*head, _KILL_S, False, why, step, tries) if may_be_local else None
        # From a second death on, the leader decides. It knows the other machines' too.
        if self._counts[step] < min(tries, 2):
            return death, Broken(*head, cause=cause)
        error = f"the gang failed in step {step}, on {self._here}:\n{failure.error}"
        return death, Fatal(*head, step, error, failure.is_end, True, what * may_be_local)
