"""Which nodes an administrator has taken out of service. The ledger and every node keep it."""

from enum import IntEnum

from msgspec import Struct


class Service(IntEnum):
    IN_SERVICE = 0
    DRAINING = 1
    GIVEN_UP = 2  # An operator says that it is gone for good, so no run waits for what it may hold.


class Decision(Struct, frozen=True, array_like=True, order=True):
    """A later one has a higher ballot, or the same ballot and a higher count."""

    ballot: int
    count: int
    service: Service


Drains = dict[str, Decision]
"""By node."""
