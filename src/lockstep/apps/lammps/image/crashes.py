"""Turns a crash of LAMMPS into an error of the script, so that its step's files are published.

The rank's life goes on within the signal's handler. See journal/correcting-failed-scripts.md.
"""

import contextlib
import ctypes
import signal
from collections.abc import Iterator
from ctypes import CFUNCTYPE, POINTER, c_int, c_uint64, c_void_p

from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.image.relocated import address_of, libc

_SIGNALS = (signal.SIGSEGV, signal.SIGFPE)  # SIGBUS and SIGILL tell of the machine.
_SA_SIGINFO, _SA_NODEFER = 4, 0x40000000
_CODE_AT = 2  # In `siginfo_t`. It is positive unless a process has sent the signal.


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


def in_place_of(name: str) -> "ctypes._CFunctionType":
    """`exit` or `abort`, by which some packages give up."""

    def end(status: int) -> None:
        if _earlier:
            ranks.crash(f"LAMMPS has crashed (a call of `{name}`)")
        getattr(libc, name)(status)

    return CFUNCTYPE(None, c_int)(end)


@CFUNCTYPE(None, c_int, POINTER(c_int))  # type: ignore[untyped-decorator]
def _on_signal(number: int, details: "ctypes._Pointer[c_int]") -> None:
    stop_catching()
    if details[_CODE_AT] > 0 and ranks.blame:
        ranks.crash(f"LAMMPS has crashed ({signal.strsignal(number)})")
    signal.raise_signal(number)
