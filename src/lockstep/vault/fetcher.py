"""Gets from other vaults what this one lacks: a bundle to run, or what it must keep."""

import contextlib
import functools
import logging
import random
import threading
import time
from collections.abc import Iterable, Iterator

from lockstep.errors import LockstepError
from lockstep.net.frames import ProtocolError
from lockstep.protocol.bulk import Chunk, Damaged, Manifest, Verdict, describe
from lockstep.protocol.record import Key, Member, Phase, RunRecord
from lockstep.protocol.vault import Cause, Failed, Reply, Unpacked
from lockstep.vault import rules
from lockstep.vault.archive import ROW_BYTES_MAX
from lockstep.vault.bundles import BadBundle
from lockstep.vault.files import is_failing, is_full
from lockstep.vault.intake import Intake
from lockstep.vault.lanes import RETRY_S, spawn
from lockstep.vault.links import Dialer, Links
from lockstep.vault.rules import Urgency
from lockstep.vault.run import Run
from lockstep.vault.searches import Searches

_TIMEOUT_S = 2.0
_TIMEOUT_S_MAX = 60.0
_PAUSE_S_MAX = 5.0
_OTHERS_MAX = 4
_BATCH_BYTES = 16 << 20

Found = tuple[Manifest, Iterable[Chunk]]

log = logging.getLogger(__name__)


def rounds() -> Iterator[float]:
    """Yields each round's timeout: short at first to pass a frozen node, then fit for busy ones."""
    timeout_s, pause_s = _TIMEOUT_S, RETRY_S / 2
    while True:
        yield timeout_s
        time.sleep(pause_s)
        timeout_s, pause_s = min(2 * timeout_s, _TIMEOUT_S_MAX), min(2 * pause_s, _PAUSE_S_MAX)


class Fetcher:
    def __init__(self, dialer: Dialer, node: str) -> None:
        self._dialer = dialer
        self._node = node
        self._lock = threading.Lock()
        self._healing: set[Run] = set()
        self.searches = Searches()
        self.missing: dict[str, int] = {}  # By run: the first result that the last pass left out.

    def unpack(self, run: Run, digest: bytes) -> Reply:
        for timeout_s in rounds():
            record = run.latest
            if record and (record.spec.bundle != digest or rules.is_deleted(record)):
                break
            if record and self._get_bundle(run, record, timeout_s):
                try:
                    return Unpacked(str(run.bundles.unpack(digest)), str(run.logs.create("output")))
                except Damaged:
                    continue
                except (BadBundle, OSError) as error:
                    if isinstance(error, OSError) and is_full(error):
                        run.space.refuse(run.id, Urgency.OLDEST)
                    elif not (run.latest and run.latest.phase.active):
                        break  # Or one ruined file would keep the node from every later run.
                    else:
                        ours = isinstance(error, OSError) and is_failing(error)
                        return Failed(Cause.DAMAGED if ours else Cause.INVALID, str(error))
            if record and record.phase.stopped:
                break
        return Failed(Cause.FENCED, "the run no longer needs this bundle")

    def is_healing(self, run: Run) -> bool:
        return run in self._healing

    def heal(self, run: Run) -> None:
        with self._lock:
            if run not in self._healing and run.needs_healing():
                self._healing.add(run)
                spawn(self._heal, run)

    def _heal(self, run: Run) -> None:
        for timeout_s in rounds():
            try:
                for key in run.rotten():
                    self._get_copy(run, key, timeout_s)
                if (not run.is_keeper or self._fill(run, timeout_s)) and not run.rotten():
                    break
            except OSError as error:
                log.warning("could not mend the copies of run %s: %s", run.id, error)
        with self._lock:
            self._healing.remove(run)
            self.missing.pop(run.id, None)
            self.searches.forget(run.id)
        run.tidy()  # A gap may have opened since the last look.

    def _fill(self, run: Run, timeout_s: float) -> bool:
        """One pass over everything, so a result that nobody has does not hold up the others."""
        kept, latest = run.kept, run.latest
        assert kept is not None and latest is not None
        if kept.phase is Phase.UPLOADING:
            return True
        has_bundle = self._get_bundle(run, latest, timeout_s)
        run.archive.advance(kept)
        # Homes have some of these only if a lost ledger had got further.
        sources, step = self._sources(latest, latest.plan.homes.nodes), run.archive.complete + 1
        stored = True
        with Links(self._dialer, timeout_s) as links:
            while step <= kept.published:
                gaps, last = run.archive.gaps(kept, step)
                stored &= get_copies(run, gaps, sources, links)
                run.archive.advance(kept)
                step = last + 1
            failed = [member.name for member in links.failed]
        if complete := run.archive.advance(kept):
            self.missing.pop(run.id, None)
            self.searches.forget(run.id)
        else:
            self.searches.note(kept, failed, stored)
            self.missing[run.id] = run.archive.complete + 1
        return complete and has_bundle

    def _get_bundle(self, run: Run, record: RunRecord, timeout_s: float) -> bool:
        digest = record.spec.bundle
        with run.bundles.expecting():
            if run.bundles.has(digest):
                return True
            for member, patient in self._bundle_sources(record):
                try:
                    with self._dialer.connect(member, timeout_s) as client:
                        get = functools.partial(client.download_bundle, run.id, digest)
                        run.bundles.fetch(digest, functools.partial(get, patient=patient))
                except (OSError, LockstepError) as error:
                    if isinstance(error, OSError) and is_full(error):
                        run.space.refuse(run.id, Urgency.OLDEST)
                if run.bundles.has(digest):
                    return True
        return False

    def _bundle_sources(self, record: RunRecord) -> Iterator[tuple[Member, bool]]:
        """Each with whether to wait while it fetches the bundle itself."""
        if parent := record.plan.member.get(rules.bundle_parent(record, self._node) or ""):
            yield parent, True
        sources = self._sources(record)
        others = [m for m in record.plan.members if m not in sources and m.name != self._node]
        for member in sources + random.sample(others, min(len(others), _OTHERS_MAX)):
            yield member, False

    def _get_copy(self, run: Run, key: Key, timeout_s: float) -> None:
        """A piece or carried state, from its other holder."""
        record = run.latest
        if record is None or not record.plan.layouts:
            return
        plan = record.plan
        names = plan.layout(key.step).holders(key.partition)
        if restore := plan.restore(key.kind, key.step):
            names.append(restore.source(key.partition))
        for name in (set(names) - {self._node}).intersection(plan.member):
            with (
                contextlib.suppress(OSError, LockstepError),
                self._dialer.connect(plan.member[name], timeout_s) as client,
            ):
                manifest, chunks = client.open_copy(key)
                with Intake(run, record.generation, [manifest]) as intake:
                    intake.fill(0, chunks)
                    intake.commit()
                return

    def _sources(self, record: RunRecord, others: Iterable[str] = ()) -> list[Member]:
        """Keepers first, in random order to share the load. Then the latest archives."""
        keepers = random.sample(record.keepers, len(record.keepers))
        names = dict.fromkeys([*keepers, *reversed(record.archives), *others])
        members = record.plan.member
        return [members[name] for name in names if name in members and name != self._node]


def get_copies(run: Run, keys: list[Key], sources: Iterable[Member], links: Links) -> bool:
    """Stores those of `keys`, all of one kind, that one of the `sources` has.

    Returns False if one of them came and could not be stored.
    """
    lacking, verdicts = dict.fromkeys(keys), dict[Key, Verdict]()

    def store(found: Iterator[Found]) -> None:
        _store(run, lacking, verdicts, found)

    with contextlib.suppress(Damaged):
        store(_salvaged(run, keys))
    for member in sources:
        if not lacking:
            break
        links.ask(member, lambda client: store(client.open_copies(list(lacking))))
    return all(verdict is Verdict.STORED for verdict in verdicts.values())


def _salvaged(run: Run, keys: list[Key]) -> Iterator[Found]:
    """What can still be read here, although the archive no longer lists it."""
    for key in keys:
        with contextlib.suppress(Damaged, OSError):
            run.stores[key.kind].verify(key)
            with run.stores[key.kind].read(key) as found:
                yield found


def _store(
    run: Run, lacking: dict[Key, None], verdicts: dict[Key, Verdict], found: Iterator[Found]
) -> None:
    """Small copies share an fsync, and large ones are never whole in memory."""
    batch: list[Found] = []
    nbytes = 0
    with contextlib.ExitStack() as stack:
        # Also what came before a link failed.
        stack.callback(_commit, run, lacking, verdicts, batch)
        for manifest, chunks in found:
            if manifest.key not in lacking:
                raise ProtocolError(f"{describe(manifest.key)} was not asked for")
            small = manifest.nbytes <= ROW_BYTES_MAX
            batch.append((manifest, list(chunks) if small else chunks))
            nbytes += manifest.nbytes
            if not small or nbytes >= _BATCH_BYTES:
                _commit(run, lacking, verdicts, batch)
                nbytes = 0


def _commit(
    run: Run, lacking: dict[Key, None], verdicts: dict[Key, Verdict], batch: list[Found]
) -> None:
    copies, batch[:] = batch[:], []
    if copies and run.latest:
        with Intake(run, run.latest.generation, [manifest for manifest, _ in copies]) as intake:
            for index, (_, chunks) in enumerate(copies):
                intake.fill(index, chunks)
            intake.commit()
        for (manifest, _), verdict in zip(copies, intake.verdicts, strict=True):
            verdicts[manifest.key] = verdict
            if verdict is not Verdict.CORRUPT:  # Or else another node may have a good one.
                lacking.pop(manifest.key, None)
