"""A run's fork server: imports and compiles the program once, so that workers start at once.

Threads do not survive a fork. If loading starts any, as JAX does, the server starts again without
the program, and each worker loads it for itself, on its own core. The same holds if loading starts
a helper that answers over a pipe or a socket, since workers would get each other's answers.
"""

import contextlib
import gc
import importlib
import os
import select
import signal
import socket
import sys
import time
import traceback
from pathlib import Path

from msgspec import json, structs

from lockstep.board import Gates
from lockstep.bundle import bundle, sealing, seeds, spawned, stored
from lockstep.errors import LockstepError
from lockstep.linux import lineage, oom, syscalls
from lockstep.model import symbols
from lockstep.model.gang import Gang
from lockstep.model.program import Program
from lockstep.model.unfold import bundled_sides
from lockstep.net.frames import HEADER, Codec, frame
from lockstep.protocol.environment import FOR_US_ONLY, UNBUFFERED
from lockstep.protocol.work import Exited, Fork, Forked, Loaded, Raised
from lockstep.release import release
from lockstep.worker import canonical, execute, inheritance, orphans, prints, threads
from lockstep.worker.handover import Handover
from lockstep.worker.worker import Worker

NO_PRELOAD, KEEPS_FILES = "--no-preload", "--keeps-files"
_ROOM_BYTES_MIN, _FULL_DISK_RETRY_S = 4 << 20, 0.5


def serve(
    agent: socket.socket, folder: Path, mode: str, loaded: Loaded | None, keeps_files: bool
) -> None:
    """`mode` is "timers" where the agent serves the tasks' sleep, and else "real".

    `loaded` is None at first. A server that starts again without the program is told it, and
    whether its gang `keeps_files`.
    """
    oom.die_early(oom.USER_CODE)
    syscalls.keep_freed_memory()
    prints.take_over()
    environment = dict(os.environ)  # The program may change it.
    if os.environ.get(UNBUFFERED) == FOR_US_ONLY:
        del os.environ[UNBUFFERED]
    adopted, lines = orphans.Orphans(), inheritance.incoming_lines()
    program = None
    if loaded is None:
        try:
            program = _load(folder)
        except LockstepError as error:
            if _wait_for_room(folder):
                os.chdir(folder)
                os.execve(sys.executable, sys.orig_argv, environment)
            is_local = execute.may_be_local(error.__context__ or error)
            agent.sendall(frame(Raised(str(error), may_be_local=is_local)))
            return
        loaded = Loaded(program.ranks_max, bundled=bundled_sides(program))
        if isinstance(gang := program.simulate, Gang):
            loaded.is_malleable, loaded.is_lasting = bool(gang.malleable), bool(gang.lasting)
            keeps_files = bool(gang.keeps_files)
        prints.flush()  # Or each worker would print the rest again.
        if has_helper := bool(inheritance.incoming_lines() - lines and adopted.beside(())):
            adopted.kill()
        if has_helper or threads.prevent_forking():
            os.chdir(folder)
            known = [NO_PRELOAD, json.encode(loaded).decode(), *[KEEPS_FILES] * keeps_files]
            os.execve(sys.executable, [*sys.orig_argv, *known], environment)
    if program and isinstance(program.simulate, Gang):
        _prepare_launches()
    gc.freeze()  # Keeps the collector off the pages that workers share.
    agent.sendall(frame(structs.replace(loaded, release=release())))
    try:
        _Server(agent, program, folder, mode == "timers", keeps_files).run()
    except Exception as error:
        agent.sendall(frame(Raised(f"{type(error).__name__}: {error}")))
        raise


def _wait_for_room(folder: Path) -> bool:
    """Returns whether the node's disk was full. Libraries report that in many ways."""
    was_full = False
    with contextlib.suppress(OSError):
        while (disk := os.statvfs(folder)).f_blocks and (
            disk.f_bavail * disk.f_frsize < _ROOM_BYTES_MIN or (disk.f_files and not disk.f_favail)
        ):
            was_full = True
            time.sleep(_FULL_DISK_RETRY_S)
    return was_full


def _prepare_launches() -> None:
    """Does once what each launch of a gang would do again."""
    from lockstep.worker.gang.files.streams import Streams  # It loads a library.

    for name in ("lockstep.worker.gang.service", "encodings.idna"):
        importlib.import_module(name)
    Streams()  # The start of a compressed file must be written only once.


def _open_gates(request: Fork) -> Gates | None:
    """A worker returns once it has a core."""
    if request.gates is None:
        return None
    gates = Gates(request.gates)
    os.close(request.gates)
    if not request.is_launcher:
        gates.join(request.row)
        gates.enter()
    return gates


def _load(folder: Path) -> Program:
    os.chdir(bundle.entry_of(folder).parent)  # Users open a file beside it by its bare name.
    sys.dont_write_bytecode = True  # No check covers it, and it would run in place of the source.
    program = bundle.load(folder)
    with bundle.users_errors(), seeds.noting():
        program.warm_up()
    symbols.table = sealing.table_of(program, folder.resolve())
    spawned.allow(folder)
    stored.file = bundle.entry_of(folder)
    canonical.bundle_folder = str(folder.resolve())
    return program


class _Server:
    def __init__(
        self,
        agent: socket.socket,
        program: Program | None,
        folder: Path,
        timers: bool,
        keeps_files: bool,
    ) -> None:
        """Without a `program`, the workers load it from the bundle's `folder`."""
        self._agent = agent
        self._program = program
        self._folder = folder.absolute()
        self._timers, self._keeps_files = timers, keeps_files
        self._launchers: set[int] = set()
        self._orphans = orphans.Orphans()
        self._workers: dict[int, int] = {}
        self._timeout_s = socket.getdefaulttimeout()  # The program's, and not for our sockets.
        socket.setdefaulttimeout(None)
        self._signals, self._signal_sink = socket.socketpair()

    def run(self) -> None:
        self._signal_sink.setblocking(False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._signal_sink.fileno(), warn_on_full_buffer=False)
        codec: Codec[Fork] = Codec(Fork)
        poll = select.poll()  # `select` fails with a descriptor above 1,023, as the agent's may be.
        poll.register(self._agent, select.POLLIN)
        poll.register(self._signals, select.POLLIN)
        while True:
            readable = [fd for fd, _ in poll.poll()]
            if self._signals.fileno() in readable:
                self._signals.recv(4096)
                self._reap()
            if self._agent.fileno() in readable:
                # The kernel never joins messages that carry descriptors, so this is one.
                data, fds, _, _ = socket.recv_fds(self._agent, 4096, 2)
                if not data:
                    return
                link, memory = (socket.socket(fileno=fd) for fd in fds)
                self._fork(codec.decode(data[HEADER.size :]), link, memory)

    def _fork(self, request: Fork, link: socket.socket, memory: socket.socket) -> None:
        server = os.getpid()
        if request.is_launcher:
            self._launchers.add(request.worker)
        if pid := os.fork():
            link.close()
            memory.close()
            self._workers[pid] = request.worker
            self._agent.sendall(frame(Forked(request.worker, pid)))
            return
        try:
            syscalls.die_with_parent(server)
            lineage.begin_branch(request.worker + 1)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            for inherited in (self._agent, self._signals, self._signal_sink):
                inherited.close()
            link.set_inheritable(False)
            memory.set_inheritable(False)
            inheritance.renew()
            # Before the program starts its threads, which inherit both.
            if request.cpu is not None:
                os.sched_setaffinity(0, {request.cpu})
            # A batch process never preempts the agent that has just woken it.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            gates = _open_gates(request)
            if request.is_launcher:
                from lockstep.worker.gang.service import Service  # It loads a library.

                site = self._folder, gates, self._keeps_files
                Service(link, Handover(memory), self._loaded, *site).run()
            else:
                program = self._loaded()
                Worker(link, Handover(memory), program, request.cpu, self._timers, gates).run()
        except ConnectionError:
            pass  # The agent has let this worker go.
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _loaded(self) -> Program:
        socket.setdefaulttimeout(self._timeout_s)
        return self._program or _load(self._folder)

    def _reap(self) -> None:
        for pid in list(self._workers):
            ended, status = os.waitpid(pid, os.WNOHANG)
            if ended:
                code = os.waitstatus_to_exitcode(status)
                worker = self._workers.pop(pid)
                if code < 0 or worker not in self._launchers:  # Or else it has done that itself.
                    self._orphans.kill(self._workers, branch=worker + 1)  # Before its rows go.
                self._launchers.discard(worker)
                self._agent.sendall(frame(Exited(worker, code)))
        self._orphans.beside(self._workers)
