"""A simulated vault's part in moving copies to their homes, decided by the real `vault.share`.

Each request to another vault takes time, so faults and new records come between its steps.
"""

import functools

from lockstep.protocol import homes
from lockstep.protocol.record import Kind
from lockstep.protocol.vault import Done
from lockstep.vault import rules
from lockstep.vault.store.assignment import Share
from lockstep.vault.transfer.failed_lookups import Searches


class Spreader:
    def __init__(self, vault, audit, host):
        self._vault = vault
        self._audit = audit
        self._host = host
        self.searches = Searches()
        self._shares = {}
        self._busy = set()

    def tend(self, kept):
        if kept.id not in self._busy and any(share.is_due(kept) for share in self._of(kept.id)):
            self._busy.add(kept.id)
            self._vault.spawn(self._pass(kept))

    def doubt(self, run):
        for share in self._of(run):
            share.doubt()

    def filled(self, kept):
        return kept.plan.homes.serial, min(share.filled(kept) for share in self._of(kept.id))

    def is_catching_up(self, kept):
        return any(share.is_catching_up(kept) for share in self._of(kept.id))

    def vouches(self, key):
        vault = self._vault
        records = vault.disk.records.get(key.run), vault.latest.get(key.run)
        return all(rules.is_home(each, vault.name, key) for each in records) and vault.read(key)

    def _of(self, run):
        if run not in self._shares:
            self._shares[run] = [
                Share(self._vault.name, kind, functools.partial(self._listed, run, kind))
                for kind in (Kind.RESULT, Kind.KEPT)
            ]
        return self._shares[run]

    def _listed(self, run, kind, first, last):
        keys = self._vault.disk.results
        return [k for k in keys if (k.run, k.kind) == (run, kind) and first <= k.step <= last]

    def _pass(self, kept):
        failed, stored = set(), True
        for share in self._of(kept.id):
            for lacking, surplus, obsolete in share.review(kept):
                for key in obsolete:
                    self._remove(key)
                for key in lacking:
                    failed.update(self._vault.unreachable(kept, homes.sources(kept, key)))
                    stored &= yield from self._fetch(kept, key)
                for pair in dict.fromkeys(homes.homes_of(kept, key) for key in surplus):
                    keys = [key for key in surplus if homes.homes_of(kept, key) == pair]
                    yield from self._let_go(kept, pair, keys)
        self._busy.remove(kept.id)
        if any(share.is_due(kept) for share in self._of(kept.id)):
            self.searches.note(kept, failed, stored)
        else:
            self.searches.forget(kept.id)

    def _fetch(self, kept, key):
        vault = self._vault
        for source in vault.reach(kept, homes.sources(kept, key)):
            if rules.may_serve(source.disk.records.get(key.run), key) and (
                file := source.read(key)
            ):
                if latest := vault.latest.get(key.run):
                    return (yield from vault.take(file, latest.generation)) == Done()
                return False
        return True

    def _let_go(self, kept, pair, keys):
        """Like the real vault, it asks each home once for all that they share."""
        vault = self._vault
        for name in pair:
            asked = list(vault.reach(kept, [name]))
            if not (keys := [k for k in keys if any(home.spreader.vouches(k) for home in asked)]):
                return
            yield 0.3 * vault.clock.random.random() ** 4
        if (latest := vault.latest.get(kept.id)) and rules.same_homes(latest, kept):
            for key in keys:
                self._remove(key)

    def _remove(self, key):
        if self._vault.disk.results.pop(key, None):
            self._audit.deleted(self._host, key)
