"""Where a stint is, on its way from one turn to the next."""

from enum import Enum, auto


class State(Enum):
    RESTING = auto()  # It waits for the step's credit and pieces, or for the analysis.
    MEETING = auto()  # It has entered the fence before a turn.
    IN_TURN = auto()  # The turn waits for its rows, or has them.
    FAILED = auto()  # Only a recovery, with a new gang, leads on from this and the next.
    FAILED_IN_TURN = auto()  # Ranks on other nodes may still be waiting for ours.
    OVER = auto()  # Another stint may follow.

    def after(self, event: "Event") -> "State":
        assert (self, event) in _TRANSITIONS, f"{event} cannot happen in {self}"
        return _TRANSITIONS[self, event]

    @property
    def has_begun_turn(self) -> bool:
        return self in (State.IN_TURN, State.FAILED_IN_TURN)


class Event(Enum):
    READY = auto()
    MET = auto()  # All nodes are ready.
    TURNED = auto()  # Every rank here is at the beginning of a step again, or has left.
    FAILURE = auto()
    MOVE = auto()  # The next step has its credit, and another layout.
    STOP = auto()  # The run has failed in an earlier step.


_TRANSITIONS = {
    (State.RESTING, Event.READY): State.MEETING,
    (State.MEETING, Event.MET): State.IN_TURN,
    (State.IN_TURN, Event.TURNED): State.RESTING,
    (State.RESTING, Event.FAILURE): State.FAILED,  # What the ranks have saved is not valid.
    (State.MEETING, Event.FAILURE): State.FAILED,  # Some have left, or have replayed otherwise.
    (State.IN_TURN, Event.FAILURE): State.FAILED_IN_TURN,
    (State.RESTING, Event.MOVE): State.OVER,
    (State.MEETING, Event.MOVE): State.OVER,
    (State.IN_TURN, Event.STOP): State.OVER,
    (State.FAILED_IN_TURN, Event.STOP): State.OVER,
}
