"""Turns a crash of LAMMPS into an error of the script, so that its step's files are published.

The rank's life goes on within the signal's handler. See journal/correcting-failed-scripts.md.
"""

import contextlib
import ctypes
import os
import signal
from collections.abc import Iterator
from ctypes import CFUNCTYPE, POINTER, c_int, c_uint64, c_void_p

from lockstep.apps.lammps.image import hooks, ranks
from lockstep.apps.lammps.image.relocated import address_of, libc

_SIGNALS = (signal.SIGSEGV, signal.SIGFPE, signal.SIGABRT)  # SIGBUS and SIGILL tell of the machine.
_SA_SIGINFO, _SA_NODEFER = 4, 0x40000000
_CODE_AT, _SENDER_AT = 2, 4  # In `siginfo_t`. The code is positive unless a process has sent it.


class _Action(ctypes.Structure):
    _fields_ = (("handler", c_void_p), ("mask", c_uint64 * 16), ("flags", c_int), ("_", c_void_p))


_earlier: dict[int, _Action] = {}


@contextlib.contextmanager
def caught(is_wanted: bool) -> Iterator[None]:
    action = _Action(address_of(_on_signal), flags=_SA_SIGINFO | _SA_NODEFER)
    for number in _SIGNALS if is_wanted else ():
        _earlier[number] = _Action()
        libc.sigaction(number, ctypes.byref(action), ctypes.byref(_earlier[number]))
    try:
        yield
    finally:
        stop_catching()


def stop_catching() -> None:
    while _earlier:
        number, action = _earlier.popitem()
        libc.sigaction(number, ctypes.byref(action), None)


@CFUNCTYPE(None, c_int, POINTER(c_int))  # type: ignore[untyped-decorator]
def _on_signal(number: int, details: "ctypes._Pointer[c_int]") -> None:
    stop_catching()
    is_own = details[_CODE_AT] > 0 or details[_SENDER_AT] == os.getpid()
    if is_own and ranks.blame:
        hooks.hooked().native.drop_exit_handlers()  # A crash calls none.
        ranks.crash(f"LAMMPS has crashed ({signal.strsignal(number)})")
    signal.raise_signal(number)
