"""Which nodes an administrator has taken out of service. The ledger and every node keep it."""

from enum import IntEnum

from msgspec import Struct, structs

from lockstep.protocol.ballots import Ruling

_TICKETS_MAX = 8


class Service(IntEnum):
    IN_SERVICE = 0
    DRAINING = 1
    GIVEN_UP = 2  # An operator says that it is gone for good, so no run waits for what it may hold.


class Tickets(Struct, frozen=True, array_like=True, order=True):
    """Of the orders about one node, so that a leader knows one that is sent again."""

    count: int = 0
    last: tuple[bytes, ...] = ()  # Oldest first.

    def __add__(self, later: "Tickets") -> "Tickets":
        new = [each for each in later.last if each not in self.last]
        repeats = len(later.last) - len(new)
        return Tickets(self.count + later.count - repeats, (*self.last, *new)[-_TICKETS_MAX:])


class Decision(Ruling, frozen=True):
    service: Service
    is_back: bool = False  # It was given up, and has been heard since. That outranks no order.
    tickets: Tickets = Tickets()

    @property
    def in_force(self) -> Service:
        return Service.DRAINING if self.is_back else self.service

    def __or__(self, other: "Decision") -> "Decision":
        if self.version != other.version:
            return max(self, other)
        is_overruled = self.is_overruled or other.is_overruled
        is_back = self.is_back or other.is_back
        return structs.replace(self, is_overruled=is_overruled, is_back=is_back)


class DatedDecision(Struct, frozen=True, array_like=True, order=True):
    """As stored until 0.9.1, which kept only the one with the highest ballot and count."""

    ballot: int
    count: int
    service: Service
    is_back: bool = False

    def upgraded(self) -> Decision:
        return Decision(self.ballot << 32 | self.count, False, self.service, self.is_back)


DATED = ""
"""Stands for the holder of a `DatedDecision`. Every other decision is later."""

Drains = dict[str, DatedDecision]
"""By node."""


def dispute(node: str) -> str:
    return (
        f"{node} got opposite orders among machines that knew nothing of each other, and nothing "
        f"shows which came later: repeat the `lockstep drain {node}` or the --undo that is to hold"
    )
