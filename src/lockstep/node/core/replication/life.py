"""The life of a copy on the node that made it: a piece, carried state, a result or their kin.

`copies.py` says when each event happens, and what is done on entering each state.
"""

from enum import Enum, auto


class State(Enum):
    EARLY = auto()  # The record does not let it go to its homes yet.
    UNCHECKED = auto()  # The program's files have yet to be found good since it was made.
    IN_LINE = auto()  # Its first holder is sent it. A second copy would help to save its step.
    DOUBLING = auto()  # All its holders are sent it.
    STORED = auto()  # All have confirmed it.


class Event(Enum):
    ALLOWED = auto()  # A kept piece's step is saved, or a written copy's run has homes.
    CHECKED = auto()
    ITS_TURN = auto()  # For a piece: the lag limit allows it, and the one before it is stored.
    CONFIRMED = auto()  # By the last holder.


NEXT = {
    (State.EARLY, Event.ALLOWED): State.UNCHECKED,
    (State.UNCHECKED, Event.CHECKED): State.IN_LINE,
    (State.IN_LINE, Event.ITS_TURN): State.DOUBLING,
    (State.DOUBLING, Event.CONFIRMED): State.STORED,
}
"""Any other pair is a bug. Nothing leads back, since a recovery drops the whole attempt."""
