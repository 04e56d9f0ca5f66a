"""Gives LAMMPS stand-ins for the communicators, types and operations that it makes.

A real handle is valid in one process. An image holds the stand-in, and a recipe to make it again.
"""

import ctypes
import functools
import itertools
import zlib
from ctypes import CFUNCTYPE, POINTER, c_int, c_size_t, c_void_p
from typing import Any

import numpy as np
from msgspec import Struct

from lockstep.apps.lammps.image.mpi import Mpi

WORLD = 0x7FEC0000
"""The first stand-in, for all ranks of one LAMMPS. A stored format."""
_SLOTS = 1 << 16  # More than MPI has communicators.


class Recipe(Struct):
    kind: str  # As the names of MPI's functions begin.
    serial: int  # The members of a communicator meet if all make theirs in this order.
    arguments: tuple[int, ...] = ()  # A type's size, or an operation's function and flag.
    members: bytes = b""  # Compressed differences, which are nearly all the same.


class Handles:
    def __init__(self, mpi: Mpi, world: int, none: int) -> None:
        """`none` is what LAMMPS takes for MPI_COMM_NULL."""
        self._mpi, self._none, self._serial = mpi, none, 0
        self._recipes: dict[int, Recipe] = {}  # By their slots.
        self._made = (c_size_t * _SLOTS)(world)
        self._real = CFUNCTYPE(c_size_t, c_size_t)(("real_handle", mpi.native))
        mpi.variable("made_handles").value = ctypes.addressof(self._made)
        mpi.variable("first_made").value = WORLD
        mpi.variable("made_count").value = _SLOTS

    def callbacks(self) -> dict[str, Any]:
        """C functions that take the place of MPI's."""
        handle = self._mpi.handle

        def of(function: Any, first: str, *kinds: Any) -> Any:
            return CFUNCTYPE(c_int, *kinds, POINTER(handle))(functools.partial(function, first))

        return {
            "MPI_Comm_dup": of(self._derive, "Comm_dup", handle),
            "MPI_Comm_create": of(self._derive, "Comm_create", handle, handle),
            "MPI_Comm_split": of(self._derive, "Comm_split", handle, c_int, c_int),
            "MPI_Op_create": of(self._create, "Op", c_void_p, c_int),
            "MPI_Type_contiguous": of(self._repeat, "Type", c_int, handle),
            "MPI_Type_commit": of(self._commit, "Type_commit"),
            **{f"MPI_{kind}_free": of(self._free, kind) for kind in ("Comm", "Op", "Type")},
            "MPI_Get_processor_name": CFUNCTYPE(c_int, c_void_p, POINTER(c_int))(_name_no_machine),
        }

    def save(self) -> dict[int, Recipe]:
        for slot, recipe in self._recipes.items():
            if recipe.kind == "Comm" and not recipe.members:
                members = self._mpi.members_of(self._made[slot]).astype(np.int64)
                recipe.members = zlib.compress(np.diff(members, prepend=0).tobytes())
        return dict(self._recipes)

    def load(self, recipes: dict[int, Recipe]) -> None:
        """All ranks call it together. What has lived since the image was saved stays."""
        for slot, recipe in self._recipes.items():
            if recipes.get(slot) != recipe:
                self._mpi.free(recipe.kind, self._made[slot])
        for slot, recipe in sorted(recipes.items(), key=lambda each: each[1].serial):
            if self._recipes.get(slot) != recipe:
                self._made[slot] = self._make(recipe)
            self._serial = max(self._serial, recipe.serial)
        self._recipes = dict(recipes)

    def _make(self, recipe: Recipe) -> int:
        mpi = self._mpi
        if recipe.kind == "Comm":
            differences = np.frombuffer(zlib.decompress(recipe.members), np.int64)
            return mpi.communicator_of(differences.cumsum())
        if recipe.kind == "Op":
            return mpi.get("Op_create", *recipe.arguments)
        made = mpi.handle(mpi.get("Type_contiguous", *recipe.arguments, mpi.byte))
        mpi.call("Type_commit", ctypes.byref(made))
        return int(made.value)

    def _stand_in(self, made: int, kind: str, *arguments: int) -> int:
        slot = next(each for each in itertools.count(1) if each not in self._recipes)
        self._serial += 1
        self._recipes[slot], self._made[slot] = Recipe(kind, self._serial, arguments), made
        return WORLD + slot

    def _derive(self, name: str, parent: int, *rest: Any) -> int:
        self._mpi.call("Barrier", parent, heeds_alarm=True)  # The next call cannot.
        made = self._mpi.get(name, self._real(parent), *rest[:-1])
        rest[-1][0] = (
            self._none if made == self._mpi.no_communicator else self._stand_in(made, "Comm")
        )
        return 0

    def _create(self, kind: str, *rest: Any) -> int:
        rest[-1][0] = self._stand_in(self._make(Recipe(kind, 0, rest[:-1])), kind, *rest[:-1])
        return 0

    def _repeat(self, kind: str, count: int, element: int, result: Any) -> int:
        size = self._mpi.get("Type_size", self._real(element), kind=c_int)
        return self._create(kind, count * size, result)

    def _commit(self, name: str, place: Any) -> int:
        if place[0] - WORLD not in self._recipes:  # `fix bond/react` makes some for one call.
            self._mpi.call(name, place)
        return 0

    def _free(self, kind: str, place: Any) -> int:
        self._recipes.pop(place[0] - WORLD, None)
        null = self._mpi.free(kind, self._real(place[0]))
        place[0] = self._none if kind == "Comm" else null
        return 0


def _name_no_machine(name: int, length: Any) -> int:
    """Or `processors grid numa` would divide the box by where the ranks happen to be."""
    ctypes.memmove(name, b"node\0", 5)
    length[0] = 4
    return 0
