"""The register of what people have ordered: the state of each run, drains, revocations, caps.

The ledger and every node keep it. Each entry has a version or only grows, so any two copies merge.
`controller/core/membership/admin.py` sees to it that a later order has a higher version.
That fails among machines that have given each other up, so each leader's last order is kept too.
"""

import functools
from collections.abc import Callable, Mapping
from typing import TypeVar

from msgspec import Struct, structs

from lockstep.protocol import ballots
from lockstep.protocol.ballots import Ballot, Lineage, Ruling
from lockstep.protocol.deletions import Deletions, Serial
from lockstep.protocol.drains import DATED, Decision, Drains

K = TypeVar("K")
V = TypeVar("V")
R = TypeVar("R", bound=Ruling)

SUBMITTED = 1
"""The version of the resume that ends an upload. No order for its run is older."""


class Stance(Ruling, frozen=True):
    """A pause, cancel or resume of a run."""

    stops: bool
    # Until 0.9.1 there was no lineage, and this was False if no machine had ever been given up.
    needs_lineage: bool = True


def standing(rulings: Mapping[str, R]) -> dict[str, R]:
    return {holder: each for holder, each in rulings.items() if not each.is_overruled}


def overruled(rulings: Mapping[str, R]) -> dict[str, R]:
    return {holder: structs.replace(each, is_overruled=True) for holder, each in rulings.items()}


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
    def cannot_be_ranked(self) -> bool:
        """Whether nothing says if the run is to stop or to go on."""
        return len({each.stops for each in standing(self.stances).values()}) > 1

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


class CapOrder(Struct, frozen=True, array_like=True, order=True):
    version: int  # 0 for a cap that 0.10.0 kept only in the ledger.
    cores: int  # 0 lifts the cap.


class OrderRegister(Struct, frozen=True):
    runs: dict[Serial, RunOrders] = {}
    decisions: dict[str, dict[str, Decision]] = {}  # By node.
    revoked: frozenset[str] = frozenset()
    voters: Voters = Voters()
    ballot: Ballot = Ballot()  # The highest that a leader has claimed.
    lineage: Lineage = {}
    drains: Drains = {}  # Only earlier releases have added to these.
    caps: dict[str, CapOrder] = {}  # By user.

    def __or__(self, other: "OrderRegister") -> "OrderRegister":
        each_holders = functools.partial(_merged, later=Decision.__or__)
        return OrderRegister(
            _merged(self.runs, other.runs, RunOrders.__or__),
            _merged(self.decisions, other.decisions, each_holders),
            self.revoked | other.revoked,
            max(self.voters, other.voters),
            max(self.ballot, other.ballot),
            ballots.joined(self.lineage, other.lineage),
            _merged(self.drains, other.drains, max),
            _merged(self.caps, other.caps, max),
        )

    def since(self, old: "OrderRegister") -> "OrderRegister":
        """What a holder of `old` lacks, the voters and the ballot."""
        return OrderRegister(
            _changed(self.runs, old.runs),
            _changed(self.decisions, old.decisions),
            self.revoked - old.revoked,
            self.voters,
            self.ballot,
            _changed(self.lineage, old.lineage),
            caps=_changed(self.caps, old.caps),
        )

    def upgraded(self) -> "OrderRegister":
        """With its `drains` among the `decisions`."""
        if not self.drains:
            return self
        dated = {node: {DATED: each.upgraded()} for node, each in self.drains.items()}
        return structs.replace(self, drains={}) | OrderRegister(decisions=dated)

    def ranked(self, old: "OrderRegister") -> "OrderRegister":
        """Overrules what is known to be outdated, wherever it differs from a ranked register."""
        runs = {
            serial: RunOrders(stances=overruled(_outdated_stances(each.stances, self.lineage)))
            for serial, each in _changed(self.runs, old.runs).items()
        }
        decisions = {
            node: overruled(_outdated_decisions(each, self.lineage))
            for node, each in _changed(self.decisions, old.decisions).items()
        }
        return self | OrderRegister(runs, decisions)

    def without(self, deleted: Deletions) -> "OrderRegister":
        runs = {serial: each for serial, each in self.runs.items() if serial not in deleted}
        return self if len(runs) == len(self.runs) else structs.replace(self, runs=runs)


def _outdated_decisions(decisions: dict[str, Decision], lineage: Lineage) -> dict[str, Decision]:
    holders = ballots.outdated(decisions, lineage)
    if len(decisions) > 1:
        holders.add(DATED)
    return {holder: each for holder, each in decisions.items() if holder in holders}


def _outdated_stances(stances: dict[str, Stance], lineage: Lineage) -> dict[str, Stance]:
    holders = ballots.outdated(stances, lineage)
    # One that needs no lineage is earlier than the later ones of its kind, and than any with one.
    certain = [
        each.version
        for holder, each in stances.items()
        if not each.needs_lineage or Ballot.of(each.version, holder) in lineage
    ]
    return {
        holder: each
        for holder, each in stances.items()
        if holder in holders or (not each.needs_lineage and each.version < max(certain))
    }


def _changed(new: dict[K, V], old: dict[K, V]) -> dict[K, V]:
    return {} if new == old else {key: each for key, each in new.items() if old.get(key) != each}


def _merged(ours: dict[K, V], theirs: dict[K, V], later: Callable[[V, V], V]) -> dict[K, V]:
    news = {key: later(each, ours.get(key, each)) for key, each in _changed(theirs, ours).items()}
    return ours | news if _changed(news, ours) else ours
