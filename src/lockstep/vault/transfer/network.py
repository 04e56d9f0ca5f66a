"""All that a vault asks of the network. The simulation replaces these two classes."""

import contextlib
import socket
import struct
import threading

from lockstep.errors import LockstepError
from lockstep.net import streams, tls
from lockstep.net.credentials import Credential
from lockstep.net.vault_client import VaultClient
from lockstep.protocol.record import Member

_BACKLOG = 4096
_TCP_INFO = struct.Struct("=3xB20xI28xI")  # tcpi_probes, tcpi_unacked, tcpi_last_ack_recv.


class Transport:
    """One link, before its handshake. For one thread, except `abort` and `silent_s`."""

    def __init__(self, connection: socket.socket, stream: streams.Stream) -> None:
        self.stream = stream
        self._socket = connection
        self._closing = threading.Lock()  # A closed descriptor's number may be another's by now.

    def silent_s(self) -> float:
        """For how long the other kernel has owed an acknowledgement.

        TCP_USER_TIMEOUT would also fire on a healthy peer whose slow disk keeps its window shut.
        """
        with self._closing, contextlib.suppress(OSError):
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            probes, unacknowledged, since_ms = _TCP_INFO.unpack(info)
            if unacknowledged or probes > 1:
                return float(since_ms / 1000)
        return 0.0

    def abort(self) -> None:
        """Makes the owner's reads and writes fail."""
        with self._closing, contextlib.suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        with self._closing:
            self.stream.close()
            self._socket.close()


class Network:
    def __init__(self, credential: Credential, address: tls.Address) -> None:
        self._credential = credential
        self._address = address
        self._secure_server = streams.opener(credential, server=True)

    def listen(self) -> int:
        """Returns the port."""
        family = socket.AF_INET6 if ":" in self._address[0] else socket.AF_INET
        try:
            self._listener = socket.create_server(self._address, family=family, backlog=_BACKLOG)
        except OSError as error:
            where = tls.format_address(*self._address)
            raise LockstepError(f"cannot listen on {where}: {error.strerror}") from None
        port: int = self._listener.getsockname()[1]
        return port

    def accept(self, timeout_s: float) -> Transport:
        """The link breaks when the other machine is silent for `timeout_s`."""
        connection, _ = self._listener.accept()
        tls.tune(connection, timeout_s)
        return Transport(connection, self._secure_server(connection))

    def connect(self, target: Member, timeout_s: float) -> Transport:
        """Only the kernel's part has a time limit. Probes each second feed `silent_s`."""
        secure = streams.opener(self._credential, server=False)
        connection = socket.create_connection((target.host, target.vault_port), timeout_s)
        connection.settimeout(None)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_NODELAY, socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.setsockopt(socket.IPPROTO_TCP, option, 1)
        return Transport(connection, secure(connection))

    def client(self, member: Member, timeout_s: float, connect_s: float) -> VaultClient:
        return VaultClient(self._credential, member, timeout_s, connect_s)
