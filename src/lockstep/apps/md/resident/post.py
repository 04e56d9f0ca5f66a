"""One worker's links to the workers in the same seat of the other domains."""

import os
import time
from collections.abc import Mapping
from typing import Any, NoReturn

_LENGTH_BYTES = 8
_PATIENCE_S = 30.0

Transfer = tuple[int, memoryview]
"""A domain, and the bytes that go to it or come from it."""


class Post:
    def __init__(self, links: Mapping[int, Any]) -> None:
        self.links, self.waited_s = links, 0.0
        self._unsent: list[Transfer] = []

    def swap(self, messages: Mapping[int, bytes]) -> dict[int, bytearray]:
        """For messages whose lengths only their senders know."""
        framed = {to: len(each).to_bytes(_LENGTH_BYTES) + each for to, each in messages.items()}
        self._unsent = _transfers(framed)
        lengths = {other: bytearray(_LENGTH_BYTES) for other in messages}
        self._receive(_transfers(lengths), flush=False)
        answers = {other: bytearray(int.from_bytes(each)) for other, each in lengths.items()}
        self._receive(_transfers(answers), flush=True)
        return answers

    def renew_keys(self) -> None:
        for link in self.links.values():
            link.renew_key()

    def _receive(self, wanted: list[Transfer], flush: bool) -> None:
        while wanted or (flush and self._unsent):
            began, before = time.perf_counter(), _bytes_in(wanted + self._unsent)
            try:
                unsent = [(to, data[self.links[to].send(data) :]) for to, data in self._unsent]
                wanted = [(at, room[self.links[at].receive_into(room) :]) for at, room in wanted]
            except OSError as error:
                await_recovery(error)
            self._unsent, wanted = ([each for each in left if each[1]] for left in (unsent, wanted))
            if before and _bytes_in(wanted + self._unsent) == before:
                os.sched_yield()
                self.waited_s += time.perf_counter() - began


def await_recovery(error: OSError) -> NoReturn:
    """A link breaks when a node or a rank is lost. The runtime sees that, and ends this gang."""
    time.sleep(_PATIENCE_S)
    raise error


def _transfers(buffers: Mapping[int, bytes | bytearray]) -> list[Transfer]:
    return [(domain, memoryview(each)) for domain, each in buffers.items()]


def _bytes_in(transfers: list[Transfer]) -> int:
    return sum(len(data) for _, data in transfers)
