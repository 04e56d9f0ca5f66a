"""Gives each stream a descriptor that follows from its slot, so an image may hold the number.

See journal/descriptors-in-images.md.
"""

import contextlib
import ctypes
import fcntl
import functools
import os

_USUAL_LIMIT = 1024  # On open files. The first slots count down from it, away from the others.
_SLOTS_BELOW_LIMIT = 512
_RESERVED_SLOTS = 32  # A rank's sockets may later fill the whole range.
_NUMBER_AT = 112  # In a FILE of glibc.


def number_of(slot: int) -> int:
    """A stored format."""
    if slot < _SLOTS_BELOW_LIMIT:
        return _USUAL_LIMIT - 1 - slot
    return _USUAL_LIMIT + slot - _SLOTS_BELOW_LIMIT


class Numbers:
    """Those of one process. A stand-in that takes no write holds a reserved one that is unused."""

    def __init__(self) -> None:
        self._stand_in, writer = os.pipe()
        os.close(writer)
        for slot in range(_RESERVED_SLOTS):
            self.reserve(slot)

    def reserve(self, slot: int) -> None:
        if slot < _RESERVED_SLOTS:
            self._take(number_of(slot), self._stand_in)

    def give(self, slot: int, stream: int) -> None:
        """Moves a new `FILE` to its slot's number, unless another file has that."""
        field = ctypes.c_int.from_address(stream + _NUMBER_AT)
        if self._take(number_of(slot), field.value):
            os.close(field.value)
            field.value = number_of(slot)

    def is_unused(self, number: int) -> bool:
        """Whether it is reserved, and no stream has it."""
        with contextlib.suppress(OSError):
            return number != self._stand_in and os.path.sameopenfile(number, self._stand_in)
        return False

    def _take(self, number: int, descriptor: int) -> bool:
        if self.is_unused(number):
            os.dup2(descriptor, number, inheritable=False)
            return True
        with contextlib.suppress(OSError):  # It is above the limit.
            if (given := fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, number)) == number:
                return True
            os.close(given)
        return False


numbers = functools.cache(Numbers)
