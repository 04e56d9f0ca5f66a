"""Blocking links to vaults, over the simulated TCP. It stands in for `vault.transfer.network`."""

from lockstep.net.vault_client import VaultClient

_GIVE_UP_S = 10.0  # The kernel's nine probes, if the vault has not given up first.


class Link:
    """One end: a transport and its stream for a vault, and a socket for a `VaultClient`."""

    def __init__(self, threads):
        self.stream = self
        self.end = self.peer = None
        self._threads = threads
        self._inbox = bytearray()
        self._unsent = []
        self._waiters = []
        self._timeout_s = None

    def connect(self, network, member, timeout_s):
        threads, address = self._threads, (member.host, member.vault_port)
        threads.check()
        deadline = network.clock.now + timeout_s
        self.end = network.dial(threads.process, address, timeout_s, self.on_bytes, self.on_close)
        self.end.silence_s = _GIVE_UP_S
        threads.wait(self._waiters)
        if self.end.other is None:
            raise TimeoutError() if network.clock.now >= deadline else ConnectionRefusedError()
        self.peer = self.end.other.process.identity
        return self

    def accept(self, end, caller):
        self.end, self.peer = end, caller.identity
        end.on_message, end.on_close = self.on_bytes, self.on_close
        end.send(b"")  # The other end's `connect` returns.
        return self

    def on_bytes(self, data):
        self._inbox += data
        self._threads.wake(self._waiters)

    def on_close(self):
        self._threads.wake(self._waiters)

    def set_timeout(self, seconds):
        self._timeout_s = seconds

    def shake_hands(self):
        return self.peer

    def write(self, data):
        self._unsent.append(bytes(data))

    def flush(self):
        self._threads.check()
        if self.end.closed:
            raise BrokenPipeError()
        if self._unsent:
            self.end.send(b"".join(self._unsent))
            self._unsent.clear()

    def read(self, nbytes):
        while len(self._inbox) < nbytes:
            if self.end.closed:
                raise ConnectionResetError("the other side closed the link")
            if not self._threads.wait(self._waiters, self._timeout_s):
                raise TimeoutError("the other side is silent")
        data = self._inbox[:nbytes]
        del self._inbox[:nbytes]
        return data

    def fill(self, buffer):
        buffer[:] = self.read(len(buffer))
        return len(buffer)

    def silent_s(self):
        cut_at = self.end.cut_at
        return 0.0 if cut_at is None else self._threads.process.clock.now - cut_at

    def abort(self):
        self._inbox.clear()
        self.end.close(lose_unsent=True)

    def close(self):
        self.end.close()

    def sendall(self, data):
        self.write(data)
        self.flush()

    def makefile(self, mode):
        return self

    settimeout, readinto = set_timeout, fill


class Network:
    """As one process sees it."""

    def __init__(self, network, threads, port=None):
        self._network = network
        self._threads = threads
        self._port = port
        self._backlog = []
        self._waiters = []

    def listen(self):
        process = self._threads.process
        self._network.listeners[process.machine, self._port] = process
        return self._port

    def on_connection(self, end, caller):
        self._backlog.append(Link(self._threads).accept(end, caller))
        self._threads.wake(self._waiters)

    def accept(self, timeout_s):
        while not self._backlog:
            self._threads.wait(self._waiters)
        self._backlog[0].end.silence_s = timeout_s
        return self._backlog.pop(0)

    def connect(self, target, timeout_s):
        return Link(self._threads).connect(self._network, target, timeout_s)

    def client(self, member, timeout_s, connect_s=0.0):
        return _Client(self, member, timeout_s, connect_s)


class _Client(VaultClient):
    def _connect(self, network, connect_s):
        link = network.connect(self.member, connect_s or self._timeout_s)
        link.set_timeout(self._timeout_s)
        return link, link.peer
