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
    is_back: bool = False  # It was given up, and has been heard since. That outranks no order.

    @property
    def in_force(self) -> Service:
        return Service.DRAINING if self.is_back else self.service


Drains = dict[str, Decision]
"""By node."""
