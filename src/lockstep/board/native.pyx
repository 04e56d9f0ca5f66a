# cython: language_level=3, cdivision=True, auto_pickle=False
"""The compiled part of `lockstep.board`."""

cimport cython
from cpython.mem cimport PyMem_Calloc, PyMem_Free
from libc.stdint cimport int64_t, uint32_t, uint64_t
from libc.string cimport memcpy, memset
from posix.mman cimport (
    MADV_DONTDUMP,
    MADV_REMOVE,
    MAP_ANONYMOUS,
    MAP_FAILED,
    MAP_NORESERVE,
    MAP_PRIVATE,
    MAP_SHARED,
    PROT_READ,
    PROT_WRITE,
    madvise,
    mmap,
    munmap,
)

cdef object Blob, Call, NOT_AN_ARRAY
from lockstep.protocol.graph import FORM_NOT_AN_ARRAY as NOT_AN_ARRAY, Blob
from lockstep.protocol.work import Call


cdef extern from "sync.h" nogil:
    ctypedef struct pthread_mutex_t:
        pass

    void lock_init(pthread_mutex_t *)
    bint lock_take(pthread_mutex_t *, int tenths_max)
    int pthread_mutex_unlock(pthread_mutex_t *)
    void bell_wait(uint32_t *, uint32_t seen, double seconds)
    void bell_ring(uint32_t *)


include "layout.pxi"
include "memory.pxi"
include "ready.pxi"
include "cells.pxi"
include "board.pxi"
include "mailbox.pxi"
include "posting.pxi"
include "queue.pxi"
include "seat.pxi"
