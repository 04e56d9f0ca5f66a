"""What a place for copies offers. Pieces and carried state go on shelves, results in archives."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Generic, Protocol, TypeVar

from lockstep.protocol.bulk import Chunk, Damaged, Manifest, describe
from lockstep.protocol.record import Key
from lockstep.vault.rules import Urgency


class Missing(Damaged):
    def __init__(self, key: Key) -> None:
        super().__init__(f"{describe(key)} is not on this disk")


class Unreadable(Damaged):
    """The disk gave an error. That may pass, so the bytes stay until a good copy replaces them."""

    def __init__(self, key: Key, error: OSError) -> None:
        super().__init__(f"{describe(key)}: {error.strerror or error}")


class Slot(Protocol):
    """Room for one copy. A disk that is full or fails raises `OSError`."""

    data_offset: int  # Where in a file its bytes will begin.

    def write(self, chunk: Chunk) -> None: ...

    def release(self) -> None:
        """Always called last. A copy that was not committed leaves no trace."""


S = TypeVar("S", bound=Slot)


class Store(ABC, Generic[S]):
    @abstractmethod
    def holds(self, manifest: Manifest) -> bool:
        """Whether storing this copy again can be skipped."""

    @abstractmethod
    def reserve(self, manifest: Manifest, urgency: Urgency) -> S: ...

    @abstractmethod
    def commit(self, slots: Sequence[S]) -> None:
        """Makes filled slots durable, and then readable."""

    @abstractmethod
    def read(self, key: Key) -> AbstractContextManager[tuple[Manifest, Iterator[Chunk]]]:
        """A bad copy raises `Damaged`, at the latest after its last chunk, and is dropped.

        `Unreadable` and `OSError` mean that there may well be a good one.
        """

    def unlisted(self, keys: list[Key]) -> list[Key]:
        """Those of `keys`, which it lacks, for which a read may be worth a try."""
        return keys

    @contextlib.contextmanager
    def reading_ahead(self, keys: list[Key]) -> Iterator[None]:
        """These are about to be read."""
        yield

    def verify(self, key: Key) -> Manifest:
        with self.read(key) as (manifest, chunks):
            for _ in chunks:
                pass
        return manifest
