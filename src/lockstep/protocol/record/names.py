"""How records and messages name a leader's term, a node's process, and a copy on a disk."""

from enum import IntEnum

from msgspec import Struct


class Term(Struct, frozen=True):
    """One leader's time in office."""

    ledger: str = ""  # The ledger's random id. Another one means that the ledger was lost.
    epoch: int = 0
    holder: str = ""  # Random, so that a restored ledger cannot repeat a term.
    rebuilt_in: int = 0  # The last epoch that began because a node knew of a forgotten one.


class Member(Struct, frozen=True, array_like=True, gc=False):
    """One life of a node process."""

    name: str
    machine: str
    incarnation: int
    host: str
    port: int  # The agent's, for other agents.
    vault_port: int


class Kind(IntEnum):
    PIECE = 0  # One partition's part of a snapshot.
    CARRY = 1  # The state that one partition's analysis hands to the next step.
    RESULT = 2  # Always of partition 0, with one blob named "result".
    KEPT = 3  # A piece that stays until the run is deleted. The analysis of its step stores it.
    WRITTEN = 4  # One partition's share of the files of a step's result. It stays as long.

    @property
    def has_homes(self) -> bool:
        return self not in (Kind.PIECE, Kind.CARRY)


class Key(Struct, frozen=True, array_like=True, order=True, gc=False):
    """Names something that is kept on disk. `generation` is the one that made it."""

    run: str
    step: int
    kind: Kind
    partition: int
    generation: int


class Copy(Struct, frozen=True, array_like=True, gc=False):
    """A checksummed, fsynced copy on one node."""

    key: Key
    digest: bytes  # `graph.digest_of` its blobs.
    nbytes: int  # The room that its blobs need in an arena, each aligned.
