"""Gives LAMMPS stand-ins for the plans of MKL's Fourier transforms, which no image can hold.

A stand-in is a recipe in LAMMPS's heap: its length, the arguments that made it, and its settings.
"""

import ctypes
import functools
from ctypes import CFUNCTYPE, POINTER, c_int, c_long, c_void_p
from typing import Any

_RECIPE_WORDS = 32
_PRECISIONS = {"s": 35, "d": 36}  # DFTI_SINGLE and DFTI_DOUBLE.
_Recipe = POINTER(c_long)


def callbacks(mkl: ctypes.CDLL, native: ctypes.CDLL) -> dict[str, Any]:
    """C functions that take the place of MKL's."""
    allocate = CFUNCTYPE(_Recipe, c_long, c_long)(("hook_calloc", native))

    def append(recipe: Any, *words: int) -> int:
        for word in words:
            recipe[0] += 1
            recipe[recipe[0]] = word
        return 0

    def create(precision: int, place: Any, domain: int, length: int) -> int:
        place[0] = allocate(_RECIPE_WORDS, ctypes.sizeof(c_long))
        return append(place[0], precision, domain, 1, length)

    def free(place: Any) -> int:
        native.hook_free(place[0])
        return 0

    @functools.cache
    def plan_of(*words: int) -> c_void_p:
        mkl.DftiCreateDescriptor(ctypes.byref(plan := c_void_p()), *map(c_long, words[:4]))
        for name, value in zip(words[4::2], words[5::2], strict=True):
            mkl.DftiSetValue(plan, name, c_long(value))
        mkl.DftiCommitDescriptor(plan)
        return plan

    def compute(name: str, recipe: Any, data: int) -> int:
        return int(getattr(mkl, name)(plan_of(*recipe[1 : recipe[0] + 1]), c_void_p(data)))

    creating = CFUNCTYPE(c_long, POINTER(_Recipe), c_int, c_int)
    computing = CFUNCTYPE(c_long, _Recipe, c_void_p)
    return {
        **{
            f"DftiCreateDescriptor_{letter}_1d": creating(functools.partial(create, precision))
            for letter, precision in _PRECISIONS.items()
        },
        **{
            name: computing(functools.partial(compute, name))
            for name in ("DftiComputeForward", "DftiComputeBackward")
        },
        "DftiSetValue": CFUNCTYPE(c_long, _Recipe, c_int, c_int)(append),
        "DftiCommitDescriptor": native.hook_nothing,
        "DftiFreeDescriptor": CFUNCTYPE(c_long, POINTER(_Recipe))(free),
    }
