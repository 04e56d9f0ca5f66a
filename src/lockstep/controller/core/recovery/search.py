"""Decides from the nodes' inventories where a run goes on: one path for every kind of loss.

The invariant: **a step is left out only if the answers prove that it was never saved, or that
some piece of it has no copy left.** `inventories` says what counts as proof. So each step after
the ledger's last is adopted if it is whole, and otherwise waited for, until one is left out.
"""

import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from lockstep.controller.core.recovery import degraded, orphaned_results, remnants
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.controller.core.wishes import keeping_by_spec
from lockstep.protocol import lineage
from lockstep.protocol.record import (
    LAG_STEPS_MAX,
    Extent,
    Key,
    Kind,
    Phase,
    Plan,
    Remnant,
    Restore,
    RunRecord,
    SavedStep,
    Unheard,
)
from lockstep.protocol.result import UNKNOWN_HASH, Kept


@dataclass(frozen=True)
class Missing:
    """No node that answered has a piece. It is lost only if none of its holders is silent."""

    kind: Kind
    step: int
    partition: int
    holders: tuple[str, ...]
    silent: tuple[str, ...]
    results: tuple[Kept, ...] = ()  # A run that fails still publishes these.


@dataclass(frozen=True)
class Found:
    """Every step that is or may be saved, and where its copies are."""

    saved: int  # The last that certainly is. Later ones are adopted, and wait for second copies.
    live: tuple[SavedStep, ...]
    restores: tuple[Restore, ...]
    lost: Missing | None  # The run must end before this step, so later ones are not restored.
    epoch: int = 0  # Of the leader that found it.
    falls_back: bool = False  # What a lone machine published is lost, and is computed again.
    results: tuple[Kept, ...] = ()  # Stored results, which are published as they are.
    pledged: tuple[Kept, ...] = ()  # Readers may have seen them, but they must be computed again.
    judged: int = -1  # The last result that a lost ledger may have published, and that was found.
    untraced: int | None = None  # Readers may have seen this result, and nothing is left of it.
    remnant: Remnant | None = None  # If it `falls_back` to that.
    answered: frozenset[str] = frozenset()

    def applied(self, record: RunRecord, old: Plan) -> RunRecord:
        """The record of a new attempt, which has yet to make its second copies.

        `record` has that attempt's plan, and `old` is the one by which the copies were found.
        """
        record, had_way_back = self._with_attempt_ended(record), record.fallback is not None
        record = orphaned_results.pledge(
            orphaned_results.publish(record, self.results), self.pledged
        )
        if (fallback := record.fallback) and not had_way_back:  # It must not skip a later step.
            later = (each for each in self.live if each.step > fallback.live[-1].step)
            fallback = structs.replace(fallback, saved=self.saved, live=(*fallback.live, *later))
            record = structs.replace(record, fallback=fallback)
        if self.untraced is not None:
            record = structs.replace(record, pledged=record.pledged | {self.untraced: UNKNOWN_HASH})
        if self.remnant:
            record = remnants.as_fallback(record, self.remnant)
        record = structs.replace(
            degraded.undo(record) if self.falls_back else record,
            attempt=record.generation,
            confirmed_in=self.epoch,
            saved=self.saved,
            live=self.live,
            saving=False,
            quiescent=False,
            unheard=Unheard(),
        )
        record = keeping_by_spec(remnants.noted(record, old, self.answered))
        return structs.replace(record, supersedes=max(record.supersedes, record.reach))

    def _with_attempt_ended(self, record: RunRecord) -> RunRecord:
        """An attempt that made nothing is not listed, so that the list grows only with progress."""
        steps = [s.step for s in (*record.live, *self.live) if s.generation == record.attempt]
        published = record.published if record.era(record.published) == record.attempt else -1
        results = (published, self.judged, *(each.receipt.step for each in self.results))
        ended = Extent(record.attempt, max(steps, default=-1), max(results))
        if record.plan.past and max(ended.saved, ended.published) < 0:
            return record
        return lineage.with_attempt_ended(record, ended)


def search(record: RunRecord, held: Inventories, stale: bool) -> Found | Missing:
    """With a `stale` or an inherited record, readers may have seen results beyond it.

    It publishes as few stored results as it can, since those with one copy may yet be lost.
    """
    stored = tuple(orphaned_results.chain(record, held.results))
    seen, pledged = orphaned_results.maybe_seen(record, held, stale)
    credited = record.published + len(seen)
    made = (each.receipt.step for each in held.results if each.generation == record.attempt)
    judged = max(made, default=-1) if stale or record.may_have_shown_more else -1
    for kept in pledged[len(seen) :]:
        gaps = _gaps(held, orphaned_results.basis(record, held, kept))
        if kept.generation == record.attempt and gaps and all(gap.silent for gap in gaps):
            return gaps[0]

    def going_on_after(results: tuple[Kept, ...]) -> Found | Missing:
        outcome = _Search(orphaned_results.publish(record, results), held, credited).run()
        if isinstance(outcome, Found):
            return replace(outcome, results=results, pledged=pledged, judged=judged)
        return replace(outcome, results=results)

    if seen and not stale and isinstance(without := going_on_after(()), Missing) and without.silent:
        return without  # A wait replaces no result either.
    outcome = going_on_after(seen)
    if _is_past(outcome, stored) or (isinstance(outcome, Missing) and outcome.silent):
        return outcome  # What a silent node may hold is not lost, and may have had only one copy.
    # A stored result can stand in for its lost snapshot, and for the carried state before it.
    plain = _Search(record, held, credited)
    usable = orphaned_results.of_saved_steps(record, held, stored[: plain.last - record.published])
    longer = (going_on_after(usable[: at + 1]) for at in range(len(seen), len(usable)))
    # A run that fails anyway publishes no step that may be unsaved, unless it may have been seen.
    sure = max(plain.saved - record.published, len(pledged))
    best = max(
        [outcome, *(o for o in longer if _worth(o)[0] or len(o.results) <= sure)], key=_worth
    )
    cause = outcome.lost if isinstance(outcome, Found) else outcome
    if cause and isinstance(best, Missing) and best.kind is Kind.CARRY and not best.silent:
        # The state after an unpublished result may never have been stored, so it is not blamed.
        return replace(cause, results=best.results)
    return best


def search_again(record: RunRecord, held: Inventories, stale: bool) -> Found | Missing:
    """The same from where the run stood before it published results with one copy."""
    earlier = degraded.undo(record)
    outcome = _Search(earlier, held, earlier.published).run()
    if isinstance(outcome, Missing):
        return outcome
    seen, pledged = orphaned_results.maybe_seen(record, held, stale)
    return replace(outcome, falls_back=True, pledged=pledged or seen)


def search_remnants(record: RunRecord, held: Inventories) -> Found | None:
    """The same from what returning holders have kept, if all that came after it is lost."""
    for remnant in remnants.ways_back(record, held):
        earlier = degraded.undo(remnants.as_fallback(record, remnant))
        outcome = _Search(earlier, held, earlier.published).run()
        if isinstance(outcome, Found) and not outcome.lost:
            return replace(outcome, falls_back=True, remnant=remnant)
    return None


def with_restarts(old: RunRecord, new: RunRecord) -> RunRecord:
    """Notes which processes a new plan has replaced, for as long as that can matter."""
    if new.plan is old.plan and not new.restarts:
        return new
    first = new.generation + (not new.phase.active)
    named = old.plan.member
    # A reserve may restart in the middle of an attempt, and is then no witness of it.
    midway = old.plan.voters if old.phase is new.phase is Phase.RUNNING else ()
    replaced = (each.name for each in new.plan.members if named.get(each.name, each) != each)
    restarts = new.restarts | {name: first + (name in midway) for name in replaced}
    oldest = new.live[-1].generation if new.reach > new.saved or new.fallback else new.attempt
    return structs.replace(new, restarts={n: at for n, at in restarts.items() if at > oldest})


def _is_past(outcome: Found | Missing, stored: Sequence[Kept]) -> bool:
    """Whether the run goes on from a step that is no earlier than the last stored result."""
    if isinstance(outcome, Missing) or outcome.lost:
        return False
    return not stored or any(each.step >= stored[-1].receipt.step for each in outcome.live)


def _worth(outcome: Found | Missing) -> tuple[int, int]:
    """To go on is better than to wait, and that than to fail. The further, the better."""
    if isinstance(outcome, Found):
        reach = outcome.live[-1].step if outcome.live else -1
        return (0, outcome.lost.step - 1) if outcome.lost else (2, reach)
    last = outcome.results[-1].receipt.step if outcome.results else -1
    return (1, 0) if outcome.silent else (0, last)


def _gaps(held: Inventories, keys: Iterable[Key]) -> list[Missing]:
    return [
        Missing(key.kind, key.step, key.partition, held.holders(key), held.silent_holders(key))
        for key in keys
        if key not in held.holding
    ]


class _Search:
    def __init__(self, record: RunRecord, held: Inventories, credited: int) -> None:
        """`credited` is the last step that nodes may have heard to be published."""
        self._record = record
        self._held = held
        self._credited = credited
        self._snapshots = [held.keys(Kind.PIECE, *each) for each in self._candidates()]
        # Steps are saved in order, so one that has two copies vouches for all before it.
        doubled = (keys[0].step for keys in self._snapshots if all(map(held.is_doubled, keys)))
        self.saved = max(doubled, default=record.saved)
        self.last = record.saved + len(self._snapshots)  # No later step can be saved.

    def run(self) -> Found | Missing:
        record, held = self._record, self._held
        adopted, awaited = self._adopt()
        live = [self._sealed(each) for each in record.live if each.step <= record.saved] + adopted
        live = [each for each in live if each.step > record.published or each.step == self.saved]
        needed = self._needed(live)
        gaps = [gap for keys in needed for gap in _gaps(held, keys)] + awaited
        lost = min((gap for gap in gaps if not gap.silent), key=self._cost, default=None)
        if lost is not None:
            if lost.step <= record.published + 1:
                return lost
            needed = [keys for keys in needed if keys[0].step < lost.step]
            gaps = [gap for gap in gaps if gap.step < lost.step]
        if gaps:
            return gaps[0]
        return Found(self.saved, tuple(live), tuple(map(self._restore, needed)), lost)

    def _cost(self, gap: Missing) -> tuple[int, Kind]:
        """The first result that a gap prevents. A snapshot is named before carried state."""
        return max(gap.step, self._record.published + 1), gap.kind

    def _adopt(self) -> tuple[list[SavedStep], list[Missing]]:
        """The further steps that may be saved, and the awaited pieces of one more."""
        held, adopted = self._held, list[SavedStep]()
        for keys in self._snapshots:
            step, gaps = keys[0].step, _gaps(held, keys)
            seen = step in self._record.pledged and not gaps  # Its result must come out again.
            if step > self.saved and not seen and any(map(held.was_single, keys)):
                break
            if step > self.saved and gaps and not self._is_destroyed(step, gaps):
                return adopted, gaps if all(gap.silent for gap in gaps) else []
            adopted.append(SavedStep(step, keys[0].generation, held.digest(keys)))
        return adopted, []

    def _is_destroyed(self, step: int, gaps: list[Missing]) -> bool:
        """A piece with no copy may just be unwritten, but not if the next step looks saved."""
        held, following = self._held, self._snapshots[step - self._record.saved :][:1]
        # Only its own successor shows that a piece was there. After a move, that one's holders
        # can be silent although both of the piece's own have answered.
        lost = {gap.partition for gap in gaps if not gap.silent}
        return any(
            any(held.is_doubled(key) for key in keys if key.partition in lost)
            and all(held.is_doubled(key) or held.silent_holders(key) for key in keys)
            and not any(map(held.was_single, keys))
            for keys in following
        )

    def _sealed(self, saved: SavedStep) -> SavedStep:
        """A step that was found with a piece missing has no digest until that piece returns."""
        if saved.digest:
            return saved
        keys = self._held.keys(Kind.PIECE, saved.step, saved.generation)
        return structs.replace(saved, digest=self._held.digest(keys))

    def _candidates(self) -> Iterator[tuple[int, int]]:
        """The later steps that may have had a credit for second copies, with their generations."""
        record = self._record
        yield from (
            (each.step, each.generation) for each in record.live if each.step > record.saved
        )
        if record.attempt and not record.degraded:
            credit = self._credited + LAG_STEPS_MAX if record.saving else -1
            last = max(-1 if record.quiescent else credit, self._last_copied())
            last = min(last, record.spec.steps - 1)
            yield from ((step, record.attempt) for step in range(record.reach + 1, last + 1))

    def _last_copied(self) -> int:
        """A rebuilt record can lack the last credits. A second copy shows that they were given."""
        record, last = self._record, -1
        for key, holding in self._held.holding.items():
            if key.kind is Kind.PIECE and key.generation == record.attempt and key.step > last:
                placed = key.step <= self._credited + LAG_STEPS_MAX + 1
                owner = record.plan.layout(key.step).owner(key.partition)
                if len(holding) > 1 or (placed and holding != [owner]):
                    last = key.step
        return last

    def _needed(self, live: list[SavedStep]) -> list[list[Key]]:
        record, held, needed = self._record, self._held, []
        if (generation := record.era(record.published)) is not None:
            needed.append(held.keys(Kind.CARRY, record.published, generation))
        pieces = [held.keys(Kind.PIECE, each.step, each.generation) for each in live]
        if len(live) > 1 and live[0].step == record.published:
            # It is only there to fall back on, so it goes last, and the run can do without it.
            fallback = pieces.pop(0)
            pieces += [] if _gaps(held, fallback) else [fallback]
        return needed + pieces

    def _restore(self, keys: list[Key]) -> Restore:
        held = self._held
        nodes, sources = held.sources(keys)
        others = {name for key in keys for name in (*held.holding[key], *held.silent_holders(key))}
        if keys[0].kind is Kind.PIECE and keys[0].step > self._record.saved:
            # A holder that may have lost its copy is why the step may be saved, now and later.
            others.update(held.may_have_had(keys))
        silent = tuple(sorted(others.difference(nodes)))
        return Restore(keys[0].kind, keys[0].step, nodes, zlib.compress(sources, 1), silent, True)
