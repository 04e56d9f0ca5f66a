"""Decides from the nodes' inventories where a run goes on: one path for every kind of loss."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace

from msgspec import structs

from lockstep.controller.core import alone, unheard
from lockstep.protocol.control import Inventory
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import (
    LAG_STEPS_MAX,
    Key,
    Kind,
    Member,
    Restore,
    RunRecord,
    SavedStep,
    pack_indices,
)
from lockstep.protocol.result import Kept


@dataclass(frozen=True)
class Missing:
    """No node that answered has a piece. It is lost only if none of its holders is silent."""

    kind: Kind
    step: int
    partition: int
    holders: tuple[str, ...]
    silent: tuple[str, ...]
    results: tuple[Kept, ...] = ()  # Readers may have seen them, so a run that fails keeps them.


@dataclass(frozen=True)
class Found:
    """Every step that is or may be saved, and where its copies are."""

    saved: int  # The last that certainly is. Later ones are adopted, and wait for second copies.
    live: tuple[SavedStep, ...]
    restores: tuple[Restore, ...]
    doubt: Missing | None  # The step after them is unsaved only if no disk was rolled back.
    lost: Missing | None  # The run must end before this step, so later ones are not restored.
    latest: bool = False  # No attempt can have come after the one that the record names.
    falls_back: bool = False  # What a lone machine published is lost, and is computed again.
    results: tuple[Kept, ...] = ()  # A lost ledger may have published them, so this one does.
    pledged: tuple[Kept, ...] = ()  # The same, but they can only be computed again.

    def applied(self, record: RunRecord) -> RunRecord:
        """The record of a new attempt, which has yet to make its second copies."""
        record = unheard.pledge(unheard.publish(record, self.results), self.pledged)
        record = structs.replace(
            alone.undo(record) if self.falls_back else record,
            attempt=record.generation,
            saved=self.saved,
            live=self.live,
            saving=False,
        )
        reach = record.reach if self.latest else -1
        return structs.replace(record, supersedes=max(record.supersedes, reach))


def search(
    record: RunRecord, inventories: Mapping[str, Inventory], members: Mapping[str, Member]
) -> Found | Missing:
    """`members` are the processes that sent the inventories."""
    return _Search(record, inventories, members).run()


def search_beyond(
    record: RunRecord, inventories: Mapping[str, Inventory], members: Mapping[str, Member]
) -> Found | Missing:
    """The same for a record from a node, which may have missed the last results' publication."""
    outcome = _Search(record, inventories, members).results()
    if isinstance(outcome, Missing):
        return outcome
    results, pledged = outcome
    found = _Search(unheard.publish(record, results), inventories, members).run(bool(results))
    if isinstance(found, Found):
        return replace(found, results=results, pledged=pledged)
    if not found.silent and pledged and all(each.generation == record.attempt for each in pledged):
        last = _Search(unheard.publish(record, pledged), inventories, members).run()
        if isinstance(last, Missing) and not last.silent:
            return replace(last, results=pledged)
    return replace(found, results=results)


def with_restarts(old: RunRecord, new: RunRecord) -> RunRecord:
    """Notes which processes a new plan has replaced, for as long as that can matter."""
    if new.plan is old.plan and not new.restarts:
        return new
    first = new.generation + (not new.phase.active)
    named = old.plan.member
    restarts = new.restarts | {
        each.name: first for each in new.plan.members if named.get(each.name, each) != each
    }
    oldest = new.live[-1].generation if new.reach > new.saved or new.fallback else new.attempt
    return structs.replace(new, restarts={n: at for n, at in restarts.items() if at > oldest})


class _Search:
    def __init__(
        self, record: RunRecord, inventories: Mapping[str, Inventory], members: Mapping[str, Member]
    ) -> None:
        self._record = record
        self._inventories = inventories
        self._members = {**record.plan.member, **members}
        # Until its steps are past, all who had copies at the last recovery may still have them.
        self._former = sorted({n for r in record.plan.restores for n in (*r.nodes, *r.silent)})
        self._former_silent = [name for name in self._former if name not in inventories]
        self._partitions = range(record.spec.partitions)
        self._holding: defaultdict[Key, list[str]] = defaultdict(list)
        self._digests: dict[Key, bytes] = {}
        self._whole: dict[str, bool] = {}
        self._suspected: dict[int, tuple[str, ...]] = {}
        for node, inventory in sorted(inventories.items()):
            for copy in inventory.copies:
                self._holding[copy.key].append(node)
                self._digests[copy.key] = copy.digest
            for kept in inventory.results:
                self._holding[self._result_key(kept)].append(node)

    def run(self, has_news: bool = False) -> Found | Missing:
        """With news, the record has results to publish even if the very next step is lost."""
        record = self._record
        adopted, saved, unsure = self._adopt()
        live = [each for each in record.live if each.step <= record.saved] + adopted
        live = [each for each in live if each.step > record.published or each.step == saved]
        needed = self._needed(live)
        gaps = [gap for keys in needed for gap in self._gaps(keys)]
        lost = min((gap for gap in gaps if not gap.silent), key=self._cost, default=None)
        if lost is not None:
            if lost.step <= record.published + (not has_news):
                return lost
            needed = [keys for keys in needed if keys[0].step < lost.step]
            gaps, unsure = [gap for gap in gaps if gap.step < lost.step], []
        doubts = self._gaps([key for key in unsure if self._was_single(key, self._seems_whole)])
        if gaps or (unsure and not doubts):
            return (gaps or self._gaps(unsure))[0]
        restores = tuple(map(self._restore, needed))
        return Found(saved, tuple(live), restores, doubts[0] if doubts else None, lost)

    def results(self) -> tuple[tuple[Kept, ...], tuple[Kept, ...]] | Missing:
        """What readers may have seen: as far as the run can go on from it, and as far as it goes.

        A result is published only once it, its snapshot and its carried state have two copies.
        """
        record = self._record
        if record.degraded or all(self._has_lasted(n, record.attempt) for n in record.keepers):
            return (), ()  # Keepers serve only what their own records publish.
        chain: list[Kept] = []
        stored = (kept for each in self._inventories.values() for kept in each.results)
        for kept in unheard.chain(record, stored):
            keys = (self._result_key(kept), *self._basis(kept))
            if kept.generation == record.attempt and any(map(self._was_single, keys)):
                break
            chain.append(kept)
        pledged: tuple[Kept, ...] = ()
        while chain:
            if any(kept.generation != record.attempt for kept in chain):
                pledged = pledged or tuple(chain)  # Nobody knows that attempt's plan.
            elif not (gaps := self._gaps(keys := self._basis(chain[-1]))):
                pieces = (self._digests[key] for key in keys if key.kind is Kind.PIECE)
                if add_digests(*pieces) == chain[-1].receipt.snapshot:
                    break
            elif not any(self._was_single(key, self._seems_whole) for key in keys):
                if all(gap.silent for gap in gaps):
                    return gaps[0]
                pledged = pledged or tuple(chain)
            chain.pop()
        return tuple(chain), pledged

    def _result_key(self, kept: Kept) -> Key:
        return Key(self._record.id, kept.receipt.step, Kind.RESULT, 0, kept.generation)

    def _basis(self, kept: Kept) -> tuple[Key, ...]:
        """The snapshot that a result was made from, and the carried state after it."""
        step, made = kept.receipt.step, kept.generation
        simulated = next((each.generation for each in self._record.live if each.step == step), made)
        return *self._keys(Kind.PIECE, step, simulated), *self._keys(Kind.CARRY, step, made)

    def _cost(self, gap: Missing) -> tuple[int, Kind]:
        """The first result that a gap prevents. A snapshot is named before carried state."""
        return max(gap.step, self._record.published + 1), gap.kind

    def _adopt(self) -> tuple[list[SavedStep], int, list[Key]]:
        """Looks beyond the last step that the ledger calls saved.

        Returns the steps that may be saved, the last that is, and the missing pieces that leave
        open whether one more may be.
        """
        adopted, saved = list[SavedStep](), self._record.saved
        for step, generation in self._candidates():
            keys = self._keys(Kind.PIECE, step, generation)
            missing = [key for key in keys if key not in self._holding]
            seen = step in self._record.pledged  # Saved or not, its result must come out again.
            if (missing or not seen) and any(self._was_single(key) for key in keys):
                break
            if missing:
                return adopted, saved, missing if all(map(self._silent, missing)) else []
            digest = add_digests(*(self._digests[key] for key in keys))
            adopted.append(SavedStep(step, generation, digest))
            if all(self._machines(self._holding[key]) > 1 for key in keys):
                saved = step
        return adopted, saved, []

    def _candidates(self) -> Iterator[tuple[int, int]]:
        record = self._record
        yield from (
            (each.step, each.generation) for each in record.live if each.step > record.saved
        )
        if record.attempt and not record.degraded:
            credit = record.published + LAG_STEPS_MAX if record.saving else -1
            last = min(max(credit, self._last_copied()), record.spec.steps - 1)
            yield from ((step, record.attempt) for step in range(record.reach + 1, last + 1))

    def _last_copied(self) -> int:
        """A rebuilt record can lack the last credits. A second copy shows that they were given."""
        record, last = self._record, -1
        for key, holding in self._holding.items():
            if key.kind is Kind.PIECE and key.generation == record.attempt and key.step > last:
                placed = key.step <= record.published + LAG_STEPS_MAX + 1
                owner = record.plan.layout(key.step).owner(key.partition)
                if len(holding) > 1 or (placed and holding != [owner]):
                    last = key.step
        return last

    def _needed(self, live: list[SavedStep]) -> list[list[Key]]:
        record, needed = self._record, []
        if (generation := record.era(record.published)) is not None:
            needed.append(self._keys(Kind.CARRY, record.published, generation))
        pieces = [self._keys(Kind.PIECE, each.step, each.generation) for each in live]
        if len(live) > 1 and live[0].step == record.published:
            # It is only there to fall back on, so it goes last, and the run can do without it.
            fallback = pieces.pop(0)
            pieces += [] if self._gaps(fallback) else [fallback]
        return needed + pieces

    def _keys(self, kind: Kind, step: int, generation: int) -> list[Key]:
        return [Key(self._record.id, step, kind, each, generation) for each in self._partitions]

    def _holders(self, key: Key) -> tuple[str, ...]:
        plan = self._record.plan
        if key.kind is Kind.RESULT:
            return self._record.archives
        if not plan.layouts:
            return self._record.keepers  # A checkpoint was uploaded to them.
        names = plan.layout(key.step).holders(key.partition)
        if restore := plan.restore(key.kind, key.step):
            names.append(restore.source(key.partition))
        return tuple(dict.fromkeys(names))

    def _silent(self, key: Key) -> tuple[str, ...]:
        names, plan = self._holders(key), self._record.plan
        if plan.layouts and key.kind is not Kind.RESULT:
            names += (plan.layout(key.step + 1).owner(key.partition),)  # A move makes a third copy.
        silent = (name for name in names if name not in self._inventories)
        former = self._former_silent if self._is_restored(key) else ()
        return tuple(dict.fromkeys((*silent, *former)))

    def _is_restored(self, key: Key) -> bool:
        return key.generation != self._record.attempt

    def _machines(self, names: Iterable[str]) -> int:
        return len({self._members[n].machine if n in self._members else n for n in names})

    def _gaps(self, keys: Iterable[Key]) -> list[Missing]:
        return [
            Missing(key.kind, key.step, key.partition, self._holders(key), self._silent(key))
            for key in keys
            if key not in self._holding
        ]

    def _was_single(self, key: Key, believed: Callable[[str], bool] = lambda name: False) -> bool:
        """Whether a piece was never on two machines. Only a fenced witness proves a lack."""
        holding = self._holding.get(key, ())
        if self._machines(holding) > 1:
            return False
        unsure = (name for name in self._doubtful(key) if not believed(name))
        return self._machines((*holding, *unsure)) < 2

    def _doubtful(self, key: Key) -> list[str]:
        """The nodes that show no copy, but may have had one."""
        names, holding = self._holders(key), self._holding.get(key, ())
        if self._is_restored(key):
            names += self._suspects(key.generation)
        return [n for n in names if n not in holding and not self._is_witness(n, key.generation)]

    def _suspects(self, generation: int) -> tuple[str, ...]:
        if generation not in self._suspected:
            names = (name for name in self._former if not self._is_witness(name, generation))
            self._suspected[generation] = tuple(names)
        return self._suspected[generation]

    def _is_witness(self, name: str, generation: int) -> bool:
        """Whether a node certainly has all that it confirmed: it has not restarted since."""
        return self._has_lasted(name, generation) and not self._inventories[name].damaged

    def _has_lasted(self, name: str, generation: int) -> bool:
        record = self._record
        return (
            name in self._inventories
            and self._members[name] == record.plan.member.get(name)
            and record.restarts.get(name, 0) <= generation
        )

    def _seems_whole(self, name: str) -> bool:
        """Nothing tells a restart from a disk that was put back to a moment of the same step."""
        if name not in self._whole:
            inventory = self._inventories.get(name)
            intact = inventory is not None and not (inventory.damaged or inventory.unreadable)
            self._whole[name] = intact and self._has_last_saved(name)
        return self._whole[name]

    def _has_last_saved(self, name: str) -> bool:
        record = self._record
        layout = record.plan.layout(record.saved)
        if record.saved >= 0 and name in self._former and name not in layout.all_holders:
            return any(copy.key.step == record.saved for copy in self._inventories[name].copies)
        return record.saved < 0 or all(
            name in self._holding.get(record.key(Kind.PIECE, record.saved, partition), ())
            for owner, partitions in layout.partitions_of.items()
            if name in (owner, layout.partner_of[owner])
            for partition in partitions
        )

    def _restore(self, keys: list[Key]) -> Restore:
        nodes: dict[str, int] = {}
        # Alternating between a piece's holders spreads the reading.
        sources = [self._holding[key][key.partition % len(self._holding[key])] for key in keys]
        indices = pack_indices(nodes.setdefault(source, len(nodes)) for source in sources)
        others = {name for key in keys for name in (*self._holding[key], *self._silent(key))}
        if keys[0].kind is Kind.PIECE and keys[0].step > self._record.saved:
            # A holder that may have lost its copy is why the step may be saved, now and later.
            others.update(*map(self._doubtful, keys))
        silent = tuple(sorted(others - nodes.keys()))
        return Restore(keys[0].kind, keys[0].step, tuple(nodes), indices, silent)
