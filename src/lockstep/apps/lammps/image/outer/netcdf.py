"""Gives `dump netcdf` a stream of `Files` in place of each of the library's open files.

The library closes its own at the end of each step, and opens it again for the next frame. Such a
file only grows, but for the count of frames in its header.
"""

import ctypes
import functools
import os
from ctypes import c_int, c_int64
from typing import Any

from lockstep.apps.lammps.image.outer.host import Host, callback

PREFIX = "nc_"
_WORDS = 8  # More than any function takes that LAMMPS calls. None is a float.
_WRITE, _NOT_OURS = 1, -33  # NC_WRITE and NC_EBADID.


class NetCdf:
    def __init__(self, host: Host, library: ctypes.CDLL) -> None:
        self._host, self._library = host, library
        self._open: dict[int, c_int] = {}  # By their streams' slots.

    def callbacks(self, imports: list[str]) -> dict[str, Any]:
        names = (name for name in imports if name.startswith(PREFIX))
        act = functools.partial(functools.partial, self._call)
        return {e: callback(self._host, act(e), _WORDS, failure=_NOT_OURS) for e in names} | {
            "nc_strerror": getattr(self._library, "nc_strerror", None)
        }

    def _call(self, name: str, first: int, *rest: int) -> int:
        files = self._host.files
        if name in ("nc_create", "nc_open"):
            given = os.fsdecode(ctypes.string_at(first))
            slot = files.open_for_library(given, "w" if name == "nc_create" else "a")
            c_int.from_address(rest[1]).value = slot
            return self._attach(slot, name, c_int(rest[0]).value)
        if name == "nc_close":
            return files.close_slot(c_int(first).value)
        if (slot := c_int(first).value) not in self._open:
            self._attach(slot, "nc_open", _WRITE)
        return int(self._library[name](self._open[slot], *map(c_int64, rest)))

    def _attach(self, slot: int, opener: str, mode: int) -> int:
        path, number = self._host.files.lend_to_library(slot, lambda: self._close(slot)), c_int()
        if not (status := self._library[opener](os.fsencode(path), mode, ctypes.byref(number))):
            self._open[slot] = number
        return int(status)

    def _close(self, slot: int) -> bool:
        return slot not in self._open or not self._library.nc_close(self._open.pop(slot))
