"""Collects one generation's progress, and says when a step is saved or may be published."""

from collections import defaultdict

from msgspec import structs

from lockstep.controller.core.wishes import as_asked
from lockstep.protocol.control import Duplicated, Progress, Work
from lockstep.protocol.graph import Side, add_digests
from lockstep.protocol.record import RunRecord, SavedStep
from lockstep.protocol.result import UNKNOWN_HASH, Receipt

TO_REPLACE = "Resume the run to publish the new results in place of"
"""Only a resume that follows these words gives up a result that readers may have seen."""


class Mismatch(Exception):
    """A result does not follow from the saved snapshot and the result before it."""


def with_saved(record: RunRecord, saved: int) -> RunRecord:
    """Lets go of the snapshot that was only there to fall back on."""
    live = tuple(each for each in record.live if each.step >= min(record.published + 1, saved))
    return structs.replace(record, saved=saved, live=live)


def has_failed_at_end(record: RunRecord) -> bool:
    """Whether its last result reported a failure. With all its steps, it is still not finished."""
    is_whole = record.stop_after == record.published == record.spec.steps - 1
    return is_whole and bool(record.error) and not record.rivals


def have_holders_reported(record: RunRecord) -> bool:
    """Whether every first holder of the last steps also computed in them. In a move, some don't."""
    plan = record.plan
    pairs = ((plan.layout(step), plan.placement(step)) for step in (record.saved, record.published))
    return all(held.partner_of.keys() <= placed.partner_of.keys() for held, placed in pairs)


class Steps:
    def __init__(self) -> None:
        self.works: defaultdict[tuple[Side, int], dict[str, Work]] = defaultdict(dict)
        self.computed_at: dict[int, float] = {}
        self.await_homes = False
        self.began_after: int | None = None  # The last result, when this leader first saw it run.
        self._receipts: dict[int, Receipt] = {}
        self._rebuilt: defaultdict[int, set[str]] = defaultdict(set)  # Who has its restored pieces.

    def add(self, record: RunRecord, node: str, progress: Progress, now: float) -> None:
        self.await_homes |= progress.awaits_homes
        for work in progress.stored:
            if work.step > record.saved and node not in self.works[Side.SIMULATION, work.step]:
                self.works[Side.SIMULATION, work.step][node] = work
                at = now - work.age_s
                self.computed_at[work.step] = max(at, self.computed_at.get(work.step, at))
        for work in progress.analysed:
            if work.step > record.published:
                self.works[Side.ANALYSIS, work.step][node] = work
        for receipt in progress.receipts:
            if receipt.step > record.published:
                self._receipts[receipt.step] = receipt

    def add_rebuilt(self, record: RunRecord, node: str, message: Duplicated) -> None:
        for step in range(record.saved, message.through + 1):
            self._rebuilt[step].add(node)

    def confirm(self, record: RunRecord, is_short: bool = False) -> RunRecord:
        """Saves each adopted step that has its second copies.

        After the last, new steps may be saved, unless the run `is_short` of other copies.
        """
        if record.degraded and record.reach > record.saved:
            return record  # One machine cannot tell whether an adopted step ever was on two.
        while not record.saving and self._is_rebuilt(record, min(record.saved + 1, record.reach)):
            saved = min(record.saved + 1, record.reach)
            if is_short and saved == record.saved:
                break
            saving = saved == record.reach and not is_short
            record = with_saved(structs.replace(record, saving=saving), saved)
            if record.saving and not record.degraded:
                record = structs.replace(record, fallback=None)
        return record

    def save_next(self, record: RunRecord) -> tuple[RunRecord, list[Work]] | None:
        step = record.saved + 1
        if step > record.last_step:
            return None  # So that a paused run has published all that it saved.
        if not record.may_copy(step) or not self._complete(record, Side.SIMULATION, step):
            return None
        works = self._take(record, Side.SIMULATION, step)
        saved = SavedStep(step, record.generation, add_digests(*(work.digest for work in works)))
        return with_saved(structs.replace(record, live=(*record.live, saved)), step), works

    def publish_next(self, record: RunRecord) -> tuple[RunRecord, list[Work]] | None:
        step = record.published + 1
        receipt = self._receipts.get(step)
        if step > min(record.saved, record.last_step) or receipt is None:
            return None
        if not self._complete(record, Side.ANALYSIS, step):
            return None
        [saved] = [each for each in record.live if each.step == step]
        if (receipt.snapshot, receipt.previous) != (saved.digest, record.chain):
            raise Mismatch(f"result {step} does not match its snapshot and the result before")
        if record.pledged.get(step) == UNKNOWN_HASH:
            raise Mismatch(
                f"result {step} may have been seen, and was lost with every copy of its hash, "
                "so nothing shows whether it comes out differently now\n"
                f"{TO_REPLACE} any that were lost."
            )
        if record.pledged.get(step, receipt.hash) != receipt.hash:
            raise Mismatch(
                f"result {step} was lost with the only machine that had it or the state after it, "
                "and comes out differently when it is computed again\n"
                f"{TO_REPLACE} those that were lost. "
                "An output folder that has the old ones moves them aside."
            )
        del self._receipts[step]
        pledged = record.pledged | {step: receipt.hash}
        if record.fallback is None:
            pledged = {later: each for later, each in pledged.items() if later > step}
        eras = record.eras
        if record.era(step) != record.generation:
            eras += ((step, record.generation),)
        record = structs.replace(
            record,
            published=step,
            chain=receipt.hash,
            eras=eras,
            pledged=pledged,
            replaced=tuple(each for each in record.replaced if each != (step, receipt.hash)),
            live=tuple(each for each in record.live if each.step >= min(step + 1, record.saved)),
            thin=step if record.degraded else record.thin,
        )
        record = record.with_hash_noted(step, receipt.hash)
        return as_asked(record, receipt), self._take(record, Side.ANALYSIS, step)

    def forget_through(self, record: RunRecord) -> None:
        """Drops late repeats, and the steps that a record from a node has leapt over."""
        done = {Side.SIMULATION: record.saved, Side.ANALYSIS: record.published}
        for key in [(side, step) for side, step in self.works if step <= done[side]]:
            del self.works[key]
        for by_step in (self._receipts, self.computed_at):
            for step in [step for step in by_step if step <= record.published]:
                del by_step[step]

    def validate(self, record: RunRecord) -> None:
        """Nothing is kept of a step that has been committed, so memory does not grow with a run."""
        done = {Side.SIMULATION: record.saved, Side.ANALYSIS: record.published}
        assert all(step > done[side] for side, step in self.works)
        assert all(step > record.published for step in (*self._receipts, *self.computed_at))

    def _is_rebuilt(self, record: RunRecord, step: int) -> bool:
        holders, rebuilt = record.plan.layout(step).all_holders, self._rebuilt[step]
        return len(rebuilt) >= len(holders) and rebuilt >= holders

    def _complete(self, record: RunRecord, side: Side, step: int) -> bool:
        works, owners = self.works.get((side, step)), record.plan.placement(step).partitions_of
        return works is not None and len(works) >= len(owners) and works.keys() >= owners.keys()

    def _take(self, record: RunRecord, side: Side, step: int) -> list[Work]:
        """Only the owners' reports count."""
        owners = record.plan.placement(step).partitions_of
        return [work for node, work in self.works.pop((side, step)).items() if node in owners]
