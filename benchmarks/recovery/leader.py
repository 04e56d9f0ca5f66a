"""The leader's longest turn in one recovery of a large run.

A real controller, with its TLS and its ledger, inherits a run in mid-step. Its nodes are stand-ins
in another process, which answer at once and compute nothing.
"""

import asyncio
import contextlib
import functools
import math
import multiprocessing
import time
from pathlib import Path
from typing import Any

import msgspec

from lockstep import service
from lockstep.cluster.local.local import LOOPBACK, reserve_port
from lockstep.controller.core.runs.stored import RUNS_PREFIX
from lockstep.controller.server import ControllerConfig, _Server
from lockstep.ledger.sqlite import SqliteLedger
from lockstep.net import dial
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.protocol import control
from lockstep.protocol.layout import Layout, Topology, pack_indices
from lockstep.protocol.record import (
    Copy,
    Key,
    Kind,
    Member,
    Phase,
    Plan,
    RunRecord,
    RunSpec,
    SavedStep,
)
from lockstep.release import release

_RUN, _DIGEST, _CORES = "run", bytes(16), 32
_HELD = {Kind.PIECE: (9, 10, 11, 12), Kind.CARRY: (9, 10)}  # The ledger knows of step 10.


def measure(nodes: int, partitions: int, lost: int, folder: Path) -> dict[str, Any]:
    """`lost` nodes, each of another pair, never answer."""
    record, authority = _record(nodes, partitions), Authority(folder / "authority")
    value = {RUNS_PREFIX + _RUN: msgspec.msgpack.encode(record)}
    asyncio.run(SqliteLedger(folder / "ledger").swap({}, value))
    with contextlib.ExitStack() as held:
        _, port = reserve_port(held)
        alive = [m for at, m in enumerate(record.plan.members) if at % 2 or at >= 2 * lost]
        credentials = {each: authority.issue(Role.NODE, each.name) for each in alive}
        ready = multiprocessing.Event()
        crowd = multiprocessing.Process(target=_stand_in, args=(record, credentials, port, ready))
        crowd.start()
        held.callback(crowd.kill)
        ready.wait()
        credential = authority.issue(Role.CONTROLLER, "leader")
        config = ControllerConfig("leader", LOOPBACK, port, credential, f"sqlite:{folder}/ledger")
        turns: list[float] = []
        service.run(lambda: _lead(_Server(config), turns))
    row = {"nodes": nodes, "partitions": partitions, "lost": lost}
    return row | {"longest_turn_s": round(max(turns), 3), "cpu_s": round(sum(turns), 2)}


async def _lead(server: _Server, turns: list[float]) -> None:
    """A turn is the CPU time of one round of the event loop, from the loss until all is mended."""
    serving, record, before = asyncio.create_task(server.run()), None, 0.0
    while not (record and record.saving and record.attempt > 1):
        await asyncio.sleep(0.001)
        if leader := server._core.leader:
            record = leader.registry.runs[_RUN].record
        if record and record.generation > 1:
            turns.append(time.thread_time() - before)
        before = time.thread_time()
    serving.cancel()


def _record(nodes: int, partitions: int) -> RunRecord:
    names = tuple(f"node-{index:03}" for index in range(nodes))
    owners = pack_indices(partition * nodes // partitions for partition in range(partitions))
    layout = Layout(0, names, owners, tuple(names[index ^ 1] for index in range(nodes)))
    members = tuple(Member(name, name, 1, LOOPBACK, 1, 2) for name in names)
    side = 1 << int(math.log2(partitions)) // 3
    topology = Topology((partitions // side**2, side, side))
    return RunRecord(
        id=_RUN,
        user="user",
        submitted_at=0,
        spec=RunSpec(name=_RUN, bundle=bytes(16), partitions=partitions, steps=100),
        phase=Phase.RUNNING,
        generation=1,
        attempt=1,
        saved=10,
        published=9,
        eras=((0, 1),),
        live=(SavedStep(10, 1, _DIGEST),),
        keepers=names[-2:],
        archives=names[-2:],
        plan=Plan(1, members, names, (layout,), topology=topology),
    )


def _stand_in(record: RunRecord, credentials: dict[Member, Path], port: int, ready: Any) -> None:
    async def serve() -> None:
        nodes = [_Node(record, member, Credential(path)) for member, path in credentials.items()]
        ready.set()
        await asyncio.gather(*(node.serve(port) for node in nodes))

    service.run(serve)


class _Node:
    def __init__(self, record: RunRecord, me: Member, credential: Credential) -> None:
        layout = record.plan.layouts[0]
        held = (*layout.partitions_of[me.name], *layout.partitions_of[layout.partner_of[me.name]])
        keys = (Key(_RUN, n, kind, p, 1) for kind in _HELD for n in _HELD[kind] for p in held)
        self._copies = control.Holding.of(Copy(key, _DIGEST, 1) for key in keys)
        self._hello = control.Hello(me, _release(), _CORES, 1 << 36, 1 << 40, {_RUN: record.mark})
        self._credential = credential
        self._link: Link[Any] = Link(Codec(control.ToNode), self._answer)
        self._generation = 1
        credential.client_context()

    async def serve(self, port: int) -> None:
        while not await dial.dial(self._link, self._credential, LOOPBACK, port, Role.CONTROLLER, 9):
            self._link = Link(self._link.codec, self._answer)
            await asyncio.sleep(0.1)
        idle = (control.Gauge(), control.Gauge())
        for nonce in range(1, 1 << 30):
            meter = control.Meter(
                _RUN, self._generation, True, 10, idle, control.Counters(), 0, None, 0
            )
            self._link.send(control.Present(self._hello.member.name))
            self._link.send(control.Report(nonce, 1.0, [meter], control.Disk(1 << 40)))
            await asyncio.sleep(control.REPORT_EVERY_S)

    def _answer(self, message: control.ToNode) -> None:
        if isinstance(message, control.Leading):
            self._link.send(self._hello)
        elif isinstance(message, control.Order) and (record := message.record).generation > 1:
            new, self._generation = record.generation > self._generation, record.generation
            if new:
                self._link.send(control.Inventory(_RUN, record.generation, self._copies, False))
            elif record.phase is Phase.RUNNING:
                self._link.send(control.Duplicated(_RUN, record.generation, True, record.reach))


_release = functools.cache(release)
