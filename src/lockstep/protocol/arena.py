"""The shared memory of one attempt at a run, which a node's agent, vault and workers all map."""

from msgspec import Struct

ALIGNMENT = 64


class Source(Struct, array_like=True, frozen=True):
    """Where to open it. The agent keeps both descriptors while any request refers to them."""

    agent: str  # Its name in /proc.
    serial: int  # Descriptors are used again, and this number is not.
    board_fd: int
    arena_fd: int

    @property
    def board(self) -> bytes:
        return f"/proc/{self.agent}/fd/{self.board_fd}".encode()

    @property
    def arena(self) -> bytes:
        return f"/proc/{self.agent}/fd/{self.arena_fd}".encode()


def aligned(nbytes: int) -> int:
    return -(-nbytes // ALIGNMENT) * ALIGNMENT
