"""A cluster of processes on this machine, whose nodes stand in for machines."""

import contextlib
import getpass
import os
import socket
import time
from collections.abc import Mapping
from pathlib import Path

from lockstep.client.access import Access
from lockstep.cluster.daemon import claim
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.controller.core.consensus.election import VACANT_KEY
from lockstep.errors import LockstepError
from lockstep.ledger.sqlite import try_to_put
from lockstep.linux import landlock
from lockstep.linux.cpus import block_memory_bytes, free_cpus, usable_cpus
from lockstep.locks import remove_unheld
from lockstep.net.authority import NAME, Authority
from lockstep.net.credentials import Credential, Role
from lockstep.net.tls import Address, format_address
from lockstep.output.folder import LocalShape
from lockstep.protocol.confinement import NO_LANDLOCK, Allowance
from lockstep.protocol.gang import SHELF_VARIABLE, WORKING_PREFIX, WRITTEN_VARIABLE
from lockstep.protocol.releases import ONE_OFF_VARIABLE

LOOPBACK = "127.0.0.1"
NODES_MAX = 4096
_CROWD_PER_CPU = 8
_NODE_BYTES_MIN = 64 << 20  # Room for a few workers' slabs, among hundreds of virtual nodes.
_CPU_WAIT_S = 3.0
"""The workers of a cluster that was just killed take a moment to let go of their cores."""


class LocalCluster:
    """A context manager. Entering starts the processes, and does not wait for them.

    `slow` gives nodes, by number, a factor by which they are slower. `data` takes the nodes'
    folders in place of `state`. `ledger` is the URL of one to use in place of the cluster's own.
    The controllers listen on `ports`, if those are free. The last node has `last_cores`, if given.
    `written` gets the files from the working folders of a gang's ranks.
    """

    controllers: list[Address]
    credential: Credential  # An administrator's.
    authority: Authority

    def __init__(
        self,
        state: Path,
        nodes: int,
        cores: int,
        virtual: bool = False,
        slow: Mapping[int, float] | None = None,
        data: Path | None = None,
        ledger: str | None = None,
        ports: tuple[int, int] = (0, 0),
        last_cores: int | None = None,
        confine: bool = False,
        written: Path | None = None,
        is_one_off: bool = False,
    ) -> None:
        if confine and not landlock.is_available():
            raise LockstepError(NO_LANDLOCK)
        if nodes < 2:
            raise LockstepError(
                "a cluster needs at least 2 nodes, because every step is saved on two of them"
            )
        if nodes > NODES_MAX:
            raise LockstepError(f"a local cluster can have {NODES_MAX:,} nodes, not {nodes:,}")
        if cores < 1:
            raise LockstepError("each node needs at least 1 core")
        self.slow = dict(slow or {})
        for number, factor in self.slow.items():
            if not (0 <= number < nodes and 1 <= factor < float("inf")):
                raise LockstepError(
                    f"cannot slow node {number} by {factor:g}: the nodes are 0 to {nodes - 1}, "
                    "and a factor is at least 1"
                )
        self.state = state.absolute()
        self.folders = (data or state).absolute() / "nodes"
        self.nodes, self.cores, self.virtual = nodes, cores, virtual
        self._node_cores = LocalShape(nodes, cores, virtual, last_cores).node_cores
        self._allowance = (
            Allowance(hidden=(str(self.state), str(self.folders))) if confine else None
        )
        self._ledger = ledger
        self._ports = ports
        self._variables = {WRITTEN_VARIABLE: str(written.absolute()) if written else ""}
        self._variables[SHELF_VARIABLE] = str(self.folders.with_name("packs")) if written else ""
        self._variables[ONE_OFF_VARIABLE] = "1" if is_one_off else ""
        self._held = contextlib.ExitStack()

    def __enter__(self) -> "LocalCluster":
        with contextlib.ExitStack() as held:
            held.enter_context(claim(self.state))
            cpus = [] if self.virtual else _reserve_cpus(self._node_cores, held)
            self.authority = Authority(self.state / "authority")
            self.credential = Credential(self.authority.issue(Role.ADMIN, account_name()))
            self.controllers = [reserve_port(held, port) for port in self._ports]
            held.callback(self._remove_working_folders)
            services = self._control_services(held) + self._node_services(cpus)
            self._supervisor = held.enter_context(
                Supervisor(services, self.state / "logs", self._variables)
            )
            self._held = held.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._held.close()

    @property
    def access(self) -> Access:
        return Access(tuple(self.controllers), self.credential)

    def check(self) -> None:
        """Raises `LockstepError` if a process keeps failing to start. Call it while waiting."""
        self._supervisor.check()

    def pids(self) -> dict[str, int]:
        """By name: ledger, controller-0, controller-1, node-000 and so on."""
        return self._supervisor.pids()

    def _remove_working_folders(self) -> None:
        """Those of ranks that a stop has killed."""
        remove_unheld(self.folders.glob(f"*/runs/*/bundles/*/{WORKING_PREFIX}*"))

    def _control_services(self, held: contextlib.ExitStack) -> list[Service]:
        services, ledger = [], self._ledger
        if ledger is None:
            address = format_address(*reserve_port(held))
            try_to_put(file := self.state / "ledger.sqlite", VACANT_KEY)  # No lease to wait out.
            options = {
                "file": file,
                "listen": address,
                "credential": self.authority.issue(Role.ETCD, "ledger"),
            }
            services.append(Service("ledger", Tier.LEDGER, arguments("ledger", options)))
            ledger = f"ledger://{address}"
        for number, listen in enumerate(self.controllers):
            name = f"controller-{number}"
            options = {
                "name": name,
                "listen": format_address(*listen),
                "ledger": ledger,
                "credential": self.authority.issue(Role.CONTROLLER, name),
            }
            services.append(Service(name, Tier.CONTROLLER, arguments("controller", options)))
        return services

    def _node_services(self, cpus: list[int]) -> list[Service]:
        working = {f"node-{number:03}": number for number in range(self.nodes)}
        # What an earlier, larger cluster saved must stay within reach.
        earlier = sorted({folder.name for folder in self.folders.glob("node-*/")} - set(working))
        services = []
        memory_bytes = max(block_memory_bytes() // self.nodes, _NODE_BYTES_MIN)
        for name in [*working, *earlier]:
            options: dict[str, object] = {
                "name": name,
                "machine": name.replace("node", "stand-in"),
                "data": self.folders / name,
                "credential": self.authority.issue(Role.NODE, name),
                "controllers": ",".join(format_address(*each) for each in self.controllers),
                "virtual-cores": self.virtual,
                "cores": self._node_cores[working[name]] if name in working else 0,
                "memory-bytes": memory_bytes,
                "confine": self._allowance,
            }
            if (number := working.get(name)) is not None:
                own = cpus[number * self.cores :][: self._node_cores[number]]
                options["cpus"] = ",".join(map(str, own)) or None
                options["slowdown"] = self.slow.get(number)
            niceness = crowd_niceness(self.nodes)
            services.append(Service(name, Tier.NODE, arguments("node", options), niceness))
        return services


def crowd_niceness(nodes: int) -> int:
    """Among hundreds of busy nodes, a controller's fair share is too small to keep its lease."""
    return 15 if nodes > _CROWD_PER_CPU * len(os.sched_getaffinity(0)) else 0


def account_name() -> str:
    with contextlib.suppress(KeyError, OSError):  # Containers often run nameless accounts.
        if NAME.fullmatch(name := getpass.getuser()):
            return name
    return "owner"


def reserve_port(held: contextlib.ExitStack, preferred: int = 0) -> Address:
    """A socket that is bound but never listens keeps the port for a server, across restarts."""
    keeper = held.enter_context(socket.socket())
    keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        keeper.bind((LOOPBACK, preferred))
    except OSError:
        keeper.bind((LOOPBACK, 0))
    return LOOPBACK, keeper.getsockname()[1]


def _reserve_cpus(node_cores: list[int], held: contextlib.ExitStack) -> list[int]:
    """Nodes lock their cores only once they run, so launchers also tell each other."""
    nodes, cores = len(node_cores), node_cores[0]
    wanted, usable = sum(node_cores), len(usable_cpus())
    need = f"{nodes} nodes of {cores} {'core' if cores == 1 else 'cores'} need {wanted} cores"
    if wanted > usable:
        raise LockstepError(f"{need}, but this machine has {usable} that Lockstep may use")
    deadline = time.monotonic() + _CPU_WAIT_S
    while True:
        with contextlib.ExitStack() as tokens:
            cpus = []
            for cpu in free_cpus():
                with contextlib.suppress(OSError):
                    token = tokens.enter_context(socket.socket(socket.AF_UNIX))
                    token.bind(f"\0lockstep-local-cpu-{cpu}")
                    cpus.append(cpu)
                if len(cpus) == wanted:
                    held.enter_context(tokens.pop_all())
                    return cpus
        if time.monotonic() > deadline:
            raise LockstepError(
                f"{need}, but other Lockstep nodes leave only {len(cpus)} of {usable} free"
            )
        time.sleep(0.1)
