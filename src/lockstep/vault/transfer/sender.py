"""Sends one generation's copies of one kind to one node.

Each lane offers a batch on a link of its own and waits for the verdicts. Generations share no
links, and so cannot delay each other.
"""

from dataclasses import dataclass

from lockstep.errors import LockstepError
from lockstep.net.credentials import Role, WrongPeer
from lockstep.net.frames import Codec, ProtocolError, frame
from lockstep.net.vault_client import check_welcome
from lockstep.protocol import bulk
from lockstep.protocol.bulk import Damaged, Manifest, Verdict
from lockstep.protocol.record import Kind, Member
from lockstep.protocol.vault import Cause, Done, Failed, Reply
from lockstep.vault import rules
from lockstep.vault.store.run import FENCED, StoredRun
from lockstep.vault.transfer import dedup
from lockstep.vault.transfer.job import Job
from lockstep.vault.transfer.network import Network
from lockstep.vault.transfer.wire import Wire
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BULK_LANES, BatchPool
from lockstep.vault.util.meter import Meter

UNREACHABLE_AFTER_S = 4.0
_SECOND_TRY_S = 0.5
_UNANSWERED_S = 30.0
_IDLE_S = 60.0
_EAGER_BYTES = 16 << 20
"""Up to here, a new copy goes without asking first. It is nearly always wanted."""

_RESETS_FORGIVEN = 10
"""A node that takes a new link is reachable, unless so many in a row break during one copy."""

_SHELVED = (Kind.PIECE, Kind.CARRY)
_REPLIES: Codec[bulk.Reply] = Codec(bulk.Reply)

Link = Wire[bulk.Reply]


@dataclass
class Outlet:
    """What all senders share."""

    network: Network
    revoked: set[str]
    sending: Meter


class Sender:
    def __init__(self, outlet: Outlet, run: StoredRun, generation: int, target: Member) -> None:
        self.run = run
        self.generation = generation
        self._outlet = outlet
        self._target = target
        self._lanes: BatchPool[Job] = BatchPool(self._send, BULK_LANES, Job.weigh)
        self._lock = threads.lock()
        self._serial = ""  # Of the target's credential, once it has shown one.
        self._pending: dict[Job, None] = {}
        self._confirmed: dict[int, Manifest] = {}  # By partition: its last piece or carried state.
        self._busy: dict[Link, float] = {}  # Since when.
        self._idle: dict[Link, float] = {}
        self._silent: set[Link] = set()  # Of the busy ones.
        self._unproven: set[Link] = set()  # They replace silent ones, and have had no welcome.
        self._patience_s = _UNANSWERED_S

    @property
    def unused(self) -> bool:
        return not (self._pending or self._busy or self._idle)

    @property
    def is_sending(self) -> bool:
        return bool(self._pending)

    def send(self, jobs: list[Job]) -> None:
        with self._lock:
            self._pending.update(dict.fromkeys(jobs))
        for job in jobs:
            if job.manifest and job.blobs:
                earlier = self._confirmed.get(job.key.partition)
                job.unchanged = dedup.since(earlier, job.manifest)
        self._lanes.put(*jobs)

    def fail(self, reply: Failed) -> None:
        """Ends every send at once. A lane that reads on in freed memory fails the checksum."""
        with self._lock:
            jobs, self._pending = self._pending, {}
            for link in self._busy:
                link.abort()
            self._busy.clear()
        self._close_idle(0)
        for job in jobs:
            job.respond(reply)

    def watch(self) -> None:
        now = threads.now()
        with self._lock:
            for link, since in self._busy.items():
                silent_s = now - since if link in self._unproven else link.silent_s()
                if min(now - since, silent_s) >= UNREACHABLE_AFTER_S:
                    self._silent.add(link)
                    link.abort()
        if self._serial in self._outlet.revoked:
            self._serial = ""
            self.fail(self._unreachable("its credential has been revoked"))
        self._replace_unanswered(now)
        latest = self.run.latest
        self._close_idle(0 if latest and latest.phase.stopped else _IDLE_S)

    def _replace_unanswered(self, now: float) -> None:
        """An offer or its answer may be lost. The wait doubles, since a disk may just be slow."""
        with self._lock:
            late = [link for link in self._busy if now - link.waits_since >= self._patience_s]
            for link in late:
                link.abort()
        self._patience_s *= 2 if late else 1

    def _close_idle(self, idle_s: float) -> None:
        with self._lock:
            for link, since in list(self._idle.items()):
                if threads.now() - since >= idle_s:
                    del self._idle[link]
                    link.close()

    def _send(self, batch: list[Job]) -> list[Job]:
        jobs = [job for job in batch if job in self._pending and self._find(job)]
        if not jobs:
            return []
        try:
            verdicts = self._offer(jobs)
        except Damaged:
            return jobs  # It went bad or away after `_find`, which will now say so.
        except (TimeoutError, WrongPeer, ProtocolError, LockstepError) as error:
            if any(job in self._pending for job in jobs):
                self.fail(self._unreachable(error))
            return []
        except OSError as error:
            return [job for job in jobs if self._may_retry(job, error)]
        for job, verdict in zip(jobs, verdicts, strict=True):
            job.offered, job.failing_since, job.links_used = True, None, 0
            job.met_silence = False
            if verdict is Verdict.STORED and job.manifest and job.key.kind in _SHELVED:
                self._confirmed[job.key.partition] = job.manifest
            if verdict is Verdict.CORRUPT and job.unchanged:
                job.unchanged = None  # The target's earlier copy may be to blame.
            elif verdict is not Verdict.FULL:
                self._respond(job, self._reply_to(job, verdict))
        return [job for job in jobs if job in self._pending]

    def _find(self, job: Job) -> bool:
        if job.manifest is None:
            try:
                job.manifest = self.run.stores[job.key.kind].verify(job.key)
            except (Damaged, OSError) as error:
                gone = rules.may_delete(self.run.kept, job.key)
                self._respond(job, FENCED if gone else Failed(Cause.DAMAGED, str(error)))
                return False
        return True

    def _may_retry(self, job: Job, error: OSError) -> bool:
        """A refusal waits as long as silence does, so the leader hears of a death first."""
        now = threads.now()
        job.failing_since = job.failing_since or now
        if now - job.failing_since >= UNREACHABLE_AFTER_S:
            self._respond(job, self._unreachable(error))
        return job in self._pending

    def _offer(self, jobs: list[Job]) -> list[Verdict]:
        link = self._take_link(jobs)
        for job in jobs:
            job.links_used += 1
            if job.links_used <= _RESETS_FORGIVEN:
                job.failing_since = None
        try:
            verdicts = self._converse(link, jobs)
        except BaseException:
            self._drop_link(link, jobs)
            raise
        self._put_link(link, healthy=True)
        return verdicts

    def _converse(self, link: Link, jobs: list[Job]) -> list[Verdict]:
        manifests = [job.manifest for job in jobs if job.manifest]
        is_new = all(job.blobs is not None and not job.offered for job in jobs)
        eager = is_new and sum(job.nbytes for job in jobs) <= _EAGER_BYTES
        serial = self.run.latest.serial if self.run.latest else None
        known = {index: job.unchanged for index, job in enumerate(jobs) if job.unchanged}
        link.write(frame(bulk.Offer(self.generation, manifests, eager, serial, known)))
        wanted = [True] * len(jobs)
        if not eager:
            link.flush()
            if not isinstance(reply := link.receive(), bulk.Wanted):
                raise ProtocolError(f"it answered {reply}")
            wanted = reply.each
        with self._outlet.sending:
            for job, is_wanted in zip(jobs, wanted, strict=True):
                if is_wanted:
                    self._stream(link, job)
            link.flush()
        with self._outlet.sending:  # Small copies spend their whole journey in socket buffers.
            reply = link.receive()
        if not isinstance(reply, bulk.Verdicts):
            raise ProtocolError(f"it answered {reply}")
        self._outlet.sending.excuse(reply.writing_s)
        return reply.each

    def _stream(self, link: Link, job: Job) -> None:
        if job.blobs is not None:
            for chunk in job.chunks():
                link.write(chunk)
            return
        offered, job.manifest = job.manifest, None  # After a failure, `_find` looks again.
        with self.run.stores[job.key.kind].read(job.key) as (manifest, chunks):
            if manifest != offered:
                raise ConnectionAbortedError("the copy was replaced")
            for chunk in chunks:
                link.write(chunk)
        job.manifest = offered

    def _take_link(self, jobs: list[Job]) -> Link:
        with self._lock:
            if self._idle:
                link, _ = self._idle.popitem()
                self._busy[link] = threads.now()
                return link
        is_second_try = any(job.met_silence for job in jobs)
        timeout_s = _SECOND_TRY_S if is_second_try else UNREACHABLE_AFTER_S
        link = Wire(self._outlet.network.connect(self._target, timeout_s), _REPLIES)
        try:
            with self._lock:
                if not self._pending:
                    raise ConnectionAbortedError("nothing is left to send")
                self._busy[link] = threads.now()
                if is_second_try:
                    self._unproven.add(link)
            with link.waiting():
                peer = link.stream.shake_hands()
            self._serial = peer.serial
            if peer.role is not Role.NODE or peer.serial in self._outlet.revoked:
                raise WrongPeer("it has no valid credential of a node")
            check_welcome(link.receive(), self._target)
        except BaseException:
            self._drop_link(link, jobs)
            raise
        finally:
            self._unproven.discard(link)
        return link

    def _drop_link(self, link: Link, jobs: list[Job]) -> None:
        """A silent connection is replaced once, since a new one may take another path."""
        was_silent = link in self._silent
        self._put_link(link, healthy=False)
        if was_silent:
            if any(job.met_silence for job in jobs):
                raise TimeoutError("it stopped acknowledging")
            self._close_idle(0)
            for job in jobs:
                job.met_silence = True

    def _put_link(self, link: Link, healthy: bool) -> None:
        with self._lock:
            healthy = healthy and link not in self._silent
            self._silent.discard(link)
            if self._busy.pop(link, None) is not None and healthy:
                self._idle[link] = threads.now()
            else:
                link.close()

    def _respond(self, job: Job, reply: Reply) -> None:
        with self._lock:
            if job not in self._pending:
                return
            del self._pending[job]
        job.respond(reply)

    def _reply_to(self, job: Job, verdict: Verdict) -> Reply:
        match verdict:
            case Verdict.STORED:
                return Done()
            case Verdict.FENCED:
                return FENCED
            case Verdict.CORRUPT:
                cause = Cause.DAMAGED if job.blobs is None else Cause.ALTERED
                return Failed(cause, "the copy does not match its checksum")
        return self._unreachable("its disk gave an error")

    def _unreachable(self, why: object) -> Failed:
        return Failed(Cause.UNREACHABLE, f"node {self._target.name} took no copy: {why}")
