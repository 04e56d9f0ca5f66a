"""Gets a program or copies from other vaults. `repair` says which copies."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator

from lockstep.errors import LockstepError
from lockstep.net.frames import ProtocolError
from lockstep.net.vault_client import Unavailable
from lockstep.protocol.bulk import Chunk, Damaged, Manifest, Verdict, describe
from lockstep.protocol.record import Key, Member, RunRecord
from lockstep.protocol.vault import Cause, Failed, Reply, Unpacked
from lockstep.vault import rules
from lockstep.vault.rules import Urgency
from lockstep.vault.store.archive import ROW_BYTES_MAX
from lockstep.vault.store.bundles import BadBundle
from lockstep.vault.store.run import StoredRun
from lockstep.vault.store.write_batch import Announce, WriteBatch
from lockstep.vault.transfer.links import Dialer, Links
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import RETRY_S
from lockstep.vault.util.files import is_failing, is_full

_TIMEOUT_S = 2.0
_TIMEOUT_S_MAX = 60.0
_PAUSE_S_MAX = 5.0
_OTHERS_MAX = 4
_BATCH_BYTES = 16 << 20

Found = tuple[Manifest, Iterable[Chunk]]

_START_BYTES = 1 << 16  # For the folders that a program gets as it starts.


def rounds() -> Iterator[tuple[float, float]]:
    """Each round's timeout, and the pause after it.

    Timeouts are short at first, to pass a frozen node, and then fit for busy ones.
    """
    timeout_s, pause_s = _TIMEOUT_S, RETRY_S / 2
    while True:
        yield timeout_s, pause_s
        timeout_s, pause_s = min(2 * timeout_s, _TIMEOUT_S_MAX), min(2 * pause_s, _PAUSE_S_MAX)


class Fetcher:
    def __init__(self, dialer: Dialer, node: str) -> None:
        self._dialer = dialer
        self._node = node

    def unpack(self, run: StoredRun, digest: bytes) -> Reply:
        for timeout_s, pause_s in rounds():
            record = run.latest
            if record and (record.spec.bundle != digest or rules.is_deleted(record)):
                break
            if record and self.get_bundle(run, record, timeout_s) is None:
                try:
                    run.space.demand(_START_BYTES, Urgency.ESSENTIAL)
                    folder, unpacking = run.bundles.unpack(digest)
                    return Unpacked(str(folder), str(run.logs.create("output")), unpacking)
                except Damaged:
                    pass
                except (BadBundle, OSError) as error:
                    if isinstance(error, OSError) and is_full(error):
                        run.space.refuse(run.id, Urgency.OLDEST)
                        pause_s = RETRY_S  # Or the disk would not count as full meanwhile.
                    elif not (run.latest and run.latest.phase.active):
                        break  # Or one ruined file would keep the node from every later run.
                    else:
                        ours = isinstance(error, OSError) and is_failing(error)
                        return Failed(Cause.DAMAGED if ours else Cause.INVALID, str(error))
            if record and record.phase.stopped:
                break
            threads.sleep(pause_s)
        return Failed(Cause.FENCED, "the run no longer needs this bundle")

    def get_bundle(self, run: StoredRun, record: RunRecord, timeout_s: float) -> set[str] | None:
        """None once the program is here. Otherwise the nodes that may have it all the same."""
        digest, failed = record.spec.bundle, set[str]()
        with run.bundles.expecting():
            if run.bundles.has(digest):
                return None
            for member, patient in self._bundle_sources(record):
                try:
                    with self._dialer.connect(member, timeout_s) as client:
                        get = functools.partial(client.open_bundle, run.id, digest, patient)
                        run.bundles.fetch(digest, get)
                except (Unavailable, Damaged):
                    failed.update([member.name] * client.is_unsure)
                except (OSError, LockstepError) as error:
                    failed.add(member.name)
                    if isinstance(error, OSError) and is_full(error):
                        run.space.refuse(run.id, Urgency.OLDEST)
                if run.bundles.has(digest):
                    return None
        run.sought_in_vain, run.denied_by_all = digest, b"" if failed else digest
        return failed

    def _bundle_sources(self, record: RunRecord) -> Iterator[tuple[Member, bool]]:
        """Each with whether to wait while it fetches the bundle itself."""
        if parent := record.plan.member.get(rules.bundle_parent(record, self._node) or ""):
            yield parent, True
        # Keepers first, in random order to share the load. Then the latest archives.
        keepers = threads.random().sample(record.keepers, len(record.keepers))
        names, members = dict.fromkeys([*keepers, *reversed(record.archives)]), record.plan.member
        sources = [members[name] for name in names if name in members and name != self._node]
        others = [m for m in record.plan.members if m not in sources and m.name != self._node]
        for member in sources + threads.random().sample(others, min(len(others), _OTHERS_MAX)):
            yield member, False


def get_copies(
    run: StoredRun,
    generation: int,
    keys: list[Key],
    sources: Iterable[Member],
    links: Links,
    announce: Announce | None,
) -> set[Verdict]:
    """Stores those of `keys`, all of one kind, that one of the `sources` has.

    Returns why any that came could not be stored.
    """
    lacking, verdicts = dict.fromkeys(keys), dict[Key, Verdict]()

    def commit(batch: list[Found]) -> None:
        copies, batch[:] = batch[:], []
        if not copies:
            return
        with WriteBatch(run, generation, [manifest for manifest, _ in copies]) as intake:
            for index, (_, chunks) in enumerate(copies):
                intake.fill(index, chunks)
            intake.commit(announce)
        for (manifest, _), verdict in zip(copies, intake.verdicts, strict=True):
            verdicts[manifest.key] = verdict
            if verdict is not Verdict.CORRUPT:  # Or else another node may have a good one.
                lacking.pop(manifest.key, None)

    def store(found: Iterator[Found]) -> None:
        _store(lacking, found, commit)

    with contextlib.suppress(Damaged):
        store(_salvaged(run, keys))
    for member in sources:
        if not lacking:
            break
        links.ask(member, lambda client: store(client.open_copies(list(lacking))))
    return {*verdicts.values()} - {Verdict.STORED}


def _salvaged(run: StoredRun, keys: list[Key]) -> Iterator[Found]:
    """What can still be read here, although the archive no longer lists it."""
    unlisted = keys
    with contextlib.suppress(OSError):
        unlisted = run.stores[keys[0].kind].unlisted(keys) if keys else []
    for key in unlisted:
        with contextlib.suppress(Damaged, OSError):
            run.stores[key.kind].verify(key)
            with run.stores[key.kind].read(key) as found:
                yield found


def _store(
    lacking: dict[Key, None], found: Iterator[Found], commit: Callable[[list[Found]], None]
) -> None:
    """Small copies share an fsync, and large ones are never whole in memory."""
    batch: list[Found] = []
    nbytes = 0
    with contextlib.ExitStack() as stack:
        # Also what came before a link failed.
        stack.callback(commit, batch)
        for manifest, chunks in found:
            if manifest.key not in lacking:
                raise ProtocolError(f"{describe(manifest.key)} was not asked for")
            small = manifest.nbytes <= ROW_BYTES_MAX
            batch.append((manifest, list(chunks) if small else chunks))
            nbytes += manifest.nbytes
            if not small or nbytes >= _BATCH_BYTES:
                commit(batch)
                nbytes = 0
