"""Runs a function in namespaces of its own, where it may make hosts, cut links and mount disks.

It needs no privilege. Nothing in there reaches a real network, or outlives the function.
"""

import contextlib
import ctypes
import functools
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from lockstep.linux.syscalls import die_with_parent

_ROOT = Path(__file__).parents[2]
_UNSHARE = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
_PROBE = "ip link add name b type bridge; ip link add type veth; nft add table bridge t"
_INSIDE = "LOCKSTEP_TEST_SANDBOX"
_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)

OUTSIDE = "outside"
"""The host of the clients and the observers."""


@functools.cache
def available():
    if inside() or not shutil.which("unshare"):
        return inside()
    command = [*_UNSHARE, "sh", "-ec", _PROBE]
    return subprocess.run(command, env=_environment(), capture_output=True).returncode == 0


def inside():
    return _INSIDE in os.environ


def call(function, *arguments):
    """In a process of its own, which is in a sandbox if this machine allows one."""
    environment = _environment() | ({_INSIDE: "1"} if available() else {})
    with tempfile.NamedTemporaryFile() as reply:
        done = subprocess.run(
            [*(_UNSHARE if available() else ()), sys.executable, "-m", __spec__.name, reply.name],
            input=pickle.dumps((function, arguments)),
            env=environment,
            cwd=_ROOT,
            stderr=subprocess.PIPE,
            preexec_fn=functools.partial(die_with_parent, os.getpid()),
        )
        if done.returncode:
            raise AssertionError(done.stderr.decode(errors="replace"))
        return pickle.load(reply)


class Network:
    """A namespace for each host, joined by a bridge that silently drops what a cut forbids."""

    def __init__(self, hosts):
        assert inside()
        names = [OUTSIDE, *hosts]
        self.address = {name: f"192.0.2.{number}" for number, name in enumerate(names, 1)}
        self._spaces = {OUTSIDE: _own_namespace()}
        self._cuts = []
        self._configure("switch", OUTSIDE, "link add name switch type bridge")
        for host in hosts:
            _check(_libc.unshare(_CLONE_NEWNET))
            self._spaces[host] = _own_namespace()
            self._enter(OUTSIDE)
            space = f"/proc/{os.getpid()}/fd/{self._spaces[host]}"
            _ip(
                f"link add name to-{host} type veth peer name wire netns {space}",
                f"link set to-{host} master switch up",
            )
            with self.on(host):
                self._configure("wire", host)

    @contextlib.contextmanager
    def on(self, host):
        """Threads and processes that start in here belong to the host."""
        self._enter(host)
        try:
            yield
        finally:
            self._enter(OUTSIDE)

    @contextlib.contextmanager
    def cut(self, senders, receivers, both_ways=True):
        pairs = {(a, b) for a in senders for b in receivers if a != b}
        self._cuts.append(pairs := pairs | {(b, a) for a, b in pairs if both_ways})
        self._apply()
        try:
            yield
        finally:
            self._cuts.remove(pairs)
            self._apply()

    def _apply(self):
        pairs = ", ".join(
            f"{self.address[a]} . {self.address[b]}" for a, b in set().union(*self._cuts)
        )
        rules = f"ip saddr . ip daddr {{ {pairs} }} drop\n" if pairs else ""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0\n{rules}}}\n"
            for hook in ("prerouting", "output")
        )
        script = f"flush ruleset\ntable bridge cuts {{\n{chains}}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def _configure(self, device, host, *first):
        address = f"address add {self.address[host]}/24 dev {device}"
        _ip(*first, address, f"link set {device} up", "link set lo up")

    def _enter(self, host):
        _check(_libc.setns(self._spaces[host], _CLONE_NEWNET))


def mount_small_disk(folder, nbytes):
    assert inside()
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={nbytes}", "disk", folder], check=True)


def _serve(reply):
    """Ends abruptly, since observers may be waiting on links that will never answer."""
    if inside():
        _ip("link set lo up")
    function, arguments = pickle.load(sys.stdin.buffer)
    try:
        reply.write_bytes(pickle.dumps(function(*arguments)))
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def _environment():
    return os.environ | {"PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}


def _own_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def _check(status):
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


if __name__ == "__main__":
    _serve(Path(sys.argv[1]))
