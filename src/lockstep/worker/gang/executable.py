"""Runs a compiled program in a rank's place, and answers its calls of `lockstep.h`."""

import contextlib
import functools
import mmap
import os
import socket
import struct
import subprocess
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.linux import preload, syscalls
from lockstep.model.gang import Rank, RankStep
from lockstep.worker.gang import baton
from lockstep.worker.gang.files import descriptors
from lockstep.worker.gang.files.descriptors import OpenFile, State
from lockstep.worker.gang.files.timers import Setting
from lockstep.worker.gang.files.writes import RESTARTS

# As in `calls.c` and `lockstep.h`.
_HEADER, _REQUEST, _ANSWER = struct.Struct("112s8s2q15q"), struct.Struct("4q"), struct.Struct("q")
_BEGIN, _TIMERS = 0, 1 << 32
_CHECKPOINT, _STOP, _REPLAY = 1, 2, 4

_FILE = "file/"


class Died(Exception):
    """Its argument is the exit code."""


def execute(
    rank: Rank,
    command: Sequence[str],
    seat: tuple[int, int],
    seen: Callable[[int, bool, list[OpenFile]], None],
    settle: Callable[[int, Callable[[int], Setting]], None],
) -> None:
    """`seen` learns which process makes the calls, whether it uses MPI, and its open files.

    `settle` waits for that process's threads, and looks at its timers.
    """
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    for end in (ours, theirs):
        end.setblocking(True)  # The program may have set a default time-out.
    exchange = _Exchange(rank)
    fds = [theirs.fileno(), exchange.fd, seat[0]]
    given = (*fds, seat[1], rank.first_step, exchange.restore(), exchange.folder)
    for fd in fds:
        os.set_inheritable(fd, True)
    with baton.kept():  # Only one of the two processes is ever awake.
        variables = (
            os.environ | preload.environment() | {"LOCKSTEP_RANK": " ".join(map(str, given))}
        )
        follow = functools.partial(syscalls.die_with_parent, os.getpid())
        child = subprocess.Popen(command, close_fds=False, env=variables, preexec_fn=follow)
        theirs.close()
        request = ours.recv(_REQUEST.size)
    step = None
    while request:
        kind, nbytes, pid, uses_mpi = _REQUEST.unpack(request)
        if kind == _BEGIN:
            settle(pid, functools.partial(_read_timer, ours))
        seen(pid, bool(uses_mpi), _open_files(pid, ours, rank) if kind == _BEGIN else [])
        if kind == _BEGIN:
            step = rank.begin_step()
        else:
            if step:
                exchange.save(step, nbytes)
            rank.end_step()
        request = b""
        flags = _CHECKPOINT * step.wants_state | _REPLAY * step.is_replay if step else _STOP
        with baton.kept(), contextlib.suppress(ConnectionError):
            ours.send(_ANSWER.pack(flags))
            request = ours.recv(_REQUEST.size)
    if code := child.wait():
        raise Died(code)


def _read_timer(program: socket.socket, timer: int) -> Setting:
    """Only a timer's own process can read it."""
    with baton.kept(), contextlib.suppress(ConnectionError):
        program.send(_ANSWER.pack(~(_TIMERS + timer)))
        if reply := program.recv(_REQUEST.size):
            return Setting(*_REQUEST.unpack(reply)[:3])
    return Setting(0, 0, 0)


def _open_files(pid: int, program: socket.socket, rank: Rank) -> list[OpenFile]:
    """The program has just flushed its streams, and waits for an answer."""
    files = descriptors.written_by(pid, rank.scratch.parent.resolve())
    with baton.kept(), contextlib.suppress(ConnectionError):
        for each in files:
            program.send(_ANSWER.pack(~each.fd))
            if (reply := program.recv(_REQUEST.size)) and _REQUEST.unpack(reply)[0]:
                each.state = State.FLUSHED
    return files


class _Exchange:
    """A file in memory for the arrays, and a folder for the restart files."""

    def __init__(self, rank: Rank) -> None:
        self.fd = syscalls.shared_memory("lockstep-arrays", 0)
        self.folder = rank.scratch / f"{RESTARTS}{rank.number}"
        self.folder.mkdir()
        self._restored = rank.restored
        self._mapped: mmap.mmap | bytes = b""

    def restore(self) -> int:
        """Returns the bytes of the arrays."""
        with open(self.fd, "wb", closefd=False) as file:
            for name, value in self._restored.items():
                if name.startswith(_FILE):
                    (self.folder / name.removeprefix(_FILE)).write_bytes(value)
                else:
                    sizes = (value.nbytes, value.ndim, *value.shape, *[0] * (15 - value.ndim))
                    file.write(_HEADER.pack(name.encode(), value.dtype.str[1:].encode(), *sizes))
                    file.write(value.data)
            return file.tell()

    def save(self, step: RankStep, nbytes: int) -> None:
        for name, array in self._arrays(nbytes):
            step.save(name, array)
        for path in sorted(self.folder.iterdir()) if step.wants_state else ():
            step.save_state(_FILE + path.name, np.fromfile(path, np.uint8))

    def _arrays(self, end: int) -> Iterator[tuple[str, NDArray[Any]]]:
        if end > len(self._mapped):
            self._mapped = mmap.mmap(self.fd, end)
        at = 0
        while at < end:
            name, dtype, nbytes, axes, *shape = _HEADER.unpack_from(self._mapped, at)
            name, dtype = (each.rstrip(b"\0").decode() for each in (name, dtype))
            yield name, np.ndarray(shape[:axes], dtype, self._mapped, at + _HEADER.size)
            at += _HEADER.size + nbytes
