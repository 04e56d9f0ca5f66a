"""Puts LAMMPS in the state in which it executes the commands of `run ... every`."""

import contextlib
import ctypes
from collections.abc import Iterator
from ctypes import c_double, c_int, c_int64
from typing import NamedTuple

from lockstep import ProgramError


class Span(NamedTuple):
    """The timesteps of a run, and those over which its ramps go."""

    first: int
    last: int
    start: int
    stop: int


class Update(ctypes.Structure):
    """The fields of LAMMPS's class, from `ntimestep` on."""

    _fields_ = (
        ("ntimestep", c_int64),
        *(("nsteps", c_int), ("whichflag", c_int), ("atime", c_double), ("atimestep", c_int64)),
        ("span", c_int64 * 4),
    )


@contextlib.contextmanager
def amid(span: Span, ntimestep: int, atimestep: int) -> Iterator[Update]:
    """Takes the addresses of two of the fields. The caller raises `whichflag`."""
    if atimestep - ntimestep != Update.atimestep.offset:
        raise ProgramError("`every` cannot run with this build of LAMMPS: use a loop of runs")
    update = Update.from_address(ntimestep)
    update.span[:] = span
    try:
        yield update
    finally:
        update.whichflag, update.span[:] = 0, [0] * 4
