"""What a node has to work with."""

from collections.abc import Callable
from dataclasses import dataclass

from lockstep.board import Board
from lockstep.protocol.checkpoints import SharedFolder


@dataclass(frozen=True)
class Hardware:
    cpus: tuple[int, ...]  # One for each row of the core table.
    memory_bytes: int
    version: str
    virtual: bool = False
    unix_offset_s: float = 0.0  # Turns the node's clock into Unix time, for traces.
    make_board: Callable[[int], Board] = Board  # Given the number of rows.
    processor: str = ""  # Its type, for people.
    rack: str = ""
    checkpoints: SharedFolder | None = None
    is_one_off: bool = False  # Its cluster ends with a command or a Slurm job.
