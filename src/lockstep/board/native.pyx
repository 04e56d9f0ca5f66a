# cython: language_level=3, cdivision=True, auto_pickle=False
"""The compiled part of `lockstep.board`."""

cimport cython
from cpython.buffer cimport (
    PyBUF_SIMPLE,
    PyBUF_WRITE,
    PyBuffer_FillInfo,
    PyBuffer_Release,
    PyObject_GetBuffer,
)
from cpython.exc cimport PyErr_SetFromErrno
from cpython.mem cimport PyMem_Calloc, PyMem_Free
from cpython.memoryview cimport PyMemoryView_FromMemory
from libc.errno cimport EINTR, EPROTO, errno
from libc.limits cimport INT_MAX, INT_MIN
from libc.math cimport INFINITY, fabs
from libc.stdint cimport INT64_MAX, int32_t, int64_t, uint32_t, uint64_t
from libc.stdio cimport snprintf
from libc.stdlib cimport qsort
from libc.string cimport memcmp, memcpy, memset
from posix.fcntl cimport O_CLOEXEC, O_RDONLY, O_RDWR, open as open_file
from posix.mman cimport (
    MADV_DONTDUMP,
    MADV_DONTFORK,
    MAP_ANONYMOUS,
    MAP_FAILED,
    MAP_NORESERVE,
    MAP_PRIVATE,
    MAP_SHARED,
    PROT_READ,
    PROT_WRITE,
    madvise,
    mmap,
    mprotect,
    munmap,
)
from posix.stat cimport fstat, struct_stat
from posix.unistd cimport _SC_PAGESIZE, close, getpid, sysconf, write

from array import array
from contextlib import suppress
from heapq import heappop, heappush
from threading import Thread

from xxhash import xxh3_128_digest

cdef object Blob, Call, Packed, Receipt, Traced, Usage, order_of
from lockstep.protocol.arena import ALIGNMENT as PROTOCOL_ALIGNMENT
from lockstep.protocol.graph import FORM_NONE, RANK_SHIFT, Blob, Hold, Packed, order_of
from lockstep.protocol.result import Receipt
from lockstep.protocol.work import Call, Span as Traced, Usage


cdef extern from "sync.h" nogil:
    ctypedef struct Lock:
        pass

    int64_t lock_sleeps
    void lock_init(Lock *)
    bint lock_take(Lock *, int tenths_max, bint *broken)
    void lock_release(Lock *)
    double seconds_now()
    double process_seconds()
    double thread_delay_seconds()
    int64_t thread_sleeps()
    void set_errno(int)
    int sched_yield()


cdef extern from "bell.h" nogil:
    ctypedef struct Futex:
        uint32_t rung
        int guest, host

    bint is_host
    bint has_rung(Futex *, uint32_t seen)
    bint bell_wait(Futex *, uint32_t seen, double seconds)
    void bell_count(Futex *)
    void bell_ring(Futex *)
    void bell_roam(Futex *)
    int thread_id()
    bint is_readable(int fd, int wait_ms)
    bint expect_arrival(int arrivals, int socket, Futex *)
    Futex *take_arrival(int arrivals)


cdef extern from "guest.h" nogil:
    ctypedef struct Gate:
        int process, cpu
        short has_company, has_refused

    Gate *own_gate
    bint may_be_suspended
    int guest_join(Gate *)
    void guest_enter()
    void guest_leave()
    double guest_suspended_s()
    void gate_offer(Gate *)
    void gate_host(Gate *, bint is_hosted)
    bint gate_is_suspended(Gate *)
    double gate_suspended_s(Gate *)
    bint gate_bar(Gate *, bint is_barred)
    void gate_reset(Gate *)
    bint gate_evict(Gate *, int process)


cdef extern from "pages.h" nogil:
    int leading_zeros(uint64_t)
    int trailing_zeros(uint64_t)
    void prefetch(void *)
    void prefetch_to_write(void *)
    bint move_pages(void *, size_t nbytes, void *to)
    void punch(int fd, int64_t start, int64_t nbytes)
    void discard_file(int fd, bint in_background)


cdef extern from "guard.h" nogil:
    ctypedef struct Guard:
        char *start
        size_t nbytes
        int fd
        bint written

    size_t DESERT_START
    char *stray_write
    void forget_strays()
    void guard_install()
    void guard_add(Guard *)
    void guard_remove(Guard *)


cdef extern from "arrays.h":
    ctypedef struct Array:
        char *data
        int ndim
        Py_ssize_t *shape
        void *dtype

    int use_numpy(capsule) except -1
    Array *contiguous_array(value)
    object array_over(char *data, base, dtype, int ndim, Py_ssize_t *shape, bint writable)


include "layout.pxi"
include "memory.pxi"
include "arena.pxi"
include "window.pxi"
include "apart.pxi"
include "idle_time.pxi"
include "ready.pxi"
include "futures.pxi"
include "sums.pxi"
include "mailboxes.pxi"
include "flow.pxi"
include "packing.pxi"
include "graph_reader.pxi"
include "prefetch.pxi"
include "board.pxi"
include "posting.pxi"
include "queue.pxi"
include "spinning.pxi"
include "worker.pxi"
include "notes.pxi"
include "values.pxi"
include "calls.pxi"
include "links.pxi"
include "gates.pxi"
