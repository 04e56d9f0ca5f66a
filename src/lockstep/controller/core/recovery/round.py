"""One recovery's wait for the nodes' inventories: whom it waits for, and why."""

import dataclasses
from collections.abc import Callable, Iterable, Mapping, Set

from msgspec import structs

from lockstep.controller.core.commit import has_failed_at_end
from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.recovery import degraded, freshness, orphaned_results, search
from lockstep.controller.core.recovery.freshness import Freshness
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.controller.core.recovery.search import Found, Missing
from lockstep.controller.core.recovery.second_copies import SecondCopies, singles
from lockstep.protocol import homes
from lockstep.protocol.control import Inventory
from lockstep.protocol.layout import unpack_indices
from lockstep.protocol.record import LAG_STEPS_MAX, Key, Kind, Phase, RunRecord, Term
from lockstep.words import few

INVENTORY_WAIT_S = 2.0
"""After this, a node that is up and has not answered is treated like a silent one."""

_ONE_TURN_PARTITIONS = 8192  # With more, the search and the new layout each take a turn.
_LOST = "every copy of "


@dataclasses.dataclass(frozen=True)
class Wait:
    """Silent nodes keep a run from going on, until they return or an operator gives them up."""

    nodes: tuple[str, ...]
    why: str
    steps: str  # What giving them up may cost.
    for_second_copies: bool = False  # Every saved step is found, so any other machine would do.

    def __str__(self) -> str:
        remedy = "start them, or `lockstep drain --give-up` those that are gone for good"
        return f"{self.why}: {remedy}, which puts {self.steps} at risk"


class InventoryRound:
    def __init__(self, membership: Membership, term: Term, now: float) -> None:
        self.hopeless = False  # Every holder has answered or was given up, and a piece is missing.
        self.second_copies = SecondCopies(membership, term.epoch)
        self._membership = membership
        self._term = term
        self._began_at = now
        self._inventories: dict[str, tuple[int, Inventory]] = {}
        self._searched: Found | Missing | Wait | None = None
        self._held: Inventories | None = None  # What that search went by.
        self._searched_for = (-1, Freshness.STALE)  # With the membership's changes.

    def add(self, node: str, inventory: Inventory) -> None:
        self._inventories[node] = (self._membership.nodes[node].member.incarnation, inventory)
        self._searched = None

    @property
    def answered(self) -> frozenset[str]:
        return frozenset(self._inventories)

    @property
    def unsure(self) -> frozenset[str]:
        """Those that have answered, and could not read all that they have."""
        return frozenset(name for name, (_, each) in self._inventories.items() if each.unread)

    @property
    def awaited(self) -> tuple[str, ...]:
        return self._searched.nodes if isinstance(self._searched, Wait) else ()

    @property
    def lacks_only_a_machine(self) -> bool:
        return isinstance(self._searched, Wait) and self._searched.for_second_copies

    def holdings(self) -> set[tuple[str, Key]]:
        return {
            (node, holding.key(inventory.run, partition))
            for node, (_, inventory) in self._inventories.items()
            for holding in inventory.copies
            for partition in unpack_indices(holding.partitions)
        }

    def was_never_saved(self, key: Key) -> bool:
        """For a piece, by the last search."""
        is_latest = self._searched_for[1] is Freshness.CONFIRMED
        return self._held is not None and self._held.was_never_saved(key, is_latest)

    def still_awaited(self, record: RunRecord, leaving: Set[str]) -> frozenset[str]:
        """Those whom a later search would wait for, since no record keeps what they have said."""
        answers = self._held.answers if self._held else {}
        held = self._sort(record, {n: each for n, each in answers.items() if n not in leaving})
        fresh = freshness.of(record, self._term)
        awaited = freshness.may_know_more(record, held, fresh, self._membership.draining)
        return frozenset(awaited).intersection(leaving)

    def conclude(self, record: RunRecord, asked: Iterable[str], now: float) -> Found | str:
        """Where the run goes on, or else why it cannot yet."""
        membership, patient = self._membership, now < self._began_at + INVENTORY_WAIT_S
        self.hopeless = False
        if patient and len(self._inventories) < len(record.plan.crew):
            return ""
        heard = {
            name: inventory
            for name, (incarnation, inventory) in self._inventories.items()
            if name in membership.up and membership.up[name].member.incarnation == incarnation
        }
        expected = [name for name in asked if name in membership.up and name not in heard]
        unknown = (
            membership.warming_up(now) and not record.plan.member.keys() <= membership.nodes.keys()
        )
        if unknown or (expected and patient):
            return ""
        state = (membership.changes, fresh := freshness.of(record, self._term))
        if self._searched is None or self._searched_for != state:
            self._searched, self._searched_for = self._judge(record, heard, fresh), state
            if record.spec.partitions > _ONE_TURN_PARTITIONS:
                return ""
        outcome = self._searched
        if isinstance(outcome, Wait):
            return str(outcome)
        if isinstance(outcome, Missing):
            self.hopeless = not expected
            return describe(record, outcome)
        if (outcome.lost or outcome.falls_back) and expected:
            return ""
        return outcome

    def copy_first(self, record: RunRecord, amend: Callable[..., RunRecord]) -> RunRecord | None:
        """None once the results that the search would publish are on two machines.

        Until then, the record to wait with. A lone machine whose mates are given up does without.
        """
        assert self._held and isinstance(self._searched, Found | Missing)
        held, results, copies = self._held, self._searched.results, self.second_copies
        lacking = copies.lacking(held, results)
        if copies.has_failed:
            return record
        if lacking and machines(each.member for each in self._membership.up.values()) > 1:
            heirs = [n for n in copies.order(record, held, lacking) if n not in record.plan.heirs]
            return amend(record, heirs=(*record.plan.heirs, *heirs)) if heirs else amend(record)
        return None

    def with_holders(self, record: RunRecord) -> RunRecord:
        """Lists all nodes that have those results, so that the keepers and readers find them."""
        assert self._held and isinstance(self._searched, Found | Missing)
        held, made = self._held, self.second_copies.holder
        keys = map(held.result_key, self._searched.results)
        names = (name for key in keys for name in (*held.holding[key], made(key)) if name)
        return structs.replace(record, archives=tuple(dict.fromkeys((*record.archives, *names))))

    def at_risk(self, record: RunRecord, node: str) -> str:
        wait = self._searched
        if isinstance(wait, Wait) and node in wait.nodes:
            return wait.steps
        holds = any(node in layout.all_holders for layout in record.plan.layouts)
        return _open_steps(record) if holds else ""

    def fail(self, record: RunRecord, error: str) -> RunRecord:
        """Ends a hopeless run, unless its stored results are all that it had yet to publish."""
        assert isinstance(self._searched, Missing)
        record = orphaned_results.publish(self.with_holders(record), self._searched.results)
        if has_failed_at_end(record):
            return structs.replace(record, phase=Phase.FAILED)
        if record.published == record.spec.steps - 1:
            return structs.replace(record, phase=Phase.FINISHED, error="")
        return structs.replace(record, phase=Phase.FAILED, error=error)

    def _sort(self, record: RunRecord, heard: Mapping[str, Inventory]) -> Inventories:
        membership = self._membership
        members = {name: membership.up[name].member for name in heard}
        blank = {name for name in heard if record.id not in membership.up[name].hello.marks}
        gone = membership.given_up | membership.draining.intersection(record.plan.vacated)
        return Inventories(record, heard, members, gone, blank)

    def _judge(
        self, record: RunRecord, heard: Mapping[str, Inventory], fresh: Freshness
    ) -> Found | Missing | Wait:
        membership, stale = self._membership, fresh is Freshness.STALE
        held = self._held = self._sort(record, heard)
        awaited = freshness.may_know_more(record, held, fresh, membership.draining)
        if awaited := awaited or (self._may_have_served(record, held) if stale else []):
            why = f"{few(awaited)} may know a later state of the run"
            why = f"the ledger was lost, and {why}" if stale else why
            return Wait(tuple(awaited), why, f"every step from {record.published + 1} on")
        outcome = _search(record, held, fresh)
        if isinstance(outcome, Missing) and outcome.silent:
            why = describe(record, outcome)
            if unsure := [name for name in outcome.silent if name in held.unsure]:
                why += f" (the disk of {few(unsure)} gives errors; stop a node to give it up)"
            return Wait(outcome.silent, why, _open_steps(record, outcome.step))
        if isinstance(outcome, Missing):
            return outcome
        if awaited := freshness.lacking_for_quorum(record, held, membership.draining):
            rule = "one rack or one machine may not go on without the others"
            why = f"waiting for {few(awaited)}, since {rule}"
            return Wait(tuple(awaited), why, _open_steps(record))
        if awaited := self._needed_for_second_copies(record, held, outcome):
            why = f"waiting for {_where(record, awaited)} or another, as a result needs two copies"
            return Wait(tuple(awaited), why, _open_steps(record), for_second_copies=True)
        if awaited := _may_have_shown(record, held, outcome):
            why = f"{few(awaited)} may know of later results, if the ledger is a backup"
            return Wait(tuple(awaited), why, f"every step from {record.published + 1} on")
        if stale and (step := self._untraced(record, held, outcome)) is not None:
            if awaited := held.silent(record.archives):
                why = f"the ledger was lost, and {few(awaited)} may know a later state of the run"
                return Wait(tuple(awaited), why, f"every step from {step} on")
            outcome = dataclasses.replace(outcome, untraced=step)
        return dataclasses.replace(outcome, epoch=self._term.epoch, answered=frozenset(heard))

    def _needed_for_second_copies(
        self, record: RunRecord, held: Inventories, found: Found
    ) -> list[str]:
        """The last machine publishes by itself only once the others have been given up."""
        publishes = found.falls_back or min(found.saved, record.last_step) > record.published
        publishes = (record.phase.active and publishes) or bool(singles(held, found.results))
        if not publishes or machines(self._membership.stores().values()) > 1:
            return []
        return sorted(held.silent(record.plan.holders.union(record.keepers)))

    def _untraced(self, record: RunRecord, held: Inventories, found: Found) -> int | None:
        """The first result that a lost ledger may have published, and of which nothing is left."""
        step = _first_unfound(record, found)
        if step >= record.spec.steps or step in record.pledged:
            return None
        # A mere holder of partition 0 may have missed a later attempt, which kept the keepers.
        if any(map(held.has_kept_results, record.archives)) and any(
            map(held.remembers, record.keepers)
        ):
            return None
        if freshness.may_have_gone_on(record, held):
            return step
        if record.at_rest or any(map(held.has_kept_results, homes.beside_snapshot(record, step))):
            return None
        return step if orphaned_results.may_have_been_made(record, held, step) else None

    def _may_have_served(self, record: RunRecord, held: Inventories) -> list[str]:
        """Silent keepers, if the analysis got beyond the record and no other can say how far."""
        for name in held.answers.keys() & record.keepers:
            archived = self._membership.up[name].report.disk.archived.get(record.id, -1)
            if archived >= 0 or held.answers[name].copies or held.answers[name].results:
                return []
        if not any(key.kind is Kind.CARRY and key.step > record.published for key in held.holding):
            return []
        return sorted(held.silent(record.keepers))


def _first_unfound(record: RunRecord, found: Found) -> int:
    return record.published + max(len(found.results), len(found.pledged)) + 1


def _may_have_shown(record: RunRecord, held: Inventories, found: Found) -> list[str]:
    """Silent nodes, if they may have served a result that no answer has and no witness denies."""
    keys = (key for key in map(held.result_key, found.pledged) if key not in held.holding)
    names = (name for key in keys for name in held.may_have(homes.first_holders(record, key), key))
    if awaited := [*dict.fromkeys(names)]:
        return awaited  # Only its seal was found.
    step = _first_unfound(record, found)
    if step > record.unheard.last or step in record.pledged or record.degraded:
        return []
    beside = homes.beside_snapshot(record, step)
    is_denied = not held.silent(beside) and any(map(held.is_intact, beside))
    if is_denied or not orphaned_results.may_have_been_made(record, held, step):
        return []
    return held.silent(name for name in record.unheard.nodes if name in record.archives)


def _search(record: RunRecord, held: Inventories, fresh: Freshness) -> Found | Missing:
    stale = fresh is Freshness.STALE
    outcome = search.search(record, held, stale)
    gap = outcome.lost if isinstance(outcome, Found) else outcome
    if not gap and (key := held.lost_result()):  # The way back can make it again.
        silent = tuple(held.may_have(homes.first_holders(record, key), key))
        if silent:
            return Missing(key.kind, key.step, 0, silent, silent)
        earlier = search.search_again(record, held, stale)
        return earlier if isinstance(earlier, Found) and not earlier.lost else outcome
    if gap and degraded.may_undo(record, gap.silent):
        earlier = search.search_again(record, held, stale)
        if earlier.silent if isinstance(earlier, Missing) else not earlier.lost:
            return earlier
    if not gap or gap.silent:
        return outcome
    key = Key(record.id, max(gap.step, record.published + 1), Kind.RESULT, 0, record.attempt)
    if keepers := tuple(held.may_have(record.keepers, key)):
        # The result may be stored there, and would stand in for what is lost.
        return Missing(Kind.RESULT, key.step, 0, keepers, keepers)
    is_over = isinstance(outcome, Missing) and not outcome.results
    return (search.search_remnants(record, held) if is_over else None) or outcome


def _open_steps(record: RunRecord, first: int | None = None) -> str:
    """The steps that are or may be saved, and that the run still needs."""
    first = max(min(record.published + 1, record.saved) if first is None else first, 0)
    credited = record.reach if record.settled else record.published + LAG_STEPS_MAX
    last = max(min(credited, record.spec.steps - 1), first)
    return f"step {first}" if first == last else f"steps {first} to {last}"


def _where(record: RunRecord, names: Iterable[str]) -> str:
    member = record.plan.member
    return few([f"{n} (machine {member[n].machine})" if n in member else n for n in names])


def describe(record: RunRecord, gap: Missing) -> str:
    where = _where(record, gap.silent or gap.holders)
    what = "snapshot" if gap.kind is Kind.PIECE else "carried analysis state"
    piece = f"partition {gap.partition} of step {gap.step}'s {what}"
    if gap.kind is Kind.RESULT:
        piece = f"the result of step {gap.step}"
    if gap.silent:
        return f"waiting for {where}, which may hold {piece}"
    return f"{_LOST}{piece} is lost: it was on {where}"


def is_loss(words: str) -> bool:
    """A record stores only the words of `describe`."""
    return words.startswith(_LOST)


def failed_of_a_loss(record: RunRecord) -> bool:
    return record.phase is Phase.FAILED and is_loss(record.error)
