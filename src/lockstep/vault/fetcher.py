"""Gets from other vaults what this one lacks: a bundle to run, or what it must keep."""

import contextlib
import logging
import random
import threading
import time
from collections.abc import Iterable, Iterator

from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential, WrongPeer
from lockstep.net.frames import ProtocolError
from lockstep.net.vault_client import VaultClient
from lockstep.protocol.bulk import Chunk, Damaged, Manifest, Verdict, describe
from lockstep.protocol.record import Key, Member, Phase, RunRecord
from lockstep.protocol.vault import Cause, Failed, Reply, Unpacked
from lockstep.vault import rules
from lockstep.vault.archive import ROW_BYTES_MAX
from lockstep.vault.bundles import BadBundle
from lockstep.vault.files import is_failing, is_full
from lockstep.vault.intake import Intake
from lockstep.vault.lanes import RETRY_S, spawn
from lockstep.vault.rules import Urgency
from lockstep.vault.run import Run

_TIMEOUT_S = 2.0
_TIMEOUT_S_MAX = 60.0
_PAUSE_S_MAX = 5.0
_OTHERS_MAX = 4
_BATCH_BYTES = 16 << 20

Found = tuple[Manifest, Iterable[Chunk]]

log = logging.getLogger(__name__)


def _rounds() -> Iterator[float]:
    """Yields each round's timeout: short at first to pass a frozen node, then fit for busy ones."""
    timeout_s, pause_s = _TIMEOUT_S, RETRY_S / 2
    while True:
        yield timeout_s
        time.sleep(pause_s)
        timeout_s, pause_s = min(2 * timeout_s, _TIMEOUT_S_MAX), min(2 * pause_s, _PAUSE_S_MAX)


class Fetcher:
    def __init__(self, credential: Credential, node: str, revoked: set[str]) -> None:
        self._credential = credential
        self._node = node
        self._revoked = revoked
        self._lock = threading.Lock()
        self._healing: set[Run] = set()
        self.missing: dict[str, int] = {}  # By run: the first result that the last pass left out.

    def unpack(self, run: Run, digest: bytes) -> Reply:
        for timeout_s in _rounds():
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
            if run not in self._healing:
                self._healing.add(run)
                spawn(self._heal, run)

    def _heal(self, run: Run) -> None:
        for timeout_s in _rounds():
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
        run.tidy()  # A gap may have opened since the last look.

    def _fill(self, run: Run, timeout_s: float) -> bool:
        """One pass over everything, so a result that nobody has does not hold up the others."""
        kept, latest = run.kept, run.latest
        assert kept is not None and latest is not None
        if kept.phase is Phase.UPLOADING:
            return True
        has_bundle = self._get_bundle(run, latest, timeout_s)
        run.archive.advance(kept)
        sources, step = self._sources(latest), run.archive.complete + 1
        while step <= kept.published:
            gaps, last = run.archive.gaps(kept, step)
            self._get_results(run, gaps, sources, timeout_s)
            run.archive.advance(kept)
            step = last + 1
        if complete := run.archive.advance(kept):
            self.missing.pop(run.id, None)
        else:
            self.missing[run.id] = run.archive.complete + 1
        return complete and has_bundle

    def _get_bundle(self, run: Run, record: RunRecord, timeout_s: float) -> bool:
        digest = record.spec.bundle
        if run.bundles.has(digest):
            return True
        sources = self._sources(record)
        others = [m for m in record.plan.members if m not in sources and m.name != self._node]
        for member in sources + random.sample(others, min(len(others), _OTHERS_MAX)):
            try:
                with self._connect(member, timeout_s) as client:
                    run.bundles.fetch(digest, lambda to: client.download_bundle(run.id, digest, to))
            except (OSError, LockstepError) as error:
                if isinstance(error, OSError) and is_full(error):
                    run.space.refuse(run.id, Urgency.OLDEST)
            if run.bundles.has(digest):
                return True
        return False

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
                self._connect(plan.member[name], timeout_s) as client,
            ):
                manifest, chunks = client.open_copy(key)
                with Intake(run, record.generation, [manifest]) as intake:
                    intake.fill(0, chunks)
                    intake.commit()
                return

    def _get_results(
        self, run: Run, gaps: list[Key], sources: list[Member], timeout_s: float
    ) -> None:
        """Removes from `sources` those that fail, so each costs one timeout a pass."""
        lacking = dict.fromkeys(gaps)
        _store(run, lacking, _salvaged(run, gaps))
        for member in list(sources):
            if not lacking:
                return
            try:
                with self._connect(member, timeout_s) as client:
                    _store(run, lacking, client.open_copies(list(lacking)))
            except (OSError, LockstepError):
                sources.remove(member)

    def _connect(self, member: Member, timeout_s: float) -> VaultClient:
        client = VaultClient(self._credential, member, timeout_s)
        if client.peer.serial in self._revoked:
            client.close()
            raise WrongPeer(f"the credential of node {member.name} has been revoked")
        return client

    def _sources(self, record: RunRecord) -> list[Member]:
        """Keepers first, in random order to share the load. Then the latest archives."""
        keepers = random.sample(record.keepers, len(record.keepers))
        names = dict.fromkeys([*keepers, *reversed(record.archives)])
        members = record.plan.member
        return [members[name] for name in names if name in members and name != self._node]


def _salvaged(run: Run, keys: list[Key]) -> Iterator[Found]:
    """What can still be read here, although the archive no longer lists it."""
    for key in keys:
        with contextlib.suppress(Damaged, OSError):
            run.stores[key.kind].verify(key)
            with run.stores[key.kind].read(key) as found:
                yield found


def _store(run: Run, lacking: dict[Key, None], found: Iterator[Found]) -> None:
    """Small copies share an fsync, and large ones are never whole in memory."""
    batch: list[Found] = []
    nbytes = 0
    with contextlib.ExitStack() as stack:
        stack.callback(_commit, run, lacking, batch)  # Also what came before a link failed.
        for manifest, chunks in found:
            if manifest.key not in lacking:
                raise ProtocolError(f"{describe(manifest.key)} was not asked for")
            small = manifest.nbytes <= ROW_BYTES_MAX
            batch.append((manifest, list(chunks) if small else chunks))
            nbytes += manifest.nbytes
            if not small or nbytes >= _BATCH_BYTES:
                _commit(run, lacking, batch)
                nbytes = 0


def _commit(run: Run, lacking: dict[Key, None], batch: list[Found]) -> None:
    copies, batch[:] = batch[:], []
    if copies and run.latest:
        with Intake(run, run.latest.generation, [manifest for manifest, _ in copies]) as intake:
            for index, (_, chunks) in enumerate(copies):
                intake.fill(index, chunks)
            intake.commit()
        for (manifest, _), verdict in zip(copies, intake.verdicts, strict=True):
            if verdict is not Verdict.CORRUPT:  # Or else another node may have a good one.
                lacking.pop(manifest.key, None)
