"""What a node has to work with."""

from dataclasses import dataclass

from lockstep.board import Space


@dataclass(frozen=True)
class Hardware:
    cpus: tuple[int, ...]  # One for each row of the core table.
    memory_bytes: int
    version: str
    virtual: bool = False
    unix_offset_s: float = 0.0  # Turns the node's clock into Unix time, for traces.
    boards: Space | None = None  # None where tasks run in this process.
    processor: str = ""  # Its type, for people.
