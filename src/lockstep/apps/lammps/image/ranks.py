"""The ranks that compute one LAMMPS together. Until it joins some, this process is the only one.

Every rank makes the same calls of this module in the same order, but for `ask`.
"""

import ctypes
import os
import pickle
import re
import sys
from collections.abc import Callable
from typing import Any, NamedTuple, NoReturn, TypeVar

import numpy as np

from lockstep import ProgramError
from lockstep.apps.lammps.image.alarm import Alarm
from lockstep.apps.lammps.image.mpi import Mpi

Value = TypeVar("Value")
_MESSAGE_BYTES = 1 << 30  # MPI counts in `int`.
_ANSWERS = 1  # Their tag.


class _Joined(NamedTuple):
    mpi: Mpi
    number: int
    size: int
    world: int
    spare: int  # A communicator on which no call is ever left unfinished.
    alarm: Alarm


_joined: _Joined | None = None

when_torn: Callable[[str], NoReturn] = sys.exit
"""Takes over on every rank after an error of only some, whose message it gets. LAMMPS is then
amid a call of MPI, whose buffers lie on the stack, and so must never go on or unwind."""
answer: Callable[[str], Any] = str
"""Of a question that another rank has asked. It is called while this one waits in MPI."""
blame: list[str] = []
"""What is being executed, for that message. The last one counts."""


def join(mpi: Mpi, world: int) -> None:
    global _joined
    number, size = (mpi.get(name, world, kind=ctypes.c_int) for name in ("Comm_rank", "Comm_size"))
    own, spare = (mpi.get("Comm_dup", world) for _ in range(2))
    alarm = Alarm(mpi, world, number, size, fail, _answer)
    _joined = _Joined(mpi, number, size, own, spare, alarm)


def number() -> int:
    return _joined.number if _joined else 0


def count() -> int:
    return _joined.size if _joined else 1


def fail(message: str = "", is_crash: bool = False) -> str:
    """For an error that other ranks may not have met. It returns only if all have."""
    global _joined
    if not _joined:
        return when_torn("".join([*blame[-1:], message])) if is_crash else message
    (before := _joined).alarm.sound()
    _joined, common = before._replace(world=before.spare), re.sub(r" on proc \d+", "", message)
    told = gather((common, message and "".join([*blame[-1:], message])))
    first = next((full for _, full in told if full), "")
    is_torn, first = broadcast((any(each != common for each, _ in told), first))
    before.alarm.reset()
    broadcast(gather(None))  # Or it might drop a question of a rank that has gone on.
    if is_torn or is_crash:
        when_torn(first)
    _joined = before
    return common


def crash(message: str) -> None:
    fail(message, is_crash=True)


def own_error(message: str) -> ProgramError:
    return ProgramError(fail(message))


def total(own: int) -> int:
    if not _joined:
        return own
    mpi, numbers = _joined.mpi, np.array([own, 0], np.int64)
    among = _joined.world
    mpi.call("Allreduce", numbers, numbers[1:], 1, mpi.int64, mpi.sum, among, heeds_alarm=True)
    return int(numbers[1])


def anywhere(is_so: bool) -> bool:
    return total(is_so) > 0


def broadcast(value: Value) -> Value:
    """That of rank 0."""
    if not _joined:
        return value
    if _joined.number:
        value = _receive("Bcast", 0)
    else:
        _send(value, "Bcast", 0)
    return value


def gather(value: Value) -> list[Value]:
    """Rank 0 gets every rank's, and the others get none."""
    if number():
        _send(value, "Send", 0, 0)
        return []
    status = np.zeros(8, np.int64)
    return [value, *(_receive("Recv", rank, 0, after=(status,)) for rank in range(1, count()))]


def reduce(combine: Callable[[Value, Value], Value], value: Value) -> Value:
    """Along a tree, in the order of the ranks. Only rank 0 gets that of all."""
    span, status = 1, np.zeros(8, np.int64)
    while span < count() and not number() & span:
        if number() + span < count():
            value = combine(value, _receive("Recv", number() + span, 0, after=(status,)))
        span *= 2
    if number():
        _send(value, "Send", number() - span, 0)
    return value


def ask(rank: int, question: str) -> Any:
    """Its `answer`, which comes once it waits for any rank."""
    assert _joined is not None
    _joined.alarm.ask(rank, os.fsencode(question))
    found = _receive("Recv", rank, _ANSWERS, after=(np.zeros(8, np.int64),))
    if isinstance(found, Exception):
        raise found
    return found


def _answer(asker: int, question: bytes) -> None:
    if not _joined or _joined.world == _joined.spare:  # The asker has given up since.
        return
    try:
        found = answer(os.fsdecode(question))
    except Exception as error:  # It cannot pass through MPI.
        found = error
    _send(found, "Send", asker, _ANSWERS)


def _send(value: Any, name: str, *to: int) -> None:
    data = np.frombuffer(pickle.dumps(value, pickle.HIGHEST_PROTOCOL), np.uint8)
    for each in (np.array([len(data)]), data):
        _move(each, name, to)


def _receive(name: str, *source: int, after: tuple[Any, ...] = ()) -> Any:
    _move(size := np.array([0]), name, source, after)
    _move(data := np.empty(size[0], np.uint8), name, source, after)
    return pickle.loads(data.data)


def _move(array: Any, name: str, peer: tuple[int, ...], after: tuple[Any, ...] = ()) -> None:
    assert _joined is not None
    mpi, world = _joined.mpi, _joined.world
    for start in range(0, array.nbytes, _MESSAGE_BYTES):
        part = array.view(np.uint8)[start : start + _MESSAGE_BYTES]
        mpi.call(
            name,
            part,
            len(part),
            mpi.byte,
            *peer,
            world,
            *after,
            heeds_alarm=world != _joined.spare,
        )
