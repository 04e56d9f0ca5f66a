"""The register of what people have ordered: the state of each run, drains and revocations.

The ledger and every node keep it. Each entry has a version or only grows, so any two copies merge.
`controller/core/membership/admin.py` sees to it that a later order has a higher version.
"""

from collections.abc import Callable
from typing import TypeVar

from msgspec import Struct, structs

from lockstep.protocol.deletions import Deletions, Serial
from lockstep.protocol.drains import Drains

K = TypeVar("K")
V = TypeVar("V")

SUBMITTED = 1
"""The version of the resume that ends an upload. No order for its run is older."""

_UNIX_S_MAX = 15 << 28  # Leaves room for later ballots in the 32 bits that a version has for them.


class Ballot(Struct, frozen=True, array_like=True, order=True):
    """What one leader begins its orders' versions with."""

    number: int = 0
    holder: str = ""  # That of its term.

    def successor(self, holder: str, epoch: int, unix_s: float) -> "Ballot":
        """The clock orders two leaders if no voter knows both. Before 0.8.0, epochs did."""
        return Ballot(max(self.number + 1, epoch, min(int(unix_s), _UNIX_S_MAX)), holder)

    def version(self, count: int) -> int:
        return self.number << 32 | count


class Stance(Struct, frozen=True, array_like=True, order=True, gc=False):
    """One leader's last pause, cancel or resume of a run."""

    version: int
    is_overruled: bool  # A leader that knew of it has taken another such order.
    stops: bool
    is_apart: bool  # Machines had been given up, so its quorum need not meet every other.


class RunOrders(Struct, frozen=True, array_like=True, gc=False):
    """The version of a run's latest order of each kind, or 0."""

    resumed: int = 0
    unused: int = 0  # It keeps the place of a digest that 0.8.0 stored.
    paused: int = 0
    cancelled: int = 0
    steered: int = 0  # Or resumed with another spec, which no later resume may hide.
    # Both are by `Term.holder`, so that no order hides one that its leader did not know.
    changes: dict[str, int] = {}  # As `steered`.
    stances: dict[str, Stance] = {}  # Only the register has them.

    @property
    def latest(self) -> int:
        return max(self.resumed, self.paused, self.cancelled, self.steered)

    @property
    def only_changes(self) -> "RunOrders":
        return RunOrders(steered=self.steered, changes=self.changes)

    @property
    def standing(self) -> dict[str, Stance]:
        return {holder: each for holder, each in self.stances.items() if not each.is_overruled}

    @property
    def cannot_be_ranked(self) -> bool:
        """Whether only the controllers' dates could say if the run is to stop or to go on."""
        standing = self.standing.values()
        return len({each.stops for each in standing}) > 1 and any(e.is_apart for e in standing)

    def has_change_beyond(self, other: "RunOrders") -> bool:
        unknown = (at > other.changes.get(holder, 0) for holder, at in self.changes.items())
        return self.steered > other.steered or any(unknown)

    def __or__(self, other: "RunOrders") -> "RunOrders":
        return RunOrders(
            resumed=max(self.resumed, other.resumed),
            paused=max(self.paused, other.paused),
            cancelled=max(self.cancelled, other.cancelled),
            steered=max(self.steered, other.steered),
            changes=_merged(self.changes, other.changes, max),
            stances=_merged(self.stances, other.stances, max),
        )


class Voters(Struct, frozen=True, array_like=True, order=True):
    """The nodes that confirm orders, each on a machine of its own."""

    version: int = 0
    sets: tuple[tuple[str, ...], ...] = ()  # While they change, the old set and then the new.


class OrderRegister(Struct, frozen=True):
    runs: dict[Serial, RunOrders] = {}
    drains: Drains = {}
    revoked: frozenset[str] = frozenset()
    voters: Voters = Voters()
    ballot: Ballot = Ballot()  # The highest that a leader has claimed.
    has_struck_off: bool = False  # Some machine was once given up or unlisted.

    def __or__(self, other: "OrderRegister") -> "OrderRegister":
        return OrderRegister(
            _merged(self.runs, other.runs, RunOrders.__or__),
            _merged(self.drains, other.drains, max),
            self.revoked | other.revoked,
            max(self.voters, other.voters),
            max(self.ballot, other.ballot),
            self.has_struck_off or other.has_struck_off,
        )

    def since(self, old: "OrderRegister") -> "OrderRegister":
        """What a holder of `old` lacks, the voters and the ballot."""
        return OrderRegister(
            _changed(self.runs, old.runs),
            _changed(self.drains, old.drains),
            self.revoked - old.revoked,
            self.voters,
            self.ballot,
            self.has_struck_off,
        )

    def without(self, deleted: Deletions) -> "OrderRegister":
        runs = {serial: each for serial, each in self.runs.items() if serial not in deleted}
        return self if len(runs) == len(self.runs) else structs.replace(self, runs=runs)


def _changed(new: dict[K, V], old: dict[K, V]) -> dict[K, V]:
    return {} if new == old else {key: each for key, each in new.items() if old.get(key) != each}


def _merged(ours: dict[K, V], theirs: dict[K, V], later: Callable[[V, V], V]) -> dict[K, V]:
    news = {key: later(each, ours.get(key, each)) for key, each in _changed(theirs, ours).items()}
    return ours | news if _changed(news, ours) else ours
