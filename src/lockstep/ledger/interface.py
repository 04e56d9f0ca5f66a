"""All that a controller asks of consensus: a linearizable read, and compare-and-set."""

from collections.abc import Mapping
from typing import Protocol


class Unavailable(Exception):
    """The ledger did not answer in time. A swap may still land, now or later."""


class Ledger(Protocol):
    async def read(self, prefix: str) -> dict[str, bytes]:
        """Every key that starts with `prefix`, each as of some instant during the call.

        That is enough for a new leader, since nobody else can change the keys that it loads.
        """

    async def swap(
        self, expect: Mapping[str, bytes | None], put: Mapping[str, bytes | None]
    ) -> bool:
        """Atomically and durably writes `put` if every key has its expected value.

        `None` stands for an absent key. With nothing to put, it only compares.
        To remove a key that ends in "/" is to remove all that start with it.
        """

    async def maintain(self) -> str:
        """Keeps the ledger's size bounded, or returns a warning. Call it every few seconds."""

    async def close(self) -> None: ...
