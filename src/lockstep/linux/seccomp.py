"""Linux's seccomp, by which a process filters its own and its children's system calls, for good."""

import ctypes
import errno
import fcntl
import os
import platform
import struct
from collections.abc import Iterable
from typing import NamedTuple

_libc = ctypes.CDLL(None, use_errno=True)

_ARCHITECTURES = {"x86_64": 0xC000003E, "aarch64": 0xC00000B7}
_NUMBERS = {  # On each of those.
    "fcntl": (72, 25),
    "get_robust_list": (274, 100),
    "io_uring_setup": (425, 425),
    "ioctl": (16, 29),
    "kill": (62, 129),
    "open": (2, 0xFFFF),
    "openat": (257, 56),
    "openat2": (437, 437),
    "pidfd_send_signal": (424, 424),
    "rt_sigqueueinfo": (129, 138),
    "rt_tgsigqueueinfo": (297, 240),
    "seccomp": (317, 277),
    "setpgid": (109, 154),
    "socket": (41, 198),
    "tgkill": (234, 131),
    "tkill": (200, 130),
    "truncate": (76, 45),
}
_X32 = 0x40000000
_LOAD, _AND, _IF_EQUAL, _IF_AT_LEAST, _RETURN = 0x20, 0x54, 0x15, 0x35, 0x06
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT = 0, 4, 16
_FAIL, _ASK, _ALLOW = 0x50000, 0x7FC00000, 0x7FFF0000
_SET_FILTER, _KEEP_SPECULATION, _NEW_LISTENER = 1, 4, 8
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_QUESTION, _ANSWER = struct.Struct("QI4xi12x" + "i4x" * 6), struct.Struct("QqiI")
_ALL_BITS = 0xFFFFFFFF


class Argument(NamedTuple):
    """A condition on the lower half of one."""

    at: int
    value: int
    mask: int = _ALL_BITS


class Rule(NamedTuple):
    call: str
    error: int | None  # With None, the listener is asked.
    conditions: tuple[Argument, ...] = ()


class Question(NamedTuple):
    id: int
    thread: int
    call: str
    arguments: list[int]


def is_available() -> bool:
    return platform.machine() in _ARCHITECTURES


def restrict(rules: Iterable[Rule]) -> int:
    """Returns the listener's descriptor, if a rule needs one. Calls of other ABIs all fail."""
    unknown, flags = (_RETURN, 0, 0, _FAIL | errno.ENOSYS), _KEEP_SPECULATION
    code = [(_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, _ARCHITECTURES[platform.machine()])]
    code += [unknown, (_LOAD, 0, 0, _NUMBER_AT), (_IF_AT_LEAST, 0, 1, _X32), unknown]
    for rule in rules:
        flags |= _NEW_LISTENER * (rule.error is None)
        tests = [(_NUMBER_AT, _number(rule.call), _ALL_BITS)]
        tests += [(_ARGUMENTS_AT + 8 * at, value, mask) for at, value, mask in rule.conditions]
        rest = [(_RETURN, 0, 0, _ASK if rule.error is None else _FAIL | rule.error)]
        for at, value, mask in reversed(tests):
            rest[:0] = [(_LOAD, 0, 0, at), (_AND, 0, 0, mask), (_IF_EQUAL, 0, len(rest), value)]
        code += rest
    code.append((_RETURN, 0, 0, _ALLOW))
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    return call(
        "seccomp", _SET_FILTER, flags, struct.pack("HP", len(code), ctypes.addressof(packed))
    )


def next_question(listener: int) -> Question:
    """Its thread waits for the answer. Both raise `OSError` if a signal has interrupted that."""
    fcntl.ioctl(listener, _RECEIVE, data := bytearray(_QUESTION.size))
    id, thread, number, *arguments = _QUESTION.unpack(data)
    return Question(
        id, thread, next(each for each in _NUMBERS if _number(each) == number), arguments
    )


def answer(listener: int, question: Question, is_allowed: bool) -> None:
    verdict = (0, _CONTINUE) if is_allowed else (-errno.EPERM, 0)
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(question.id, 0, *verdict))


def call(name: str, *arguments: object) -> int:
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    if (result := int(_libc.syscall(_number(name), *words))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _number(name: str) -> int:
    return _NUMBERS[name][[*_ARCHITECTURES].index(platform.machine())]
