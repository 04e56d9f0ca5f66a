"""Between a launcher and its ranks."""

import socket
from typing import TypeVar

from msgspec import Struct

from lockstep.net.frames import Codec
from lockstep.protocol import work
from lockstep.protocol.gang import RankReport
from lockstep.worker.gang.files.descriptors import OpenFile

T = TypeVar("T")


class Begin(Struct, tag=True, array_like=True):
    """From the launcher, before each turn."""

    step: int
    wants_state: bool
    is_replay: bool
    seat: int  # Where it gets memory. The ranks that begin on one row share it.
    rows: int
    all_are_idle: bool
    is_retry: bool
    is_probed: bool
    is_last: bool
    is_joining: bool


class Relaunch(Struct, tag=True, array_like=True):
    """For a lasting rank that has left `main`. The descriptors of the board follow."""

    attach: work.Attach
    launch_file: str  # The `Launch` is more than the socket of a sleeping rank takes.


class Parked(Struct, tag=True, array_like=True):
    report: RankReport
    uses_mpi: bool
    may_replay: bool
    is_steady: bool
    is_independent: bool
    is_linked: bool  # To other ranks, by MPI or by `connect`.
    program: int  # The process that makes its calls.
    has_children: bool
    open_files: list[OpenFile]  # Of the rank, and of that process.
    kept_open: list[bytes]
    idle: list[int] = []  # Workers that have no task.


class Leaving(Struct, tag=True, array_like=True):
    """It has left `main` before the steps ran out, and waits for the others."""

    has_exited: bool  # A process that ran in its place.


class Closing(Struct, tag=True, array_like=True):
    """It has broken out of its loop over the steps."""


class Exited(Struct, tag=True, array_like=True):
    """The process that ran in its place has failed."""

    code: int


class NeedsPmix(Struct, tag=True, array_like=True):
    """It is answered with environment variables."""

    library: str


class MarksFiles(Struct, tag=True, array_like=True):
    """For `Rank.mark_files`. It is answered with an empty dict."""


ToRank = Begin | Relaunch | work.Abandon | dict[str, str]
FromRank = Parked | Closing | Leaving | Exited | NeedsPmix | MarksFiles | work.Raised


def receive(link: socket.socket, codec: Codec[T]) -> T:
    """Reads no more than one message, so that the socket shows whether another waits."""

    def take(nbytes: int) -> bytearray:
        data = bytearray()
        while len(data) < nbytes:
            if not (more := link.recv(nbytes - len(data))):
                raise ConnectionResetError
            data += more
        return data

    return codec.read(take)
