"""Real ledgers to test against, each member under its own supervisor."""

import asyncio
import contextlib
import time

import psutil

from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import open_ledger
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from tests.cluster.rig import alive, free_ports
from tests.waiting import eventually


class Etcd:
    def __init__(self, folder, size=3, program=None):
        self.folder, self.program = folder, program
        self.authority = Authority(folder / "authority")
        self.credential = Credential(self.authority.issue(Role.CONTROLLER, "c0"))
        first = free_ports(3 * size)
        self.endpoints = [f"127.0.0.1:{first + 3 * number}" for number in range(size)]
        self.url = f"etcd://{','.join(self.endpoints)}"
        self._running = {}

    def __enter__(self):
        self.start(*range(len(self.endpoints)))
        return self

    def __exit__(self, *_):
        self.stop(*self._running)

    def data(self, number):
        return self.folder / f"member-{number}"

    def start(self, *numbers):
        for number in numbers:
            options = {
                "members": ",".join(self.endpoints),
                "number": number,
                "bind": "127.0.0.1",
                "data": self.data(number),
                "program": self.program,
                "credential": self.authority.issue(Role.ETCD, f"e{number}", "127.0.0.1"),
            }
            service = Service(f"etcd-{number}", Tier.LEDGER, arguments("etcd", options))
            self._running[number] = Supervisor([service], self.folder / "logs").__enter__()

    def stop(self, *numbers):
        for number in numbers:
            supervisor = self._running.pop(number)
            inner = []
            for pid in supervisor.pids().values():
                with contextlib.suppress(psutil.NoSuchProcess):
                    inner += psutil.Process(pid).children()
            supervisor.__exit__()
            eventually(lambda inner=inner: not alive(inner))

    def process(self, number):
        (pid,) = self._running[number].pids().values()
        (etcd,) = psutil.Process(pid).children()
        return etcd

    def open(self, suffix=""):
        return closing(open_ledger(self.url + suffix, self.credential))


@contextlib.asynccontextmanager
async def closing(ledger):
    try:
        yield ledger
    finally:
        await ledger.close()


async def patiently(call, *arguments):
    deadline = time.monotonic() + 90
    while True:
        try:
            return await call(*arguments)
        except Unavailable:
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.02)


async def statuses(ledger):
    """Each member's status, once all serve the same etcd."""
    gateway = ledger.gateway

    async def attempt():
        if len(await gateway.serving(2)) < len(gateway.endpoints):
            raise Unavailable("not all members serve")
        return [await gateway.post(each, "maintenance/status", {}) for each in gateway.endpoints]

    return await patiently(attempt)
