"""A cluster of real processes, each of which can be killed, frozen or given another disk."""

import contextlib
import shutil
import signal
import subprocess
from collections import Counter
from dataclasses import dataclass

import psutil

import lockstep
from lockstep.client import access
from lockstep.cluster.local.local import crowd_niceness
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.net.tls import parse_address
from tests.cluster.rig import alive, free_ports
from tests.faults import sandbox
from tests.processes import freeze, send
from tests.waiting import eventually

_SMALL_DISK_BYTES = 96 << 20
_SMALL_ETCD_DISK_BYTES = 400 << 20  # Its logs take 128 MB, and twice that after it rejoins.


@dataclass(frozen=True)
class Shape:
    ledger: str = "etcd"  # Three members and three controllers, or else SQLite and two.
    nodes: int = 4
    cores: int = 2
    cpus: tuple[int, ...] = ()  # One for each node. Without them the cores are virtual.
    nodes_per_machine: int = 1
    shared_hosts: bool = False  # The first nodes' hosts also run a controller and a member.
    racks: str = ""  # A letter for each machine. By default each machine has its own.
    small_disks: bool = False
    confined: bool = False

    def rack(self, machine):
        """Racks of one machine are named so that h0 and h1 are mates, then h2 and h3, and so on."""
        return self.racks[machine] if self.racks else f"row-{machine % 2}-rack-{machine}"


class Lab:
    """Nodes are n0, n1, ...; controllers c0, c1, ...; the ledger's members m0, m1, ..."""

    def __init__(self, folder, shape):
        self.folder, self.shape = folder, shape
        etcd = shape.ledger == "etcd"
        self.nodes = [f"n{number}" for number in range(shape.nodes)]
        self.controllers = [f"c{number}" for number in range(3 if etcd else 2)]
        self.members = [f"m{number}" for number in range(3 if etcd else 1)]
        self.host = {n: f"h{i // shape.nodes_per_machine}" for i, n in enumerate(self.nodes)}
        for name in self.controllers + self.members:
            self.host[name] = f"h{name[1:]}" if shape.shared_hosts else name
        hosts = sorted(set(self.host.values()))
        self.network = sandbox.Network(hosts) if sandbox.inside() else None
        first = free_ports(3 * len(self.host))
        self._port = {name: first + 3 * number for number, name in enumerate(self.host)}
        self.ledger_url = f"{'etcd' if etcd else 'ledger'}://{self._endpoints(self.members)}"
        self.authority = Authority(folder / "authority")
        self.access = folder / "access.pem"
        admin = self.authority.issue(Role.ADMIN, "tester").read_bytes()
        access.write(self.access, [self.endpoint(each) for each in self.controllers], admin)
        self.cluster = lockstep.connect(self.access)
        self.detours = {}  # By node: what it is given as the controllers' addresses.
        self._supervisors = {}
        self._downs, self._freezes = Counter(), Counter()

    def __enter__(self):
        for name in self.nodes + self.members if self.shape.small_disks else ():
            is_etcd = name in self.members and self.shape.ledger == "etcd"
            nbytes = _SMALL_ETCD_DISK_BYTES if is_etcd else _SMALL_DISK_BYTES
            sandbox.mount_small_disk(self.disk(name).parent, nbytes)
        for name in self.host:
            self._start(name)
        return self

    def __exit__(self, *_):
        self._halt(list(self._supervisors))

    def endpoint(self, name):
        address = self.network.address[self.host[name]] if self.network else "127.0.0.1"
        return parse_address(f"{address}:{self._port[name]}")

    def disk(self, name):
        return self.folder / "disks" / name / "data"

    def on_host_of(self, name):
        return [each for each, host in self.host.items() if host == self.host[name]]

    def processes(self, *names):
        """Each one's own process, and then all that it started."""
        found = []
        for name in set(names) & set(self._supervisors):
            for pid in self._supervisors[name].pids().values():
                with contextlib.suppress(psutil.Error):
                    found += [process := psutil.Process(pid), *process.children(recursive=True)]
        return found

    @contextlib.contextmanager
    def down(self, *names):
        """Kills them at once, and starts them again at the end."""
        self._halt([name for name in names if not self._downs[name]])
        self._downs.update(names)
        yield
        self._downs.subtract(names)
        for name in names:
            if not self._downs[name]:
                self._start(name)

    @contextlib.contextmanager
    def frozen(self, processes):
        self._freezes.update(processes)
        send(processes, signal.SIGSTOP)
        yield
        self._freezes.subtract(processes)
        send([each for each in processes if not self._freezes[each]], signal.SIGCONT)

    def cut(self, senders, receivers, both_ways=True):
        """Between the hosts of these processes. `sandbox.OUTSIDE` stands for the clients."""
        ends = ([self.host.get(name, name) for name in end] for end in (senders, receivers))
        return self.network.cut(*ends, both_ways)

    def back_up(self, name):
        shutil.rmtree(self.folder / f"backup-{name}", ignore_errors=True)
        with self.frozen(freeze(self.processes(name))):
            _copy(self.disk(name), self.folder / f"backup-{name}")

    def replace_disk(self, name, old):
        """With an empty one, or with its backup."""
        assert self._downs[name]
        shutil.rmtree(self.disk(name), ignore_errors=True)
        if old:
            _copy(self.folder / f"backup-{name}", self.disk(name))

    def _start(self, name):
        command, options = self._command(name)
        niceness = crowd_niceness(len(self.nodes)) if name in self.nodes else 0
        service = Service(name, Tier.NODE, arguments(command, options), niceness)
        with self.network.on(self.host[name]) if self.network else contextlib.nullcontext():
            self._supervisors[name] = Supervisor([service], self.folder / "logs").__enter__()

    def _halt(self, names):
        processes = self.processes(*names)
        send(processes, signal.SIGSTOP)  # So that none of them sees another die.
        send(processes, signal.SIGKILL)
        for name in names:
            self._supervisors.pop(name).__exit__()
        eventually(lambda: not alive(processes))

    def _command(self, name):
        address, port = self.endpoint(name)
        issue, number = self.authority.issue, int(name[1:])
        if name in self.nodes:
            return "node", {
                "name": name,
                "machine": self.host[name],
                "rack": self.shape.rack(number // self.shape.nodes_per_machine),
                "data": self.disk(name),
                "credential": issue(Role.NODE, name),
                "controllers": self.detours.get(name) or self._endpoints(self.controllers),
                "host": address,
                "port": port,
                "vault-port": port + 1,
                "cores": self.shape.cores,
                "cpus": self.shape.cpus[number] if self.shape.cpus else None,
                "virtual-cores": not self.shape.cpus,
                "confine": "{}" if self.shape.confined else None,
            }
        listen = {"listen": f"{address}:{port}"}
        if name in self.controllers:
            own = {"name": name, "credential": issue(Role.CONTROLLER, name)}
            return "controller", own | listen | {"ledger": self.ledger_url}
        own = {"credential": issue(Role.ETCD, name, address)}
        if self.shape.ledger == "sqlite":
            self.disk(name).mkdir(parents=True, exist_ok=True)
            return "ledger", own | listen | {"file": self.disk(name) / "ledger.sqlite"}
        place = {"members": self._endpoints(self.members), "number": number, "bind": address}
        return "etcd", own | place | {"data": self.disk(name)}

    def _endpoints(self, names):
        return ",".join("{}:{}".format(*self.endpoint(name)) for name in names)


def _copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
