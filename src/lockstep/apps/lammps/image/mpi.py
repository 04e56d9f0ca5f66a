"""Calls the MPI library that LAMMPS was built with: one with MPICH's interface, or Open MPI."""

import ctypes
from collections.abc import Sequence
from ctypes import c_size_t
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.lammps.image.relocated import address_of

_CONSTANTS = {  # Open MPI's symbol for each, and MPICH's number.
    "ompi_mpi_comm_world": 0x44000000,
    "ompi_mpi_comm_null": 0x04000000,
    "ompi_request_null": 0x2C000000,
    "ompi_mpi_byte": 0x4C00010D,
    "ompi_mpi_int64_t": 0x4C00083A,
    "ompi_mpi_op_sum": 0x58000003,
}
_BLOCKING = (
    *("Allgather", "Allgatherv", "Allreduce", "Alltoall", "Alltoallv", "Barrier", "Bcast"),
    *("Gather", "Gatherv", "Recv", "Reduce", "Reduce_scatter", "Rsend", "Scan", "Scatter"),
    *("Scatterv", "Send"),
)


class Mpi:
    """Handles are plain numbers here, whether the library takes them as `int` or as pointers."""

    def __init__(self, lammps: ctypes.CDLL, native: ctypes.CDLL) -> None:
        self._library, self.native = lammps, native
        self.handle: Any = c_size_t
        if hasattr(lammps, "ompi_mpi_comm_world"):
            values = [address_of(lammps[name]) for name in _CONSTANTS]
        elif lammps.lammps_config_has_mpi_support() == ctypes.sizeof(ctypes.c_uint):
            self.handle, values = ctypes.c_uint, [*_CONSTANTS.values()]
        else:
            raise ProgramError("this LAMMPS has neither Open MPI nor an MPI that is like MPICH")
        self.world, self.no_communicator, self.no_request, self.byte, self.int64, self.sum = values
        self.no_status, self.any_source = (0, -1) if self.handle is c_size_t else (1, -2)
        self.variable("no_request").value = self.no_request
        self.variable("no_status").value = self.no_status

    def variable(self, name: str) -> c_size_t:
        """One of mpi.c."""
        return c_size_t.in_dll(self.native, name)

    def never_block(self) -> None:
        """From now on mpi.c begins each call that would block, and does the waiting itself."""
        for name in _BLOCKING:
            twin = self._library[f"MPI_I{name.lower()}"]
            self.variable(f"begin_MPI_{name}").value = address_of(twin)

    def call(self, name: str, *arguments: Any, heeds_alarm: bool = False) -> None:
        """Takes numbers, arrays and ctypes's pointers. MPI ends the process at an error."""
        plain = (each.ctypes.data if isinstance(each, np.ndarray) else each for each in arguments)
        library, prefix = (self.native, "hook_") if heeds_alarm else (self._library, "")
        function = getattr(library, f"{prefix}MPI_{name}")
        function(*(c_size_t(each) if isinstance(each, int) else each for each in plain))

    def get(self, name: str, *arguments: Any, kind: Any = None) -> int:
        """The handle, or the value of another `kind`, that the last argument receives."""
        result = (kind or self.handle)()
        self.call(name, *arguments, ctypes.byref(result))
        return int(result.value)

    def free(self, kind: str, handle: int) -> int:
        """Returns the null handle of that kind."""
        self.call(f"{kind}_free", ctypes.byref(place := self.handle(handle)))
        return int(place.value)

    def communicator_of(self, members: Sequence[int] | NDArray[Any]) -> int:
        """Only they take part in making it."""
        everyone = self.get("Comm_group", self.world)
        group = self.get("Group_incl", everyone, len(members), np.array(members, np.intc))
        made = self.get("Comm_create_group", self.world, group, 0)
        for each in (group, everyone):
            self.free("Group", each)
        return made

    def members_of(self, communicator: int) -> NDArray[np.intc]:
        group, everyone = (self.get("Comm_group", each) for each in (communicator, self.world))
        own = np.arange(self.get("Group_size", group, kind=ctypes.c_int), dtype=np.intc)
        self.call("Group_translate_ranks", group, len(own), own, everyone, members := own.copy())
        for each in (group, everyone):
            self.free("Group", each)
        return members
