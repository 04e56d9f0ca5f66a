"""The node agent's shell: feeds the pure `Node` its events, and carries out its effects."""

import asyncio
import contextlib
import functools
import gc
import logging
import os
import random
import secrets
import socket
import time
from collections.abc import Collection

from msgspec import structs

from lockstep import beats, service
from lockstep.board import Board
from lockstep.errors import LockstepError
from lockstep.linux import cpus, landlock, oom, syscalls, traffic
from lockstep.net import dial
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.net.tls import format_address
from lockstep.node import confining, leaving, probe
from lockstep.node.boards import Boards
from lockstep.node.children import Watchdog
from lockstep.node.config import NodeConfig
from lockstep.node.core import effects, events
from lockstep.node.core.hardware import Hardware
from lockstep.node.core.node import TICK_S, Node
from lockstep.node.halo_links import HaloLinks
from lockstep.node.peers import Peers
from lockstep.node.pool import TIMER_STEP_S, Host, Pool
from lockstep.node.vault_link import VaultLink
from lockstep.node.virtual_pool import virtual_pool
from lockstep.protocol import control, vault
from lockstep.protocol.confinement import NO_LANDLOCK
from lockstep.protocol.gang import KNOCK
from lockstep.protocol.record import Member
from lockstep.protocol.releases import ONE_OFF_VARIABLE, work_together
from lockstep.release import release

_PRESENT_EVERY_S = 1.0
_CONNECT_S = 1.0
_REDIAL_S, _REDIAL_AT_EASE_S = (0.05, 0.4), (0.5, 1.5)
_UNREAD_MAX = 1000
_SWEEP_EVERY_S = _WEIGH_EVERY_S = 5.0

log = logging.getLogger(__name__)


def serve(config: NodeConfig) -> None:
    try:
        str(config.data.absolute()).encode()  # Messages carry paths as text.
    except UnicodeEncodeError:
        name = os.fsencode(config.data.absolute()).decode(errors="replace")
        raise LockstepError(f"the path of the data folder {name} is not UTF-8") from None
    if config.allowance and not landlock.is_available():
        raise LockstepError(NO_LANDLOCK)
    locks: dict[int, int] = {}
    if config.virtual:
        rows = list(range(1 if config.cores is None else config.cores))
    else:
        allowed = cpus.usable_cpus() if config.cpus is None else config.cpus
        if missing := set(allowed) - os.sched_getaffinity(0):
            raise LockstepError(f"this process may not use CPU {min(missing)}")
        every = config.cores is None or config.cpus is not None
        locks = cpus.lock_cpus(allowed, len(allowed) if every else config.cores or 0)
        if rows := sorted(locks):
            os.sched_setaffinity(0, rows)  # The agent's own work shares the node's cores.
    service.run(lambda: Agent(config, tuple(rows), list(locks.values())).run())


class Agent:
    def __init__(self, config: NodeConfig, rows: tuple[int, ...], core_locks: list[int]) -> None:
        if crowded := config.virtual and os.nice(0) > 0:  # One of hundreds on this machine.
            syscalls.wait_in_turn()
        self._config = config
        self._release = release()
        self._rows = rows
        self._core_locks = core_locks
        self._boards = Boards(config.memory_bytes or cpus.block_memory_bytes())
        self._credential = Credential(config.credential)
        self._loop = asyncio.get_running_loop()
        self._wake = service.waker(self._settle)
        self._tasks = asyncio.TaskGroup()
        self._vault = VaultLink(config, self._board_for, self._wake)
        self._peers = Peers(self._credential, self._board_for, self._tasks, self._wake)
        self._halos = HaloLinks(self._credential, self._wake, urgent=not crowded)
        self._controllers: dict[str, Link[control.ToNode]] = {}
        self._pools: dict[str, Pool] = {}
        self._private_bytes: dict[str, int] = {}
        self._oom_kills = oom.Kills()
        self._traffic = traffic.Traffic()
        self._is_ending = False

    async def run(self) -> None:
        config = self._config
        async with self._tasks as tasks:
            tasks.create_task(self._vault.watch())
            port = self._peers.listen(
                (config.bind, config.port),
                self._halos.accept,
                lambda connection: tasks.create_task(self._usher(connection)),
            )
            self._node = await self._vault.open(functools.partial(self._make_node, port))
            oom.die_early(oom.AGENT)  # Only now, or the vault would inherit it.
            self._peers.node = self._halos.node = self._node
            log.info("%s is up with %d cores", config.name, len(self._rows))
            gc.freeze()
            gc.set_threshold(100_000)  # The task path makes no cycles, and many short-lived lists.
            for host, port in config.controllers:
                tasks.create_task(self._stay_connected(host, port))
            tasks.create_task(self._keep_house())
            tasks.create_task(self._sweep())
            tasks.create_task(self._weigh_runs())
            tasks.create_task(leaving.watch(config.data, self._node))
            try:
                async for now in service.ticks(TICK_S):
                    memory_bytes = self._boards.share_out(self._node.boards().values())
                    used = (memory_bytes, self._services_cpu_s(), self._private_bytes)
                    rate = self._traffic.rate(self._peers.addresses, now)
                    tick = events.Tick(*used, self._oom_kills.count, rate)
                    for pool in self._pools.values():
                        tick.suspended_s |= pool.suspended_s()
                    self._node.handle(tick, now)
                    self._keep_to(self._node.table.beside_gang())
                    self._wake()
            finally:  # From here on, nothing may start a task, as by dialling a peer again.
                self._is_ending = True
                self._peers.close()

    def _make_node(self, port: int, opened: vault.Opened) -> Node:
        config = self._config
        me = Member(
            config.name, config.machine, secrets.randbits(48), config.host, port, opened.port
        )
        offset_s = time.time() - time.monotonic()
        parts = (self._rows, self._boards.memory_bytes, self._release, config.virtual, offset_s)
        is_one_off = bool(os.environ.get(ONE_OFF_VARIABLE) or os.environ.get("SLURM_JOB_ID"))
        hardware = Hardware(
            *parts,
            self._boards.make,
            cpus.processor_type(),
            config.rack,
            config.checkpoints,
            is_one_off,
        )
        return Node(me, hardware, opened)

    async def _usher(self, connection: socket.socket) -> None:
        """Passes a call on to a rank, which checks that the caller has its gang's key."""
        with connection, contextlib.suppress(OSError):
            connection.setblocking(False)
            knock = b""
            async with asyncio.timeout(dial.HANDSHAKE_S):
                while len(knock) < KNOCK.size:
                    if not (
                        more := await self._loop.sock_recv(connection, KNOCK.size - len(knock))
                    ):
                        return
                    knock += more
                for pool in [*self._pools.values()]:
                    await pool.usher(knock, connection)

    def _services_cpu_s(self) -> tuple[float, float, float]:
        agent_s = time.thread_time()
        return agent_s, time.process_time() - agent_s, syscalls.cpu_time_s(self._vault.process.pid)

    def _keep_to(self, rows: Collection[int]) -> None:
        """Or to all. Every rank waits for one that a service preempts. The vault follows."""
        if self._core_locks:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, [self._rows[each] for each in rows] or self._rows)

    def _board_for(self, run: str) -> Board:
        """Where a run's blocks arrive. An attempt that begins later copies them from there."""
        board = self._node.runs[run].board if run in self._node.runs else None
        return board if board and not board.broken else self._boards.make(0)

    def _settle(self) -> None:
        if self._is_ending:
            return
        to_do = self._node.settle(time.monotonic())
        self._halos.follow(self._node.boards())
        for effect in to_do:
            self._perform(effect)
        for pool in self._pools.values():
            pool.flush()
        self._peers.flush()

    def _perform(self, effect: effects.Effect) -> None:
        match effect:
            case effects.Execute():
                self._pools[effect.run].execute(effect)
            case effects.ToPeer():
                self._peers.send(effect.peer, effect.message)
            case effects.CarryHalos():
                self._halos.connect(effect)
            case effects.AskVault(vault.Check(failure) as check) if failure and failure.has_inputs:
                if (pool := self._pools.get(failure.run)) and not failure.is_end:
                    check.may_await_room = pool.disk_use.is_slight()
                self._vault.ask(check)
            case effects.AskVault():
                self._vault.ask(effect.request)
            case effects.ToController(to, control.Mishap() as death) if death.tries:
                pool = self._pools.get(death.run)
                is_heavy = pool is not None and not pool.disk_use.is_slight()
                self._controllers[to].send(structs.replace(death, may_have_filled_disk=is_heavy))
            case effects.ToController(to, control.Report() as report):
                link = self._controllers[to]
                link.send(structs.replace(report, round_trip_s=link.round_trip_s))
            case effects.ToController():
                self._controllers[effect.controller].send(effect.message)
            case effects.ProbePeer():
                self._tasks.create_task(self._peers.probe(effect.peer))
            case effects.ProbeSpeed():
                self._tasks.create_task(self._probe_speed(effect))
            case effects.HangUp():
                self._peers.hang_up(effect.peer)
            case effects.RedialControllers():
                for link in self._controllers.values():
                    if link.is_connected:
                        link.close()
            case effects.StartProgram():
                self._start_program(effect)
            case effects.StopProgram():
                if pool := self._pools.pop(effect.run, None):
                    pool.stop()
            case effects.SuspendProgram():
                if pool := self._pools.get(effect.run):
                    pool.suspend(effect.suspended)
            case effects.SuspendTask() if effect.run in self._pools:
                self._pools[effect.run].suspend_task(effect.row, effect.suspended)
            case effects.EndTask() if effect.run in self._pools:
                self._pools[effect.run].end_task(effect.row)
            case effects.Log():
                log.warning("%s", effect.text)
            case effects.TellLauncher():
                if pool := self._pools.get(effect.run):
                    pool.tell_launcher(effect)
            case effects.SettleAgain(after_s) if after_s:
                self._loop.call_later(after_s + TIMER_STEP_S, self._wake)
            case effects.SettleAgain():
                self._wake()

    async def _probe_speed(self, order: effects.ProbeSpeed) -> None:
        share, clock = 1 / self._config.slowdown, 1.0
        if not self._config.virtual:
            share, clock = await asyncio.to_thread(probe.run, order.seconds)
        elif order.seconds and not order.sleeping:  # Virtual cores have no clock of their own.
            share, _ = await asyncio.to_thread(probe.run, order.seconds)
        self._node.handle(events.SpeedProbed(order.seconds, share, clock), time.monotonic())

    def _start_program(self, start: effects.StartProgram) -> None:
        self._keep_to(())  # Its processes inherit this one's CPUs.
        cores = self._rows, self._core_locks
        host = Host(self._config, self._node, *cores, self._tasks, self._wake, self._oom_kills)
        try:
            self._pools[start.run] = (virtual_pool if self._config.virtual else Pool)(host, start)
            self._tasks.create_task(asyncio.to_thread(self._pools[start.run].disk_use.look))
        except OSError as error:
            died = events.ProgramDied(start.run, f"could not be started ({error})")
            self._node.handle(died, time.monotonic())
            self._wake()

    async def _stay_connected(self, host: str, port: int) -> None:
        """Standbys too, so that a failover needs no new connections."""
        name, codec = format_address(host, port), Codec[control.ToNode](control.ToNode)
        while True:
            closed = asyncio.Event()
            link = Link(codec, functools.partial(self._on_control, name), closed.set)
            self._controllers[name] = link
            if await dial.dial(link, self._credential, host, port, Role.CONTROLLER, _CONNECT_S):
                # Sending is also what makes TCP notice a cut.
                while not (link.closed or link.worn) and link.backlog < _UNREAD_MAX:
                    link.send(control.Present(self._config.name, self._release))
                    timer = self._loop.call_later(_PRESENT_EVERY_S, closed.set)
                    await closed.wait()
                    timer.cancel()
                    closed.clear()
                link.close()
                log.info("lost the link to the controller at %s", name)
            self._node.handle(events.ControllerLost(name), time.monotonic())
            # A thousand nodes that have a leader need not hammer a dead standby.
            hurry = self._node.follower.leader is None
            await asyncio.sleep(random.uniform(*(_REDIAL_S if hurry else _REDIAL_AT_EASE_S)))

    def _on_control(self, controller: str, message: control.ToNode) -> None:
        if isinstance(message, control.Leading) and not work_together(
            message.version, self._release
        ):
            log.error(
                "this node runs Lockstep %s, and its leader %s, so it will be given no work: "
                "install the same release on every host",
                self._release,
                message.version or "an earlier one",
            )
        self._node.handle(events.FromController(controller, message), time.monotonic())
        self._wake()

    async def _sweep(self) -> None:
        while self._config.allowance:
            await asyncio.to_thread(confining.sweep, self._config)
            await asyncio.sleep(_SWEEP_EVERY_S)

    async def _weigh_runs(self) -> None:
        while True:
            await asyncio.sleep(beats.wait_s(_WEIGH_EVERY_S))
            self._private_bytes = {run: pool.private_bytes() for run, pool in self._pools.items()}
            for pool in list(self._pools.values()):  # In a thread, since the disk may hang.
                await asyncio.to_thread(pool.disk_use.look)

    async def _keep_house(self) -> None:
        watchdog = Watchdog()
        while True:
            await asyncio.sleep(beats.wait_s(1))
            now = time.monotonic()
            pids = [pid for pool in self._pools.values() for pid in pool.watched(now)]
            watchdog.check([self._vault.process.pid, *pids], now)
            self._peers.watch(now)
            self._boards.trim()
            self._oom_kills.look()
