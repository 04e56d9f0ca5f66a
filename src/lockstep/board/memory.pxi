# Where boards lie, and how one hands out its bytes.

cdef size_t BOARD_BYTES = <size_t>1 << 34  # Address space only.
cdef size_t BOARDS_MAX = 256
cdef size_t FAR_ADDRESS = <size_t>1 << 44  # Neither a heap nor a library gets near it.


cdef void *map_memory(size_t address, size_t nbytes, int flags, int fd) except NULL:
    cdef void *memory = mmap(<void *>address, nbytes, PROT_READ | PROT_WRITE, flags, fd, 0)
    if memory == MAP_FAILED:
        raise MemoryError(f"could not map {nbytes:,} bytes of address space for task graphs")
    madvise(memory, nbytes, MADV_DONTDUMP)
    return memory


cdef void *zeroed(size_t nbytes) except NULL:
    """Memory of this process alone."""
    cdef void *memory = PyMem_Calloc(1, nbytes)
    if not memory:
        raise MemoryError
    return memory


@cython.no_gc  # It must be whole when the collector frees a board.
cdef class Space:
    cdef readonly int fd
    cdef readonly size_t address
    cdef list vacant

    BYTES = BOARDS_MAX * BOARD_BYTES

    def __init__(self, int fd, size_t address=0):
        self.fd = fd
        self.address = <size_t>map_memory(address or FAR_ADDRESS, self.BYTES, MAP_SHARED, fd)
        if address and self.address != address:
            raise MemoryError(f"the address {address:#x}, where task graphs lie, is taken")
        self.vacant = [self.address + index * BOARD_BYTES for index in reversed(range(BOARDS_MAX))]

    def __dealloc__(self):
        if self.address:
            munmap(<void *>self.address, BOARDS_MAX * BOARD_BYTES)


cdef void *allocate(State *state, size_t nbytes) except NULL:
    """Zeroed bytes. Sizes are powers of two, so whatever is freed fits the next step again."""
    cdef size_t size_class = 5
    while (<size_t>1 << size_class) < nbytes + sizeof(size_t):
        size_class += 1
    cdef size_t *header = <size_t *>state.unused[size_class]
    if header:
        state.unused[size_class] = (<Node *>header).next
    elif <size_t>(state.end - state.top) >> size_class:
        header = <size_t *>state.top
        state.top += <size_t>1 << size_class
    else:
        state.broken = True
        raise MemoryError(f"a run's task graphs take more than {BOARD_BYTES:,} bytes on one node")
    header[0] = size_class
    return memset(header + 1, 0, nbytes)


cdef inline void free(State *state, void *memory) noexcept:
    cdef size_t *header = <size_t *>memory - 1
    cdef size_t size_class = header[0]
    (<Node *>header).next = state.unused[size_class]
    state.unused[size_class] = <Node *>header
