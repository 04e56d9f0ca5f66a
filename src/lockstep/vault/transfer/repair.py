"""Compares what a run's record wants on this disk with what is here, and fetches the difference.

It needs no leader and remembers nothing that a restart could lose, so it does not matter how a
copy went missing, or in which phase. A copy whose homes are other nodes is deleted
only on the word of both its homes, which have just read theirs. No record decides that, so no
lost or restored ledger can take away the last copies.
"""

import contextlib
import functools
import logging
import math
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from lockstep.net.vault_client import VaultClient
from lockstep.protocol import homes, replicas
from lockstep.protocol.bulk import Verdict
from lockstep.protocol.record import Key, Kind, Member, Phase, RunRecord
from lockstep.vault.store.run import StoredRun
from lockstep.vault.store.write_batch import Announce
from lockstep.vault.transfer.failed_lookups import Searches, plan_serial
from lockstep.vault.transfer.fetcher import Fetcher, get_copies, rounds
from lockstep.vault.transfer.links import Dialer, Links
from lockstep.vault.util import threads

_REST_S = 0.25  # Short steps then share a pass, and its links.
_KEYS_AT_ONCE = 256

log = logging.getLogger(__name__)


@dataclass
class _Work:
    serial: int  # Of the holders and sources that it began with.
    rounds: Iterator[tuple[float, float]] = field(default_factory=rounds)
    due_at: float = 0.0  # Infinite during a pass.


class Repair(ABC):
    """The loop, for one role of this node. Each pass has a thread, so none holds up another."""

    def __init__(self, dialer: Dialer, node: str, searches: Searches) -> None:
        self.searches = searches
        self.missing: dict[str, int] = {}  # By run: the first result that the last pass left out.
        self.without_room: set[StoredRun] = set()  # The last pass could not store all that came.
        self._refused: set[StoredRun] = set()  # The same for the pass that is under way.
        self._announce: Announce | None = None
        self._dialer = dialer
        self._node = node
        self._lock = threads.lock()
        self._works: dict[StoredRun, _Work] = {}

    def tend(self, run: StoredRun) -> None:
        """Begins a pass, if the run needs one and the pause after the last is over."""
        with self._lock:
            work, kept = self._works.get(run), run.kept
            if kept is None or (work and work.due_at == math.inf):
                return
            serial = self.searches.serial_of(kept)
            if not self._may_be_due(run, kept):
                self._end(run)
                return
            if work is None or work.serial != serial:
                self._end(run)
                work = self._works[run] = _Work(serial)
            if threads.now() >= work.due_at:
                work.due_at = math.inf
                threads.spawn(self._work, run, kept, work)

    def tick(self) -> bool:
        """Returns whether any run still lacks something."""
        with self._lock:
            due = [run for run, work in self._works.items() if threads.now() >= work.due_at]
        for run in due:
            self.tend(run)
        return bool(self._works)

    @abstractmethod
    def _is_due(self, run: StoredRun, kept: RunRecord) -> bool: ...

    @abstractmethod
    def _pass(self, run: StoredRun, kept: RunRecord, links: Links) -> bool:
        """Tries everything once, so a lost copy holds up no other. True if no more is to do."""

    def _may_be_due(self, run: StoredRun, kept: RunRecord) -> bool:
        with contextlib.suppress(OSError):
            return self._is_due(run, kept)
        return True

    def _work(self, run: StoredRun, kept: RunRecord, work: _Work) -> None:
        (timeout_s, pause_s), done = next(work.rounds), False
        try:
            with Links(self._dialer, timeout_s) as links:
                done = self._pass(run, kept, links)
        except OSError as error:
            log.warning("could not restore the copies of run %s: %s", run.id, error)
        with self._lock:
            work.due_at = threads.now() + pause_s
            self.without_room = self.without_room - {run} | self._refused & {run}
            self._refused.discard(run)
            if done:
                self._end(run)
        if done:
            run.tidy()  # More may have come due meanwhile.

    def _end(self, run: StoredRun) -> None:
        self._works.pop(run, None)
        self.without_room = self.without_room - {run}
        self.missing.pop(run.id, None)
        self.searches.forget(run.id)

    def _fetch(
        self,
        run: StoredRun,
        record: RunRecord,
        keys: list[Key],
        sources: Callable[[RunRecord, Key], Sequence[str]],
        links: Links,
    ) -> bool:
        """False if a copy came and could not be stored."""
        refusals = set[Verdict]()
        for names, group in _grouped(keys, functools.partial(sources, record)):
            members = self._members(record, names)
            refusals |= get_copies(run, record.generation, group, members, links, self._announce)
        if Verdict.FULL in refusals:
            with self._lock:
                self._refused.add(run)
        return not refusals

    def _members(self, record: RunRecord, names: Iterable[str]) -> list[Member]:
        member = record.plan.member
        return [member[name] for name in names if name in member and name != self._node]

    def _searched(
        self,
        kept: RunRecord,
        links: Links,
        stored: bool,
        unasked: Iterable[str] = (),
        in_vain: bool = True,
    ) -> None:
        failed = {*unasked, *(member.name for member in links.failed)}
        self.searches.note(kept, failed, links.unsure, stored, in_vain)


class HolderRepair(Repair):
    """The last result, and the snapshots and carried state from which a run at rest will go on."""

    def __init__(self, dialer: Dialer, node: str, announce: Announce) -> None:
        super().__init__(dialer, node, Searches(plan_serial))
        self._announce = announce  # A recovery may have this node's inventory already.

    def _is_due(self, run: StoredRun, kept: RunRecord) -> bool:
        return bool(run.count_lacking() or run.rotten(kept) or run.lacking_result(kept))

    def _pass(self, run: StoredRun, kept: RunRecord, links: Links) -> bool:
        before, stored = run.count_lacking(), True
        result = run.lacking_result(kept)
        if result and not self._fetch(run, kept, [result], homes.sources, links):
            return False  # The state after it must not come first.
        for keys in replicas.lacking(kept, self._node, run.holds):
            stored &= self._fetch(run, kept, keys, replicas.sources, links)
        for keys in run.rotten(kept):  # Also those that the record does not know of yet.
            self._fetch(run, kept, keys, replicas.sources, links)
        left = run.count_lacking()
        self._searched(kept, links, stored and 0 < left == before)
        return not self._is_due(run, kept)


class KeeperRepair(Repair):
    """The program, and the results that have not gone to their homes yet."""

    def __init__(self, dialer: Dialer, node: str, fetcher: Fetcher) -> None:
        super().__init__(dialer, node, Searches())
        self._fetcher = fetcher

    def _is_due(self, run: StoredRun, kept: RunRecord) -> bool:
        whole = run.archive.complete >= kept.published and run.bundles.known(kept.spec.bundle)
        return run.is_keeper and kept.phase is not Phase.UPLOADING and not whole

    def _pass(self, run: StoredRun, kept: RunRecord, links: Links) -> bool:
        if not run.is_keeper:
            return True
        latest = run.latest or kept
        unasked = self._fetcher.get_bundle(run, latest, links.timeout_s)
        run.archive.advance(kept)
        step, stored = run.archive.complete + 1, True
        while step <= kept.published:
            gaps, last = run.archive.gaps(kept, step)
            stored &= self._fetch(run, latest, gaps, _keeper_sources, links)
            run.archive.advance(kept)
            step = last + 1
        if complete := run.archive.advance(kept):
            self.missing.pop(run.id, None)
        else:
            self.missing[run.id] = run.archive.complete + 1
        if complete and run.is_in_place:
            self.searches.forget(run.id)
        else:
            self._searched(kept, links, stored, () if run.is_in_place else unasked or ())
        return complete and unasked is None


class HomeRepair(Repair):
    """All that has homes: a home fetches them, and other holders then let go."""

    def __init__(self, dialer: Dialer, node: str) -> None:
        super().__init__(dialer, node, Searches())

    def _is_due(self, run: StoredRun, kept: RunRecord) -> bool:
        return any(share.is_due(kept) for share in run.shares.values())

    def _pass(self, run: StoredRun, kept: RunRecord, links: Links) -> bool:
        stored = True
        for share in run.shares.values():
            for lacking, surplus, obsolete in share.review(kept):
                with contextlib.suppress(OSError):
                    run.archives[share.kind].remove(obsolete)
                stored &= self._fetch(run, run.latest or kept, lacking, homes.sources, links)
                for pair, keys in _grouped(surplus, functools.partial(homes.homes_of, kept)):
                    _let_go(run, kept, keys, [kept.plan.member[name] for name in pair], links)
                if run.has_left(kept):
                    return run.kept is not kept  # Or else the disk has yet to take that record.
            if not share.is_due(kept):
                with contextlib.suppress(OSError):
                    run.archives[share.kind].shrink()
        in_vain = any(share.filled(kept) < kept.published for share in run.shares.values())
        self._searched(kept, links, stored, in_vain=in_vain)
        if kept.phase.stopped:
            run.rest(0)
        threads.sleep(_REST_S)
        if (step := run.shares[Kind.RESULT].filled(kept)) < kept.published:
            self.missing[run.id] = step + 1
        else:
            self.missing.pop(run.id, None)
        return not self._is_due(run, kept)


def _keeper_sources(record: RunRecord, key: Key) -> list[str]:
    """Homes have one of the latest results only if a lost ledger had got further."""
    names = (*record.keepers, *reversed(record.archives), *record.plan.homes.nodes)
    return list(dict.fromkeys(names))


def _let_go(
    run: StoredRun, kept: RunRecord, keys: list[Key], pair: list[Member], links: Links
) -> None:
    for home in [] if run.shares[keys[0].kind].are_vouched(kept, keys) else pair:
        if not (keys := links.ask(home, functools.partial(VaultClient.vouch, keys=keys)) or []):
            return
    run.let_go(keys, kept)


def _grouped(
    keys: list[Key], nodes_of: Callable[[Key], Sequence[str]]
) -> Iterator[tuple[tuple[str, ...], list[Key]]]:
    """Batches of keys that concern the same nodes."""
    groups = defaultdict[tuple[str, ...], list[Key]](list)
    for key in keys:
        groups[tuple(nodes_of(key))].append(key)
    for nodes, group in groups.items():
        for at in range(0, len(group), _KEYS_AT_ONCE):
            yield nodes, group[at : at + _KEYS_AT_ONCE]
