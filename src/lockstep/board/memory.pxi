# Where boards lie, and how one hands out its bytes.

cdef size_t FAR_ADDRESS = <size_t>1 << 44  # Neither a heap nor a library gets near it.
cdef size_t FAR_PLACES = 4096
cdef size_t far_count = 0

BOARD_BYTES_MAX = 1 << 34


cdef char *map_memory(
    size_t address, size_t nbytes, int rights, int flags, int fd, int64_t offset=0
) except NULL:
    cdef void *memory = mmap(<void *>address, nbytes, rights, flags | MAP_NORESERVE, fd, offset)
    if memory == MAP_FAILED:
        raise MemoryError(
            f"{nbytes / 1e9:.2f} GB of shared memory do not fit in this process's address space: "
            "see `ulimit -v`"
        )
    madvise(memory, nbytes, MADV_DONTDUMP)
    return <char *>memory


cdef char *map_at(size_t address, size_t nbytes, int fd) except? NULL:
    """NULL if the address is taken."""
    cdef char *memory = map_memory(address, nbytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd)
    if <size_t>memory == address:
        return memory
    munmap(memory, nbytes)
    return NULL


cdef char *map_far(size_t nbytes, int fd) except NULL:
    """At an address that workers will have free as well."""
    global far_count
    cdef char *memory
    for _ in range(FAR_PLACES):
        far_count += 1
        memory = map_at(FAR_ADDRESS + far_count % FAR_PLACES * <size_t>BOARD_BYTES_MAX, nbytes, fd)
        if memory:
            return memory
    return map_memory(0, nbytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd)


cdef size_t size_of(int fd) except? 0:
    cdef struct_stat status
    if fstat(fd, &status):
        PyErr_SetFromErrno(OSError)
    return status.st_size


class Broken(Exception):
    """The board may be half changed, and nobody touches it again."""


cdef int spoil(State *state, Fault fault) except -1 nogil:
    state.broken, state.fault = True, fault
    with gil:
        raise Broken


cdef void *allocate(State *state, size_t nbytes) except NULL nogil:
    """Zeroed bytes. Sizes are powers of two, so whatever is freed fits the next step again."""
    cdef size_t size_class = 64 - leading_zeros(nbytes + sizeof(size_t) - 1 | LINE_BYTES - 1)
    if size_class >= SIZE_CLASSES:
        spoil(state, BOARD_FULL)
    cdef Node **unused = &state.unused[size_class]
    if state.cache != NULL and size_class < CACHED_CLASSES and state.cache.counts[size_class]:
        state.cache.counts[size_class] -= 1
        unused = &state.cache.unused[size_class]
    cdef size_t *header = <size_t *>unused[0]
    if header:
        unused[0] = (<Node *>header).next
        prefetch_to_write(unused[0])
    elif <size_t>(state.end - state.top) >> size_class:
        header = <size_t *>state.top
        state.top += <size_t>1 << size_class
    else:
        spoil(state, BOARD_FULL)
    header[0] = size_class
    return memset(header + 1, 0, nbytes)


cdef inline void free(State *state, void *memory) noexcept nogil:
    cdef size_t *header = <size_t *>memory - 1
    cdef size_t size_class = header[0]
    cdef Node **unused = &state.unused[size_class]
    if state.cache != NULL and size_class < CACHED_CLASSES and state.cache.counts[size_class] < CACHED_MAX:
        state.cache.counts[size_class] += 1
        unused = &state.cache.unused[size_class]
    (<Node *>header).next = unused[0]
    unused[0] = <Node *>header


cdef void flush_cache(State *state, Cache *cache) noexcept nogil:
    cdef Node *node
    for size_class in range(CACHED_CLASSES):
        while (node := cache.unused[size_class]) != NULL:
            cache.unused[size_class], node.next = node.next, state.unused[size_class]
            state.unused[size_class] = node
        cache.counts[size_class] = 0
