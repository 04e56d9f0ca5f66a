"""What a controller's cores ask the shell to do."""

from collections.abc import Callable
from dataclasses import dataclass

from lockstep.protocol.client import Reply
from lockstep.protocol.control import ToNode
from lockstep.protocol.steering import SteeringNote

LinkId = int


@dataclass(slots=True)
class Tell:
    link: LinkId
    message: ToNode | Reply


@dataclass(slots=True)
class Close:
    link: LinkId


@dataclass(slots=True)
class Read:
    """The shell calls `then` with the keys (None if the ledger did not answer) and the time."""

    prefix: str
    then: Callable[[dict[str, bytes] | None, float], None]


@dataclass(slots=True)
class Swap:
    """The shell calls `then` with whether it was applied (None if unknown) and the time."""

    expect: dict[str, bytes | None]
    put: dict[str, bytes | None]
    then: Callable[[bool | None, float], None]
    can_wait: bool = False  # No step waits for it, and thousands like it may come at once.


@dataclass(slots=True)
class HandOn:
    """The shell stores it for the next batch job, and calls `then` with why it could not, if so."""

    note: SteeringNote
    then: Callable[[str], None]


@dataclass(slots=True)
class Note:
    """Something that an operator should find in the log."""

    text: str


Effect = Tell | Close | Read | Swap | HandOn | Note
