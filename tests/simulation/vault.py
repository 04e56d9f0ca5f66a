"""A simulated vault. It keeps the contract of `protocol.vault`, by the real `vault.rules`."""

from lockstep.node.core import events
from lockstep.protocol import homes, replicas
from lockstep.protocol import vault as messages
from lockstep.protocol.control import Disk, Lack
from lockstep.protocol.graph import digest_of
from lockstep.protocol.record import Copy, Kind, Phase
from lockstep.protocol.result import Kept
from lockstep.protocol.vault import Cause, Done, Failed
from lockstep.vault import rules
from lockstep.vault.rules import Urgency
from lockstep.vault.transfer.failed_lookups import Searches, plan_serial
from lockstep.vault.transfer.sender import UNREACHABLE_AFTER_S
from tests.simulation.clock import Process
from tests.simulation.disk import File
from tests.simulation.program import receipt_of
from tests.simulation.spreader import Spreader

_FENCED, _DAMAGED = Failed(Cause.FENCED), Failed(Cause.DAMAGED, "bad disk")
_UNREACHABLE = Failed(Cause.UNREACHABLE)
_ARCHIVED = (Kind.RESULT, Kind.KEPT)
_RETRY_S, _TICK_S = 0.2, 0.5


class Transfer:
    """One copy on its way to another vault."""

    def __init__(self, request, file):
        self.request = request
        self.file = file
        self.target = None  # The vault that has it in hand.
        self.failing_since = None


class Vault(Process):
    def __init__(self, world, host, agent, port):
        super().__init__(world.clock, host.machine)
        self.name = host.name
        self.disk = host.disk
        self.latest = dict(self.disk.records)
        self._world = world
        self._network = world.network
        self._host = host
        self._agent = agent
        self._committing = []
        self._keeping = {}  # By run: the requests that wait for its record to be on disk.
        self._unkept = set()  # The runs whose record could not be written.
        self._damaged = set()
        self._transfers = {}
        self._complete = {}
        self._searches = Searches()
        self._holder_searches = Searches(plan_serial)
        self._restoring = set()
        self._forgotten = set()  # Stands for the serial that each offer carries.
        self.spreader = Spreader(self, world.audit, host)
        self._forget_deleted()
        self._told = self._state()
        self._network.listeners[host.machine, port] = self
        self.after(_TICK_S, self._tick)

    def opened(self):
        disk = self.disk
        records = list(disk.records.values())
        settings = {"drains": disk.drains, "deletions": disk.deletions}
        return messages.Opened(0, disk.term, records, self._told, **settings)

    def ask(self, request):
        match request:
            case messages.Write(key, blobs):
                self.spawn(self._write(request, _file(key, blobs)))
            case messages.Send():
                self._send(request)
            case messages.KeepRecord(record):
                self._keep(request, record)
            case messages.Load():
                self.after(self._disk_s(), self._load, request)
            case messages.Survey():
                self.spawn(self._survey(request))
            case messages.Unpack():
                self.spawn(self._unpack(request))
            case messages.Check():
                self.spawn(self._check(request))
            case messages.KeepTerm():
                self.spawn(self._keep_term(request))
            case messages.KeepDeletions():
                self.spawn(self._keep_deletions(request))
            case messages.KeepDrains(drains):
                self.disk.drains = drains
                self._answer(request, Done())
            case _:
                self._answer(request, Done())

    def result(self, run, step):
        """What a reader gets."""
        kept = self.disk.records.get(run)
        if (key := rules.result_key(kept, step)) is None:
            return None
        if (file := self.read(key)) or step > homes.spread_through(kept):
            return file
        sources = self.reach(kept, homes.sources(kept, key))
        serving = (each for each in sources if rules.may_serve(each.disk.records.get(run), key))
        return next(filter(None, (each.read(key) for each in serving)), None)

    def crash(self):
        """A commit that was under way may have reached the disk."""
        for file in self._committing:
            if self.clock.random.random() < 0.5:
                self._place(file)

    def receive(self, transfer, sender):
        reply = yield from self.take(transfer.file, transfer.request.generation, second=True)
        key = transfer.file.copy.key
        if isinstance(reply, Done) and key.kind not in _ARCHIVED and not self._obsolete(key):
            self._agent.after(0.0001, self._agent.on_vault, messages.Arrived(transfer.file.copy))
        if self._network.passes(self, sender):
            reply = _UNREACHABLE if reply is _DAMAGED else reply
            sender.after(self._network.delay_s(), sender._end, transfer, reply)
        else:
            transfer.target = None

    def sync(self, file, second):
        return file

    def _answer(self, request, reply):
        self._agent.after(0.0001, self._agent.on_answer, request, reply)

    def _disk_s(self):
        return self._host.drive.write_s * (0.1 + 3 * self.clock.random.random() ** 4)

    def _fenced(self, run, generation):
        return run in self._forgotten or rules.is_fenced(self.latest.get(run), generation)

    def _obsolete(self, key):
        return rules.may_delete(self.disk.records.get(key.run), key)

    def _shelf(self, key):
        return self.disk.results if key.kind in _ARCHIVED else self.disk.files

    def read(self, key):
        file = self._shelf(key).get(key)
        if file and file.corrupt:
            del self._shelf(key)[key]
            self._damaged.add(key)
            self._complete.pop(key.run, None)
            self.spreader.doubt(key.run)
            return None
        return file

    def _write(self, request, file):
        self._answer(request, (yield from self.take(file, request.key.generation)))

    def take(self, file, generation, second=False):
        key, drive = file.copy.key, self._host.drive
        while not self._fenced(key.run, generation):
            if self._obsolete(key) or self.read(key):
                return Done()
            if drive.failing:
                return _DAMAGED
            if rules.urgency(self.latest.get(key.run), key) <= drive.room:
                self._committing.append(file)
                yield self._disk_s()
                yield from self._hang()
                self._committing.remove(file)
                self._place(self.sync(file, second))
                return Done()
            yield _RETRY_S
        return _FENCED

    def _place(self, file):
        key = file.copy.key
        self._shelf(key)[key] = file
        self._damaged.discard(key)
        self._world.audit.stored(self._host, file.copy)

    def _send(self, request):
        key = request.key
        if self._fenced(key.run, request.generation):
            self._answer(request, _FENCED)
        elif file := self.read(key) if request.blobs is None else _file(key, request.blobs):
            transfer = Transfer(request, file)
            self._transfers[transfer] = None
            self._offer(transfer)
        else:
            self._answer(request, _FENCED if self._obsolete(key) else _DAMAGED)

    def _offer(self, transfer):
        """Also watches over the transfer, and repeats it on a new link."""
        if transfer not in self._transfers:
            return
        member = transfer.request.target
        target = self._network.listener(self, (member.host, member.vault_port))
        if target is None:
            transfer.failing_since = transfer.failing_since or self.now
            if self.now - transfer.failing_since >= UNREACHABLE_AFTER_S:
                self._end(transfer, _UNREACHABLE)
        elif target is not transfer.target:
            transfer.target, transfer.failing_since = target, None
            target.after(self._network.delay_s(), target.spawn, target.receive(transfer, self))
        self.after(_TICK_S, self._offer, transfer)

    def _end(self, transfer, reply):
        if transfer in self._transfers:
            del self._transfers[transfer]
            self._answer(transfer.request, reply)

    def _load(self, request):
        key = request.copy.key
        file = self.read(key)
        failure = _FENCED if self._obsolete(key) else _DAMAGED
        self._answer(request, messages.Read(dict(file.blobs)) if file else failure)

    def _persist(self):
        """Waits for an essential write. Returns whether it succeeded."""
        while self._host.drive.room < Urgency.ESSENTIAL:
            yield _RETRY_S
        yield self._disk_s()
        yield from self._hang()
        return not self._host.drive.failing

    def _hang(self):
        while self._host.drive.hung:
            yield _RETRY_S

    def _check(self, request):
        yield from self._hang()
        agent, reply = self._agent, _DAMAGED if self._host.drive.failing else Done()
        if request.failure:
            self._answer(request, reply)
        else:  # The real agent is not woken for it either.
            agent.after(0.0001, agent.tell, events.VaultAnswered(request, reply))

    def _keep_term(self, request):
        if not (yield from self._persist()):
            self._answer(request, _DAMAGED)
            return
        self.disk.term = max(self.disk.term, request.term, key=lambda term: term.epoch)
        self._answer(request, Done())

    def _keep_deletions(self, request):
        if written := (yield from self._persist()):
            self.disk.deletions |= request.deletions
        self._answer(request, Done() if written else _DAMAGED)

    def _forget_deleted(self):
        for run, record in list(self.latest.items()):
            busy = run in self._keeping or any(f.copy.key.run == run for f in self._committing)
            if record.serial in self.disk.deletions and not busy:
                self.disk.records[run] = record.tombstone()
                self._tidy(self.disk.records[run])
                self._forgotten.add(run)
                self.disk.bundles.discard(run)
                self.disk.records.pop(run, None)
                del self.latest[run]

    def _keep(self, request, record):
        run = record.id
        if rules.supersedes(record, self.latest.get(run)):
            self.latest[run] = record
        for transfer in list(self._transfers):
            if self._fenced(transfer.request.key.run, transfer.request.generation):
                self._end(transfer, _FENCED)
        if run in self._keeping:
            self._keeping[run].append(request)
        else:
            self._keeping[run] = [request]
            self.spawn(self._keep_latest(run))

    def _keep_latest(self, run):
        while waiting := self._keeping[run]:
            self._keeping[run], record = [], self.latest[run]
            if written := (yield from self._persist()):
                self._unkept.discard(run)
                self.disk.records[run] = record
                self._tidy(record)
            else:
                self._unkept.add(run)
            for request in waiting:
                self._answer(request, Done() if written else _DAMAGED)
        del self._keeping[run]

    def _tidy(self, record):
        shelves = [self.disk.files, *[self.disk.results] * rules.is_deleted(record)]
        for shelf in shelves:
            for key in [key for key in shelf if key.run == record.id and record.is_obsolete(key)]:
                del shelf[key]
                self._world.audit.deleted(self._host, key)

    def _survey(self, request):
        run, generation = request.run, request.generation
        yield self._disk_s()
        while not self._fenced(run, generation):
            kept = self.disk.records.get(run)
            if run in self._unkept and run not in self._keeping:
                self._answer(request, _DAMAGED)
                return
            busy = any(file.copy.key.run == run for file in self._committing)
            if kept and kept.generation >= generation and not busy:
                keys = [key for key in self.disk.files if key.run == run]
                copies = [file.copy for key in keys if (file := self.read(key))]
                damaged = any(key.run == run and not self._obsolete(key) for key in self._damaged)
                found = (copies, damaged, self._unpublished(kept), self.disk.unreadable)
                self._answer(request, messages.Surveyed(*found))
                return
            yield self._disk_s()
        self._answer(request, _FENCED)

    def _unpublished(self, kept):
        keys = [key for key in self.disk.results if (key.run, key.kind) == (kept.id, Kind.RESULT)]
        return [
            Kept(key.generation, receipt_of(file.blobs["result"]))
            for key in keys
            if key.step > kept.published and key.generation >= kept.attempt
            if (file := self.read(key))
        ]

    def _unpack(self, request):
        yield self._disk_s()
        while not ((record := self.latest.get(request.run)) and self._get_bundle(record)):
            if record is None or record.phase.stopped:
                self._answer(request, _FENCED)
                return
            yield _TICK_S
        self._answer(request, _DAMAGED if self._host.drive.failing else messages.Unpacked("", ""))

    def reach(self, record, names):
        members = (record.plan.member.get(name) for name in names)
        found = (self._network.listener(self, (m.host, m.vault_port)) for m in members if m)
        return (vault for vault in found if vault and not vault.pauses)

    def unreachable(self, record, names):
        return [name for name in names if not any(self.reach(record, [name]))]

    def _get_bundle(self, record):
        if record.id not in self.disk.bundles:
            sources = self.reach(record, (*record.archives, *record.plan.member))
            if any(record.id in vault.disk.bundles for vault in sources):
                self.disk.bundles.add(record.id)
        return record.id in self.disk.bundles

    def _kept_here(self):
        records = self.disk.records.values()
        return [r for r in records if self.name in r.keepers and not rules.is_deleted(r)]

    def _heal(self, record):
        """A keeper fetches the results that it lacks."""
        self._get_bundle(record)
        latest, in_vain = self.latest[record.id], True
        names = (*latest.archives, *latest.plan.homes.nodes)
        for step in range(self._archived(record) + 1, record.published + 1):
            key = rules.result_key(record, step)
            if not self.read(key):
                files = (each.result(record.id, step) for each in self.reach(latest, names))
                if file := next((file for file in files if file and file.copy.key == key), None):
                    self.spawn(self.take(file, latest.generation))
                    in_vain = False
        waits = record.phase is Phase.QUEUED and record.id not in self.disk.bundles
        if waits or self._archived(record) < record.published:
            self._searches.note(record, self.unreachable(latest, names), in_vain)
        else:
            self._searches.forget(record.id)

    def _lacking(self, record):
        return replicas.count_lacking(record, self.name, self.disk.files.__contains__)

    def _restore(self, kept):
        """A holder fetches the pieces and carried state that it lacks."""
        before, failed, stored = self._lacking(kept), set(), True
        for keys in replicas.lacking(kept, self.name, self.disk.files.__contains__):
            for key in keys:
                names = replicas.sources(kept, key)
                yield self._network.delay_s()
                if file := next(filter(None, (v.read(key) for v in self.reach(kept, names))), None):
                    stored &= (yield from self.take(file, kept.generation)) == Done()
                else:
                    failed.update(self.unreachable(kept, names))
        self._holder_searches.note(kept, failed, stored and self._lacking(kept) == before)
        self._restoring.remove(kept.id)

    def _archived(self, record):
        step = min(self._complete.get(record.id, -1), record.published)
        step = rules.still_complete(record, step, self.disk.results.__contains__)
        step = max(step, record.first_result - 1, homes.spread_through(record))
        while step < record.published and self.read(rules.result_key(record, step + 1)):
            step += 1
        self._complete[record.id] = step
        return step

    def _state(self):
        archived = {
            record.id: self._archived(record)
            for record in self._kept_here()
            if record.phase is not Phase.QUEUED or record.id in self.disk.bundles
        }
        filling = (
            each for each in self.disk.records.values() if each.plan.homes.filling is not None
        )
        filled = {record.id: self.spreader.filled(record) for record in filling}
        full = self._host.drive.room < Urgency.LATER
        searches = {
            "keeper_searches": self._searches.repeated.copy(),
            "home_searches": self.spreader.searches.repeated.copy(),
            "holder_searches": self._holder_searches.repeated.copy(),
        }
        lacking = {
            record.id: Lack(record.attempt, copies)
            for record in self.disk.records.values()
            if (copies := self._lacking(record)) or replicas.is_moving(record)
        }
        records = self.disk.records.values()
        searches["catching_up"] = tuple(r.id for r in records if self.spreader.is_catching_up(r))
        return Disk(1 << 50, full, archived=archived, filled=filled, lacking=lacking, **searches)

    def _tick(self):
        self._forget_deleted()
        for record in self.disk.records.values():
            self.spreader.tend(record)
            if not self._lacking(record):
                self._holder_searches.forget(record.id)
            elif record.id not in self._restoring:
                self._restoring.add(record.id)
                self.spawn(self._restore(record))
        for record in self._kept_here():
            if record.phase is not Phase.UPLOADING:
                self._heal(record)
        if (state := self._state()) != self._told:
            self._told = state
            self._agent.after(0.0001, self._agent.on_vault, messages.DiskChanged(state))
        self.after(_TICK_S, self._tick)


def _file(key, blobs):
    nbytes = sum(blob.nbytes for blob in blobs.values())
    return File(Copy(key, digest_of(key.step, key.partition, blobs), nbytes), blobs)
