"""Answers the requests of one authenticated link. A `LockstepError` refuses one and ends it."""

import contextlib
import itertools

from lockstep.errors import LockstepError
from lockstep.net.credentials import Identity, Role
from lockstep.net.frames import Codec, frame
from lockstep.protocol import bulk, homes
from lockstep.protocol.bulk import Damaged, Lacking, Manifest, Verdict, describe
from lockstep.protocol.record import Key, Kind, Phase, RunRecord
from lockstep.protocol.result import RESULT_BYTES_MAX
from lockstep.vault import rules
from lockstep.vault.rules import Urgency
from lockstep.vault.store.disk import DataFolder
from lockstep.vault.store.interface import Unreadable
from lockstep.vault.store.run import StoredRun
from lockstep.vault.store.write_batch import Announce, WriteBatch
from lockstep.vault.transfer import dedup
from lockstep.vault.transfer.links import Dialer
from lockstep.vault.transfer.relay import Relay
from lockstep.vault.transfer.wire import Wire
from lockstep.vault.util.files import is_full

LONG_REQUESTS: Codec[bulk.Request] = Codec(bulk.Request)

_CHECKED_FIRST_BYTES_MAX = 8 << 20
_READ_WAIT_S = 0.5
_UPLOAD_WAIT_S = 10.0
"""The leader's reply may reach a client before its record reaches this node."""


class _Lacks(Exception):
    def __init__(self, reason: str, is_unsure: bool = False) -> None:
        """`reason` completes the sentence "node N ..."."""
        self.reply = Lacking(reason, is_unsure)


class Connection:
    def __init__(
        self,
        wire: Wire[bulk.Request],
        peer: Identity,
        disk: DataFolder,
        dialer: Dialer,
        announce: Announce,
    ) -> None:
        self.wire = wire
        self.peer = peer
        self._disk = disk
        self._announce = announce
        self._relay = Relay(wire, dialer, disk.node)
        self._streaming: tuple[StoredRun, int] | None = None

    def is_stale(self) -> bool:
        streaming = self._streaming
        return streaming is not None and rules.is_fenced(streaming[0].latest, streaming[1])

    def serve(self, request: bulk.Request) -> None:
        try:
            match request:
                case bulk.Offer():
                    self._take_offer(request)
                case bulk.BeginCheckpoint():
                    self._find_uploading(request.run)
                    self.wire.codec = LONG_REQUESTS
                    self.wire.send(bulk.Wanted([True]))
                case bulk.PutCopy():
                    self._take_checkpoint(request.manifest)
                case bulk.PutBundle():
                    self._take_bundle(request)
                case bulk.GetCopies() | bulk.GetHeads():
                    self._give_copies(request.keys, isinstance(request, bulk.GetCopies))
                case bulk.Vouch():
                    self._vouch(request.keys)
                case bulk.GetResult():
                    self._give_result(self._find(request.run), request.step)
                case bulk.Follow():
                    self._follow(self._find(request.run), request.step)
                case bulk.GetBundle():
                    self._give_bundle(self._find(request.run), request.digest, request.patient)
                case bulk.Echo():
                    self._echo(request.nbytes)
                case bulk.ReadLog():
                    self._give_log(request)
        except _Lacks as lack:
            self.wire.write(frame(lack.reply))
        finally:
            self._relay.close()
        self.wire.flush()

    def _find(self, name: str, wait_s: float = _READ_WAIT_S) -> StoredRun:
        if (run := self._disk.find(name, wait_s)) is None:
            raise _Lacks(f"does not know the run {name[:80]!r}", self._disk.has_heard_of(name))
        _kept(run)
        return run

    def _find_own(self, name: str) -> StoredRun:
        run = self._find(name, _UPLOAD_WAIT_S)
        user, peer = _kept(run).user, self.peer
        if peer.role is not Role.ADMIN and (peer.role, peer.name) != (Role.USER, user):
            raise LockstepError(f"run {name} belongs to {user}, so {peer.name} cannot upload to it")
        return run

    def _find_uploading(self, name: str) -> tuple[StoredRun, RunRecord]:
        run = self._find_own(name)
        if (record := run.latest) is None or record.phase is not Phase.UPLOADING:
            raise LockstepError(f"run {run.id} has started, so it takes no checkpoint")
        return run, record

    def _take_offer(self, offer: bulk.Offer) -> None:
        if self.peer.role is not Role.NODE:
            raise LockstepError("only nodes may offer copies")
        _check(offer.manifests)
        key = offer.manifests[0].key
        if offer.serial and offer.serial in self._disk.deletions:
            raise LockstepError(f"run {key.run} has been deleted")
        self._take(self._disk.run(key.run), offer, self._announce)

    def _take_checkpoint(self, manifest: Manifest) -> None:
        _check([manifest])
        run, record = self._find_uploading(manifest.key.run)
        if manifest.key.generation:
            raise LockstepError("a checkpoint's copies are of generation 0")
        if manifest.key.partition >= record.spec.partitions:
            raise LockstepError(f"run {run.id} has no partition {manifest.key.partition}")
        self._take(run, bulk.Offer(record.generation, [manifest], eager=False), None)

    def _take(self, run: StoredRun, offer: bulk.Offer, announce: Announce | None) -> None:
        with WriteBatch(run, offer.generation, offer.manifests) as intake:
            wanted = intake.wanted
            if not offer.eager:
                self.wire.send(bulk.Wanted(wanted))
            self._streaming = (run, offer.generation) if any(wanted) else None
            sizes = {
                index: dedup.sent_bytes(manifest, offer.unchanged.get(index))
                for index, manifest in enumerate(offer.manifests)
                if offer.eager or wanted[index]
            }
            more = sum(sizes.values())
            for index, nbytes in sizes.items():
                more -= nbytes
                if known := offer.unchanged.get(index):
                    manifest = intake.do_without(index, known.names)
                    shelf = run.carried if manifest.key.kind is Kind.CARRY else run.pieces
                    chunks = dedup.chunks(manifest, known, shelf, self.wire, more)
                else:
                    chunks = self.wire.chunks(nbytes, more, intake.data_offset(index))
                intake.fill(index, chunks)
            self._streaming = None
            intake.commit(announce)
        self.wire.send(bulk.Verdicts(intake.verdicts, intake.writing_s))

    def _take_bundle(self, request: bulk.PutBundle) -> None:
        if len(request.digest) != 16 or not 0 <= request.nbytes <= bulk.BUNDLE_BYTES_MAX:
            raise LockstepError(f"a bundle may have at most {bulk.BUNDLE_BYTES_MAX:,} bytes")
        run = self._find_own(request.run)
        verdict, chunks = Verdict.STORED, None
        try:
            with run.space.taking(request.nbytes, Urgency.OLDEST):
                self.wire.send(bulk.Wanted([True]))
                chunks = self.wire.chunks(request.nbytes)
                run.bundles.store(request.digest, chunks)
        except Damaged:
            verdict = Verdict.CORRUPT
        except (ConnectionError, TimeoutError):
            raise
        except OSError as error:
            verdict = Verdict.FULL if is_full(error) else Verdict.DISK_ERROR
        if chunks is None:
            self.wire.send(bulk.Wanted([False]))
        for _ in chunks or ():
            pass
        self.wire.send(bulk.Verdicts([verdict]))

    def _give_copies(self, keys: list[Key], with_bytes: bool) -> None:
        for (name, kind), group in itertools.groupby(keys, lambda key: (key.run, key.kind)):
            some, run = [*group], self._disk.find(name, 0)
            with run.stores[kind].reading_ahead(some) if run else contextlib.nullcontext():
                for key in some:
                    try:
                        self._give(self._find(name, _READ_WAIT_S / len(keys)), key, with_bytes)
                    except _Lacks as lack:
                        self.wire.write(frame(lack.reply))

    def _give_result(self, run: StoredRun, step: int) -> None:
        if (key := rules.result_key(_kept(run), step)) is None:
            raise _Lacks(f"knows of no published result for step {step}")
        try:
            self._give(run, key)
        except _Lacks:
            kept = _kept(run)
            self.wire.flush()  # Silent homes must not hold back the results before this one.
            if step > homes.spread_through(kept) or not self._relay.give(kept, key):
                raise

    def _vouch(self, keys: list[Key]) -> None:
        if self.peer.role is not Role.NODE or len({key.run for key in keys}) != 1:
            raise LockstepError("only a node may ask a home to vouch, and for one run at a time")
        run = self._find(keys[0].run)
        for key in keys:  # One by one, as reading them all can outlast the asker's patience.
            self.wire.send(bulk.Vouched(run.vouch(key)))

    def _give(self, run: StoredRun, key: Key, with_bytes: bool = True) -> None:
        """No refusal fits in the middle of a copy, so a small one is checked first.

        Checking a large one could outlast the reader's patience. If it is bad, the link ends.
        """
        # A node asks by its own record, which may be later than this one's.
        if self.peer.role is not Role.NODE and not rules.may_serve(run.kept, key):
            raise _Lacks(f"knows of no published result for step {key.step}")
        store, has_begun = run.stores[key.kind], False
        try:
            with store.read(key) as (manifest, chunks):
                if not with_bytes:
                    chunks = iter(())
                elif manifest.nbytes <= _CHECKED_FIRST_BYTES_MAX:
                    chunks = iter([bytes(chunk) for chunk in chunks])
                has_begun = True
                self.wire.write(frame(bulk.Found(manifest)))
                for chunk in chunks:
                    self.wire.write(chunk)
        except (Damaged, OSError) as error:
            if isinstance(error, Damaged):
                run.miss(key)
            if has_begun:
                self.wire.abort()
                raise ConnectionAbortedError(f"{describe(key)} was cut off: {error}") from None
            if isinstance(error, Unreadable | OSError):
                raise _Lacks(f"cannot read its disk: {error}", is_unsure=True) from None
            raise _Lacks(f"has no good copy of {describe(key)}") from None

    def _follow(self, run: StoredRun, step: int) -> None:
        def is_due() -> bool:
            return step <= _kept(run).published

        while True:
            with run.changed:
                due = run.changed.wait_for(is_due, bulk.ALIVE_EVERY_S)
            if not due:
                self.wire.send(bulk.Alive(_kept(run).published, _kept(run).phase))
                continue
            published = _kept(run).published
            while step <= published:
                self._give_result(run, step)
                step += 1
            self.wire.flush()
            self._relay.close()

    def _give_bundle(self, run: StoredRun, digest: bytes, patient: bool) -> None:
        while patient and run.bundles.is_coming(digest, bulk.ALIVE_EVERY_S):
            self.wire.send(bulk.Alive(_kept(run).published, _kept(run).phase))
        try:
            if len(digest) != 16 or not (run.bundles.has(digest) or run.bundles.is_sound(digest)):
                raise _Lacks(f"lacks the program of run {run.id}")
        except OSError as error:
            raise _Lacks(f"cannot read its disk: {error}", is_unsure=True) from None
        with run.bundles.read(digest) as (nbytes, chunks):
            self.wire.write(frame(bulk.Bundle(nbytes)))
            try:
                for chunk in chunks:
                    self.wire.write(chunk)
            except Damaged:
                self.wire.abort()  # No frame fits in the middle of a file.
                raise

    def _echo(self, nbytes: int) -> None:
        if self.peer.role is not Role.NODE or not 0 <= nbytes <= bulk.ECHO_BYTES_MAX:
            raise LockstepError(f"only a node gets an echo, of up to {bulk.ECHO_BYTES_MAX:,} bytes")
        for _ in self.wire.chunks(nbytes):
            pass
        self.wire.write(frame(bulk.Echoed()))
        self.wire.write(bytes(nbytes))

    def _give_log(self, request: bulk.ReadLog) -> None:
        if request.log not in bulk.LOGS:
            raise LockstepError(f"there is no log {request.log[:80]!r}: use {', '.join(bulk.LOGS)}")
        if not 0 <= request.offset < 1 << 62:
            raise LockstepError(f"a log has no offset {request.offset}")
        run = self._find(request.run, 0)  # Clients ask every node in turn, and most may lack it.
        self.wire.send(run.logs.read(request.log, request.offset))


def _kept(run: StoredRun) -> RunRecord:
    kept = run.kept
    if kept is None or rules.is_deleted(kept):
        raise LockstepError(f"run {run.id} has been deleted")
    return kept


def _check(manifests: list[Manifest]) -> None:
    if len({(manifest.key.run, manifest.key.kind) for manifest in manifests}) != 1:
        raise LockstepError("an offer must hold copies of one run and kind")
    for manifest in manifests:
        key = manifest.key
        sizes = [blob.nbytes for blob in manifest.blobs.values()]
        numbers = (key.step + 1, key.partition, key.generation, *sizes)
        if not all(0 <= number < 1 << 48 for number in numbers):
            raise LockstepError(f"{describe(key)} has a number that is out of range")
        if key.kind is Kind.RESULT and sum(sizes) > RESULT_BYTES_MAX:
            raise LockstepError(f"{describe(key)} is over {RESULT_BYTES_MAX:,} bytes")
