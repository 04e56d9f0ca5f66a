"""Moves results and kept pieces to their homes: a home fetches, and other holders then let go.

A copy is deleted only on the word of both its homes, which have just read theirs. No record
decides it, so no lost or restored ledger can take away the last copies.
"""

import functools
import itertools
import logging
import threading
import time

from lockstep.net.vault_client import VaultClient
from lockstep.protocol import homes
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.vault import fetcher
from lockstep.vault.lanes import spawn
from lockstep.vault.links import Dialer, Links
from lockstep.vault.run import Run
from lockstep.vault.searches import Searches

_REST_S = 0.25  # Short steps then share a pass, and its links.
_KEYS_AT_ONCE = 256

log = logging.getLogger(__name__)


class Spreader:
    def __init__(self, dialer: Dialer, node: str) -> None:
        self._dialer = dialer
        self._node = node
        self._lock = threading.Lock()
        self._busy: set[Run] = set()
        self.searches = Searches()
        self.missing: dict[str, int] = {}  # By run: the first result that the last pass left out.

    def is_busy(self, run: Run) -> bool:
        return run in self._busy

    def tend(self, run: Run) -> None:
        with self._lock:
            if run not in self._busy and run.kept and run.is_share_due(run.kept):
                self._busy.add(run)
                spawn(self._work, run)

    def _work(self, run: Run) -> None:
        for timeout_s in fetcher.rounds():
            kept = run.kept
            assert kept is not None
            try:
                with Links(self._dialer, timeout_s) as links:
                    self._pass(run, kept, links)
            except OSError as error:
                log.warning("could not spread the copies of run %s: %s", run.id, error)
            time.sleep(_REST_S)
            if not run.is_share_due(kept) or run.has_left(kept):
                break
            if (step := run.shares[Kind.RESULT].filled(kept)) < kept.published:
                self.missing[run.id] = step + 1
        with self._lock:
            self._busy.remove(run)
            self.missing.pop(run.id, None)
            self.searches.forget(run.id)
        run.tidy()  # More may have come due meanwhile.

    def _pass(self, run: Run, kept: RunRecord, links: Links) -> None:
        stored = True
        for share in run.shares.values():
            for lacking, surplus, obsolete in share.review(kept):
                run.archives[share.kind].remove(obsolete)
                for keys in _by_homes(kept, lacking):
                    stored &= self._fetch(run, kept, keys, links)
                for keys in _by_homes(kept, surplus):
                    self._let_go(run, kept, keys, links)
                if run.has_left(kept):
                    return
            if not share.is_due(kept):
                run.archives[share.kind].shrink()
        self.searches.note(kept, (member.name for member in links.failed), stored)
        if kept.phase.stopped:
            run.rest(0)

    def _fetch(self, run: Run, kept: RunRecord, keys: list[Key], links: Links) -> bool:
        names = (name for name in homes.sources(kept, keys[0]) if name != self._node)
        members = (kept.plan.member[name] for name in names if name in kept.plan.member)
        return fetcher.get_copies(run, keys, members, links)

    def _let_go(self, run: Run, kept: RunRecord, keys: list[Key], links: Links) -> None:
        for name in homes.homes_of(kept, keys[0]):
            vouch = functools.partial(VaultClient.vouch, keys=keys)
            if not (keys := links.ask(kept.plan.member[name], vouch) or []):
                return
        run.let_go(keys, kept)


def _by_homes(kept: RunRecord, keys: list[Key]) -> list[list[Key]]:
    pair = functools.partial(homes.homes_of, kept)
    groups = [list(group) for _, group in itertools.groupby(sorted(keys, key=pair), pair)]
    return [
        group[at : at + _KEYS_AT_ONCE]
        for group in groups
        for at in range(0, len(group), _KEYS_AT_ONCE)
    ]
