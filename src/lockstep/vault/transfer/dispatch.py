"""Gets the agent's copies onto this disk and to other nodes, and gives up on fenced ones."""

import functools

from lockstep.protocol.bulk import Verdict
from lockstep.protocol.record import Key, Kind, Member
from lockstep.protocol.vault import Cause, Done, Failed, Reply
from lockstep.vault import rules
from lockstep.vault.store.run import FENCED, StoredRun
from lockstep.vault.store.write_batch import WriteBatch
from lockstep.vault.transfer.group_commit import GroupCommit, share_of
from lockstep.vault.transfer.job import Job
from lockstep.vault.transfer.sender import Outlet, Sender
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BULK_LANES, BatchPool

_WRITE_REPLIES: dict[Verdict, Reply] = {
    Verdict.STORED: Done(),
    Verdict.FENCED: FENCED,
    Verdict.CORRUPT: Failed(Cause.ALTERED, "the copy does not match its checksum"),
    Verdict.DISK_ERROR: Failed(Cause.DAMAGED, "the disk gave an error"),
}


class Dispatcher:
    """Each run, generation and kind has its own queues, so none waits behind another."""

    def __init__(self, outlet: Outlet, node: str) -> None:
        self._outlet = outlet
        self._node = node
        self._gatherer = GroupCommit()
        self._lock = threads.lock()
        self._writers: dict[tuple[StoredRun, int, Kind], BatchPool[Job]] = {}
        self._senders: dict[tuple[StoredRun, int, Kind, Member], Sender] = {}

    def write(self, run: StoredRun, job: Job) -> None:
        share = share_of(run.latest, self._node, self._node, job)
        self._gatherer.add(job, share, None, functools.partial(self._queue_writes, run))

    def send(self, run: StoredRun, generation: int, target: Member, job: Job) -> None:
        def then(reply: Reply) -> None:
            if isinstance(reply, Failed) and reply.cause is not Cause.DAMAGED:
                job.respond(reply)
            else:  # The run can go on without a result that this disk lacks.
                self._send(run, generation, target, job)

        result = rules.result_before(run.latest, job.key) if job.blobs is None else None
        self._send(run, generation, target, Job(result, None, then) if result else job)

    def _send(self, run: StoredRun, generation: int, target: Member, job: Job) -> None:
        deliver = functools.partial(self._queue_sends, run, generation, target)
        share = share_of(run.latest, self._node, target.name, job)
        self._gatherer.add(job, share, target, deliver)

    def obey(self, run: StoredRun) -> None:
        """For a new record. Queued writes need no help: they meet the fence by themselves."""
        latest = run.latest

        def is_over(key: Key) -> bool:
            if key.run != run.id or latest is None:
                return False
            return rules.is_fenced(latest, key.generation) or key.step <= latest.published

        self._gatherer.end(is_over)
        with self._lock:
            for queue in [each for each in self._writers if each[0] is run]:
                if rules.is_fenced(latest, queue[1]) or (latest and latest.phase.stopped):
                    del self._writers[queue]
            for route in [each for each in self._senders if each[0] is run]:
                if rules.is_fenced(latest, route[1]):
                    self._senders.pop(route).fail(FENCED)
                elif latest and latest.phase.stopped:
                    self._senders[route].watch()  # It closes its idle links.

    def tick(self) -> bool:
        """Returns whether anything depends on the next tick."""
        self._gatherer.tick()
        with self._lock:
            for route, sender in list(self._senders.items()):
                sender.watch()
                if sender.unused:
                    del self._senders[route]
            sending = any(sender.is_sending for sender in self._senders.values())
        return sending or self._gatherer.is_holding

    def _queue_writes(self, run: StoredRun, jobs: list[Job]) -> None:
        key = jobs[0].key
        queue = run, key.generation, key.kind
        with self._lock:
            if queue not in self._writers:
                write = functools.partial(self._write, run, key.generation)
                self._writers[queue] = BatchPool(write, BULK_LANES, Job.weigh)
            self._writers[queue].put(*jobs)

    def _queue_sends(
        self, run: StoredRun, generation: int, target: Member, jobs: list[Job]
    ) -> None:
        route = run, generation, jobs[0].key.kind, target
        with self._lock:
            if rules.is_fenced(run.latest, generation):
                for job in jobs:
                    job.respond(FENCED)
                return
            if route not in self._senders:
                self._senders[route] = Sender(self._outlet, run, generation, target)
            self._senders[route].send(jobs)

    def _write(self, run: StoredRun, generation: int, jobs: list[Job]) -> list[Job]:
        with WriteBatch(run, generation, [job.manifest for job in jobs if job.manifest]) as intake:
            for index, (job, wanted) in enumerate(zip(jobs, intake.wanted, strict=True)):
                if wanted:
                    # A second copy is checked on arrival, but a result may have only this one.
                    check = job.key.kind is Kind.RESULT
                    intake.fill(index, job.chunks(), check)
            intake.commit()
        waiting = []
        for job, verdict in zip(jobs, intake.verdicts, strict=True):
            if verdict is Verdict.FULL:
                waiting.append(job)
            else:
                job.respond(_WRITE_REPLIES[verdict])
        return waiting
