"""One worker's links to the workers in the same seat of the other domains."""

import ctypes
import ssl
import time
from collections.abc import Mapping
from typing import Any, NoReturn

_LENGTH_BYTES = 8
_PATIENCE_S = 30.0

_give_way = ctypes.CDLL(None).sched_yield

Transfer = tuple[int, memoryview]
"""A domain, and the bytes that go to it or come from it."""


class Post:
    def __init__(self, links: Mapping[int, ssl.SSLSocket]) -> None:
        self.links, self.waited_s = links, 0.0
        self._unsent: list[Transfer] = []
        for link in links.values():
            link.setblocking(False)

    def send(self, messages: list[Transfer]) -> None:
        """Never waits. `receive` sends what is left."""
        self._unsent = self._pump(messages, ssl.SSLSocket.send)

    def receive(self, wanted: list[Transfer], flush: bool = True) -> None:
        left = self._pump(wanted, ssl.SSLSocket.recv_into)
        while left or (flush and self._unsent):
            began, before = time.perf_counter(), _bytes_in(left + self._unsent)
            _give_way()
            self.send(self._unsent)
            left = self._pump(left, ssl.SSLSocket.recv_into)
            if _bytes_in(left + self._unsent) == before:
                self.waited_s += time.perf_counter() - began

    def swap(self, messages: Mapping[int, bytes]) -> dict[int, bytearray]:
        """For messages whose lengths only their senders know."""
        framed = {to: len(each).to_bytes(_LENGTH_BYTES) + each for to, each in messages.items()}
        self.send(_transfers(framed))
        lengths = {other: bytearray(_LENGTH_BYTES) for other in messages}
        self.receive(_transfers(lengths), flush=False)
        answers = {other: bytearray(int.from_bytes(each)) for other, each in lengths.items()}
        self.receive(_transfers(answers))
        return answers

    def _pump(self, transfers: list[Transfer], move: Any) -> list[Transfer]:
        left = []
        for domain, data in transfers:
            try:
                while data:
                    if not (moved := move(self.links[domain], data)):
                        raise ConnectionResetError("another rank has closed its link")
                    data = data[moved:]
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                left.append((domain, data))
            except OSError as error:
                await_recovery(error)
        return left


def await_recovery(error: OSError) -> NoReturn:
    """A link breaks when a node or a rank is lost. The runtime sees that, and ends this gang."""
    time.sleep(_PATIENCE_S)
    raise error


def _transfers(buffers: Mapping[int, bytes | bytearray]) -> list[Transfer]:
    return [(domain, memoryview(each)) for domain, each in buffers.items()]


def _bytes_in(transfers: list[Transfer]) -> int:
    return sum(len(data) for _, data in transfers)
