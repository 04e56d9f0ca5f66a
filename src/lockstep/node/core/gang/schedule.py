"""What a gang does in each turn, and which steps save a state. See journal/gang-state.md.

Every node has a schedule of its own. All get the same figures, and so all decide the same.
"""

from collections import deque
from enum import Enum, auto
from typing import NamedTuple

from lockstep.protocol.gang import Figures

REPLAY_S_MAX = 8.0
"""On half the cores, such a replay and a recovery still fit the 30 s in which a node heals."""

_STATE_BYTE_S = 3e-9
"""Copying, hashing and encrypting it. A node's vault takes that from one rank, and all wait."""
_STATE_SHARE_MAX = 0.01  # Of the gang's time.
_TRIAL_STEPS = 2


class Order(NamedTuple):
    step: int
    is_launch: bool = False  # New ranks load the state before `step`, and stop at its beginning.
    is_replay: bool = False
    is_trial: bool = False  # For the second gang, which only shows whether a replay is exact.
    wants_state: bool = False
    is_sampled: bool = False  # The trial will replay it.

    @property
    def is_new(self) -> bool:
        return not (self.is_launch or self.is_replay)


class Replays(Enum):
    UNTRIED = auto()
    EXACT = auto()
    INEXACT = auto()


class Schedule:
    def __init__(self, state_step: int, step: int) -> None:
        self.step = step  # The next new one.
        self.replays = Replays.UNTRIED
        self._queue = deque(self._replay(state_step + 1, is_trial=False))
        self._last: Order | None = None
        self._sampled = 0
        self.launch_s = self.step_s = self._state_s = 0.0
        self._replay_s = 0.0  # What a recovery would now take for it.

    def next(self, figures: Figures, last_step: int) -> Order:
        if self._last is not None:
            self._learn(self._last, figures)
        if self._queue:
            self._last = self._queue.popleft()
        else:
            # A replay of steps without a checked value could go astray unseen.
            self._last = self._new_step(figures.must_save or not figures.has_checked, last_step)
        return self._last

    def _learn(self, last: Order, figures: Figures) -> None:
        if last.is_launch:
            self.launch_s = figures.turn_s
        elif not last.is_trial:
            self.step_s = figures.turn_s
            self._replay_s = 0.0 if last.wants_state else self._replay_s + figures.turn_s
        if last.wants_state:
            self._state_s = figures.state_bytes * _STATE_BYTE_S
        if figures.differs >= 0:
            self.replays = Replays.INEXACT
            self._queue.clear()
        elif last.is_replay and not self._queue:
            self.replays = Replays.EXACT

    def _new_step(self, must_save: bool, last_step: int) -> Order:
        step, self.step = self.step, self.step + 1
        span_s = self._replay_s + self.step_s
        is_due = must_save or span_s > REPLAY_S_MAX or self._state_s <= _STATE_SHARE_MAX * span_s
        if self.replays is not Replays.UNTRIED:
            return Order(step, wants_state=is_due or self.replays is Replays.INEXACT)
        if self._sampled or (not is_due and self._repays_trial(last_step - step - _TRIAL_STEPS)):
            self._sampled += 1
        if self._sampled == _TRIAL_STEPS:
            self._queue += self._replay(self.step - _TRIAL_STEPS, is_trial=True)
        return Order(step, wants_state=True, is_sampled=self._sampled > 0)

    def _repays_trial(self, steps: int) -> bool:
        """Whether the states that so many steps could leave out cost more."""
        spared = steps * REPLAY_S_MAX / (REPLAY_S_MAX + self.step_s)
        return spared * self._state_s > self.launch_s + _TRIAL_STEPS * self.step_s

    def _replay(self, first: int, is_trial: bool) -> list[Order]:
        steps = [Order(n, is_replay=True, is_trial=is_trial) for n in range(first, self.step)]
        if is_trial:  # So that the states are compared too.
            steps[-1] = steps[-1]._replace(wants_state=True)
        return [Order(first, is_launch=True, is_trial=is_trial), *steps]
