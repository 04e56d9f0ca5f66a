"""Serves the agent. Its thread only routes requests, so a fence never waits for the disk."""

import contextlib
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from msgspec import structs

from lockstep.board import Window
from lockstep.file_system import FileSystem
from lockstep.protocol import vault as messages
from lockstep.protocol.arena import aligned
from lockstep.protocol.bulk import Damaged, Manifest, describe
from lockstep.protocol.control import Disk, Fatal
from lockstep.protocol.graph import Blob
from lockstep.protocol.orders import OrderRegister
from lockstep.protocol.record import Copy, Term
from lockstep.protocol.vault import Cause, Done, Failed, Reply
from lockstep.vault import rules
from lockstep.vault.exporter import Exporter
from lockstep.vault.store.disk import DataFolder
from lockstep.vault.store.run import FENCED, Respond, StoredRun
from lockstep.vault.store.scrub import Scrubber
from lockstep.vault.transfer import link_rate
from lockstep.vault.transfer.dispatch import Dispatcher
from lockstep.vault.transfer.fetcher import Fetcher
from lockstep.vault.transfer.job import Job
from lockstep.vault.transfer.links import RepeatDialer
from lockstep.vault.transfer.network import Network
from lockstep.vault.transfer.repair import HolderRepair, HomeRepair, KeeperRepair
from lockstep.vault.transfer.sender import Outlet
from lockstep.vault.transfer.server import Server
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BatchPool
from lockstep.vault.util.meter import Meter

_TICK_S = 0.5
_IDLE_TICK_S = 5.0
_LOAD_LANES = 4
_TIDY_EVERY_S = 0.02

Chore = tuple[Callable[[], Reply], Respond]
Loading = tuple[messages.Load, Respond, Window | None]


class Shell(Protocol):
    """The process that the service runs in. None of these may wait."""

    def tell(self, message: messages.FromVault) -> None: ...

    def count(self, nbytes: int) -> None:
        """A copy of that size is being written or read."""

    def tick(self) -> None: ...

    def rest(self, runs_forgotten: bool) -> None:
        """The service has nothing to do."""


class Service:
    def __init__(
        self,
        shell: Shell,
        fs: FileSystem,
        network: Network,
        folder: Path,
        node: str,
        exporter: Exporter | None = None,
    ) -> None:
        self._shell = shell
        self._exporter = exporter
        self._stirred = threads.event()
        self._revoked: set[str] = set()
        self._dialer = dialer = RepeatDialer(network, self._revoked)
        self._fetcher = Fetcher(dialer, node)
        self._as_holder = HolderRepair(dialer, node, self._announce)
        self._as_keeper = KeeperRepair(dialer, node, self._fetcher)
        self._as_home = HomeRepair(dialer, node)
        self._repairs = (self._as_holder, self._as_keeper, self._as_home)
        self._disk = disk = DataFolder(fs, folder, node, self._mend)
        self._revoked.update(disk.revoked.load() or ())
        self._outlet = Outlet(network, self._revoked, Meter())
        self._server = Server(network, disk, self._revoked, self._announce, self._stir)
        self._scrubber = Scrubber(disk.runs, disk.space)
        self._dispatcher = Dispatcher(self._outlet, node)
        self._registering: BatchPool[Chore] = BatchPool(_do_chores)
        self._logging: BatchPool[Chore] = BatchPool(_do_chores)
        self._loading: BatchPool[Loading] = BatchPool(
            self._load_all, _LOAD_LANES, lambda item: (item[0].copy.key.step, item[0].copy.nbytes)
        )

    def start(self) -> None:
        """Its first message is `Opened`."""
        disk = self._disk
        disk.space.lay_ballast()
        for run in disk.runs():
            run.claim_space()
            if run.kept and run.is_keeper:
                with contextlib.suppress(OSError):
                    run.archive.advance(run.kept)
                run.archive.close()
        kept = filter(None, (run.kept for run in disk.runs()))
        records = [record for record in kept if record.serial not in disk.deletions]
        state = self._state()
        term = disk.term.load() or Term()
        orders = disk.orders.load() or OrderRegister(drains=disk.drains.load() or {})
        self._revoked.update(orders.revoked)
        opened = messages.Opened(self._server.port, term, records, state, sorted(self._revoked))
        self._shell.tell(structs.replace(opened, orders=orders, deletions=disk.deletions))
        threads.spawn(self._server.serve)
        threads.spawn(self._watch, state)
        threads.spawn(_tidy_in_turn, disk.runs())

    def ask(self, request: messages.Request, arena: Window | None, respond: Respond) -> None:
        """`arena` is where the request's blobs lie, or are to be read to."""
        self._stir()
        run = self._disk.run
        match request:
            case messages.Write(key, blobs):
                job = Job(key, blobs, respond, arena)
                self._dispatcher.write(run(key.run), job)
                self._shell.count(job.nbytes)
            case messages.Send(key, generation, target, blobs):
                job = Job(key, blobs, respond, arena)
                self._dispatcher.send(run(key.run), generation, target, job)
            case messages.KeepRecord(record):
                run(record.id).keep(record, respond)
                self._dispatcher.obey(run(record.id))
            case messages.KeepSeal(name, seal):
                run(name).seals.add(run(name).kept, seal, respond)
            case messages.Load():
                self._shell.count(request.copy.nbytes)
                self._loading.put((request, respond, arena))
            case messages.SurveyCopies(name, generation):
                threads.spawn(_survey, run(name), generation, respond)
            case messages.Unpack(name, bundle):
                threads.spawn(lambda: respond(self._fetcher.unpack(run(name), bundle)))
            case messages.Verify():
                threads.spawn(
                    _do_chores, [(functools.partial(_verify, run(request.run), request), respond)]
                )
            case messages.Check(failure, may_await_room):
                threads.spawn(_do_chores, [(lambda: self._check(failure, may_await_room), respond)])
            case messages.TimeLink(_, peer, enough):
                threads.spawn(lambda: respond(link_rate.measure(self._dialer, peer, enough)))
            case messages.Append(name, log_name, data):
                self._logging.put((lambda: _append(run(name), log_name, data), respond))
            case messages.KeepTerm(term):
                save = functools.partial(self._disk.term.save, term, twice=True)
                self._registering.put((lambda: self._register(save), respond))
            case messages.KeepDeletions(deletions):
                save = functools.partial(self._disk.keep_deletions, deletions)
                self._registering.put((lambda: self._register(save), respond))
            case messages.KeepOrders(orders):
                save = functools.partial(self._disk.orders.save, orders, twice=True)
                self._registering.put((lambda: self._register(save), respond))
            case messages.Revoke(serials):
                # A union, since a ledger that was lost comes back with an empty list.
                self._revoked.update(serials)
                self._server.evict()
                save = functools.partial(self._disk.revoked.save, frozenset(self._revoked), True)
                self._registering.put((lambda: self._register(save), respond))

    def _mend(self, run: StoredRun) -> None:
        for repair in self._repairs:
            repair.tend(run)
        self._stir()

    def _check(self, failure: Fatal | None, may_await_room: bool) -> Reply:
        if failure and may_await_room and self._disk.space.keeps_waiting(failure.run):
            return Failed(Cause.FULL)
        self._disk.check()
        for run in self._disk.runs() if failure else ():
            blamed = failure and run.id == failure.run and run.latest
            if blamed and run.bundles.excuses_failure(blamed.spec.bundle):
                return Failed(Cause.DAMAGED, "a file of the program has gone bad")
        self._disk.space.writing.outwait()
        return Done()

    def _register(self, save: Callable[[], None]) -> Reply:
        self._disk.space.insist("", save)
        self._stir()
        return Done()

    def _load_all(self, batch: list[Loading]) -> None:
        for load, respond, arena in batch:
            run = self._disk.run(load.copy.key.run)
            try:
                respond(messages.Read(self._load(run, load.copy, arena, load.offset)))
            except (Damaged, OSError) as error:
                gone = rules.may_delete(run.kept, load.copy.key)
                respond(FENCED if gone else Failed(Cause.DAMAGED, str(error)))

    def _load(
        self, run: StoredRun, copy: Copy, arena: Window | None, offset: int
    ) -> dict[str, Blob]:
        with run.stores[copy.key.kind].read(copy.key) as (manifest, chunks):
            if manifest.copy == copy:
                room = memoryview(arena.fresh(offset, copy.nbytes) if arena else b"")
                blobs = _place(manifest, offset)
                sinks = (room[b.offset - offset :][: b.nbytes] for b in blobs.values())
                sink = room[:0]
                for data in chunks:
                    chunk = memoryview(data)
                    while chunk:
                        sink = sink or next(sinks)
                        count = min(len(sink), len(chunk))
                        sink[:count] = chunk[:count]
                        sink, chunk = sink[count:], chunk[count:]
                return blobs
        raise Damaged(f"{describe(copy.key)} on this disk is not the one that was asked for")

    def _watch(self, told: Disk) -> None:
        space = self._disk.space
        while True:
            threads.sleep(_TICK_S)
            busy = self._dispatcher.tick() | (not self._disk.forget_deleted())
            for repair in self._repairs:
                busy |= repair.tick()
            busy |= self._exporter is not None and self._exporter.tick(self._disk.runs())
            self._server.evict()
            self._shell.tick()
            self._scrubber.tick()
            space.lay_ballast()
            starved = space.starved()
            for run in self._disk.runs():
                busy |= run.id in space.claims
                run.look_after(bool(starved))
            state = self._state()
            if _differs(state, told):
                self._shell.tell(messages.DiskChanged(told := state))
            elif not (busy or state.full or state.write_busy or state.send_busy):
                forgotten, self._disk.forgotten = self._disk.forgotten, 0
                self._shell.rest(bool(forgotten))
                self._stirred.wait(_IDLE_TICK_S)
            self._stirred.clear()

    def _state(self) -> Disk:
        space, runs = self._disk.space, self._disk.runs()
        return Disk(
            space.free_bytes(),
            space.full,
            round(space.writing.read(), 2),
            round(self._outlet.sending.read(), 2),
            {run.id: run.archive.complete for run in self._disk.runs() if run.is_in_place},
            tuple(run.id for run in self._disk.runs() if run.latest is None),
            self._as_keeper.missing.copy() | self._as_home.missing.copy(),
            {run.id: filled for run in self._disk.runs() if (filled := run.filled())},
            space.volume,
            self._as_keeper.searches.repeated.copy(),
            self._as_home.searches.repeated.copy(),
            self._as_holder.searches.repeated.copy(),
            {run.id: lack for run in self._disk.runs() if (lack := run.lack)},
            tuple(run.id for run in runs if run.is_catching_up()),
            tuple(run.id for run in self._disk.runs() if run.lacks_program),
            self._exporter.outcomes.copy() if self._exporter else {},
            tuple(run.id for run in runs if run.is_handing_over()),
            {run.id: run.nbytes() for run in self._without_room(runs)},
        )

    def _without_room(self, runs: list[StoredRun]) -> list[StoredRun]:
        """Those whose repairs, or whose very records, wait for room."""
        repairing = set[StoredRun]().union(*(each.without_room for each in self._repairs))
        starved = self._disk.space.starved() if self._disk.space.full else set()
        return [
            run
            for run in runs
            if run in repairing or (run.id in starved and run.latest is not run.kept)
        ]

    def _stir(self) -> None:
        if not self._stirred.is_set():
            self._stirred.set()

    def _announce(self, copies: list[Copy]) -> None:
        for copy in copies:
            self._shell.tell(messages.Arrived(copy))
            self._shell.count(copy.nbytes)


def _tidy_in_turn(runs: list[StoredRun]) -> None:
    """Each takes a thread or two for a second, and a disk may hold thousands of stopped runs."""
    for run in runs:
        run.tidy()
        threads.sleep(_TIDY_EVERY_S)


def _do_chores(chores: list[Chore]) -> None:
    for chore, respond in chores:
        try:
            respond(chore())
        except OSError as error:
            respond(Failed(Cause.DAMAGED, str(error)))


def _survey(run: StoredRun, generation: int, respond: Respond) -> None:
    try:
        run.survey(generation, respond)
    except OSError as error:
        fenced = rules.is_fenced(run.latest, generation)
        respond(FENCED if fenced else Failed(Cause.DAMAGED, str(error)))


def _verify(run: StoredRun, request: messages.Verify) -> Reply:
    starting = run.latest is None or run.latest.published < 0
    name = run.bundles.altered(request.bundle, request.unpacking, starting)
    return Failed(Cause.ALTERED, f"{name} of the program changed on its disk") if name else Done()


def _append(run: StoredRun, name: str, data: bytes) -> Reply:
    with contextlib.suppress(OSError):  # A log is not worth stopping a run for.
        run.logs.append(name, data)
    return Done()


def _place(manifest: Manifest, offset: int) -> dict[str, Blob]:
    blobs = {}
    for name, blob in manifest.blobs.items():
        blobs[name] = structs.replace(blob, offset=offset)
        offset += aligned(blob.nbytes)
    return blobs


def _differs(new: Disk, old: Disk) -> bool:
    """Strangers change the free space all the time. A hundredth is not news."""
    if abs(new.free_bytes - old.free_bytes) > old.free_bytes / 100:
        return True
    return structs.replace(new, free_bytes=old.free_bytes) != old
