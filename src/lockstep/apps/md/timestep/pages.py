"""The pages of the arrays that a crew shares."""

import ctypes
import mmap
import os

import numpy as np

from lockstep.apps.kernels.kernel import Array

HUGE = 2 << 20
_COLLAPSE, _FIXED = 25, 0x10  # Linux's numbers.
_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_LIBC.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long
_LIBC.mmap.restype = ctypes.c_ssize_t


def mapped(fd: int, size: int, may_be_huge: bool) -> Array:
    """So many bytes of a file. Huge pages need it to begin at a multiple of their size."""
    os.ftruncate(fd, size + HUGE * may_be_huge)
    whole = np.frombuffer(mmap.mmap(fd, 0), np.uint8)
    part = whole[-whole.ctypes.data % HUGE * may_be_huge :][:size]
    rules = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _FIXED, fd, 0
    if may_be_huge and _LIBC.mmap(part.ctypes.data, size, *rules) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return part


def release(array: Array) -> None:
    """Gives back its whole pages, which are zeros from then on."""
    _LIBC.madvise(*_whole_pages(array, mmap.PAGESIZE), mmap.MADV_REMOVE)


def join(array: Array, worker: int, workers: int) -> bool:
    """A worker's share of it into the huge pages that it fills. Returns whether it could."""
    first, size = _whole_pages(array, HUGE)
    low, high = (size // HUGE * each // workers * HUGE for each in (worker, worker + 1))
    return low == high or not _LIBC.madvise(first + low, high - low, _COLLAPSE)


def _whole_pages(array: Array, page: int) -> tuple[int, int]:
    first = -(-array.ctypes.data // page) * page
    return first, max(array.ctypes.data + array.nbytes - first, 0) // page * page
