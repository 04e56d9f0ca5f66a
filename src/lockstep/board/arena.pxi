# Hands out the arena's bytes, a block at a time, under the lock. It is a segregated fit that takes
# the extent freed last, whose pages are mapped and likely still in a cache.

cdef int64_t ALIGNMENT = PROTOCOL_ALIGNMENT
cdef int64_t SMALL_BYTES = 256 << 10, SMALL_ZONE_BYTES = 64 << 20, SPARE_BYTES_MAX = 1 << 20


cdef inline int64_t aligned(int64_t nbytes) noexcept nogil:
    return (nbytes + ALIGNMENT - 1) // ALIGNMENT * ALIGNMENT


cdef inline int bin_of(int64_t nbytes) noexcept nogil:
    cdef int power = 63 - leading_zeros(nbytes)
    return 4 * power + (nbytes >> (power - 2) & 3)


cdef void lay_out_arena(Arena *arena, int64_t size) noexcept nogil:
    arena.size = arena.limit = arena.large.end = size
    arena.small.end = arena.large.start = aligned(min(SMALL_ZONE_BYTES, size // 16))


cdef inline Zone *zone_of(State *state, Extent *extent) noexcept nogil:
    return &state.arena.small if extent.start < state.arena.small.end else &state.arena.large


cdef Zone *zone_for(Arena *arena, int64_t nbytes) noexcept nogil:
    """NULL if the file has no room. `nbytes` is above 0."""
    if nbytes <= SMALL_BYTES and has_room(&arena.small, aligned(nbytes)):
        return &arena.small
    return &arena.large if nbytes <= arena.size and has_room(&arena.large, aligned(nbytes)) else NULL


cdef inline bint has_room(Zone *zone, int64_t nbytes) noexcept nogil:
    return top_of(zone) + nbytes <= zone.end or fitting(zone, nbytes) != NULL


cdef inline int64_t top_of(Zone *zone) noexcept nogil:
    """Where the free bytes at its end begin."""
    cdef Extent *highest = zone.highest
    return highest.start + highest.nbytes * (highest.users > 0) if highest else zone.start


cdef Extent *take_extent(State *state, int64_t nbytes) except NULL nogil:
    """An extent with one user."""
    cdef Zone *zone = zone_for(&state.arena, nbytes)
    if not zone:
        spoil(state, ARENA_FULL)
    nbytes = aligned(nbytes)
    cdef Extent *extent = fitting(zone, nbytes)
    if extent:
        unbin(zone, extent)
    elif zone.highest and not zone.highest.users:
        extent = zone.highest
        unbin(zone, extent)
        extent.nbytes = max(nbytes, extent.nbytes)
    else:
        extent = insert_above(state, zone.highest, top_of(zone), nbytes)
    extent.users, extent.filled = 1, 0
    state.arena.used += extent.nbytes
    shrink(state, extent, nbytes)
    state.arena.peak = max(state.arena.peak, state.arena.used - state.arena.trimmed)
    return extent


cdef int shrink(State *state, Extent *extent, int64_t nbytes) except -1 nogil:
    """Frees what lies behind its first `nbytes`, which are aligned."""
    cdef Extent *rest
    if nbytes < extent.nbytes:
        rest = insert_above(state, extent, extent.start + nbytes, extent.nbytes - nbytes)
        extent.nbytes, rest.users = nbytes, 1
        drop_extent(state, rest)
    return 0


cdef void drop_extent(State *state, Extent *extent) noexcept nogil:
    extent.users -= 1
    if extent.users:
        return
    cdef Zone *zone = zone_of(state, extent)
    state.arena.used -= extent.nbytes
    if extent.above and not extent.above.users:
        unbin(zone, extent.above)
        absorb(state, extent)
    if extent.below and not extent.below.users:
        extent = extent.below
        unbin(zone, extent)
        absorb(state, extent)
    cdef int index = bin_of(extent.nbytes)
    extent.newer, extent.older = NULL, zone.bins[index]
    if extent.older:
        extent.older.newer = extent
    zone.bins[index] = extent
    zone.stocked[index // 64] |= <uint64_t>1 << index % 64


cdef Extent *fitting(Zone *zone, int64_t nbytes) noexcept nogil:
    cdef int index = bin_of(nbytes)
    cdef uint64_t larger
    if zone.bins[index] and zone.bins[index].nbytes >= nbytes:
        return zone.bins[index]
    index += 1
    while index < BINS:
        larger = zone.stocked[index // 64] >> index % 64
        if larger:
            return zone.bins[index + trailing_zeros(larger)]
        index += 64 - index % 64
    return NULL


cdef void unbin(Zone *zone, Extent *extent) noexcept nogil:
    cdef int index = bin_of(extent.nbytes)
    if extent.older:
        extent.older.newer = extent.newer
    if extent.newer:
        extent.newer.older = extent.older
    else:
        zone.bins[index] = extent.older
        if not extent.older:
            zone.stocked[index // 64] &= ~(<uint64_t>1 << index % 64)


cdef Extent *insert_above(
    State *state, Extent *below, int64_t start, int64_t nbytes
) except NULL nogil:
    cdef Extent *extent = <Extent *>allocate(state, sizeof(Extent))
    extent.start, extent.nbytes = start, nbytes
    join(zone_of(state, extent), extent, below.above if below else NULL)
    if below:
        join(zone_of(state, below), below, extent)
    return extent


cdef void absorb(State *state, Extent *extent) noexcept nogil:
    cdef Extent *above = extent.above
    extent.nbytes += above.nbytes
    join(zone_of(state, extent), extent, above.above)
    free(state, above)


cdef inline void join(Zone *zone, Extent *below, Extent *above) noexcept nogil:
    below.above = above
    if above:
        above.below = below
    else:
        zone.highest = below


@cython.final
cdef class Extents:
    """Those in which a task's outputs may lie, in the order of their places."""

    cdef Extent **items
    cdef Py_ssize_t count
    cdef bint own  # The task has taken them, and has not been given them.

    def __cinit__(self, Py_ssize_t room, bint own):
        self.items, self.own = <Extent **>PyMem_Calloc(room + 1, sizeof(Extent *)), own
        if not self.items:
            raise MemoryError

    def __dealloc__(self):
        PyMem_Free(self.items)

    cdef inline void add(self, Extent *extent) noexcept:
        self.items[self.count] = extent
        self.count += extent != NULL

    cdef Extents sorted(self):
        qsort(self.items, self.count, sizeof(Extent *), compare_starts)
        return self

    cdef Extent *find(self, int64_t offset, int64_t nbytes) noexcept:
        """The one that has these bytes, or NULL."""
        cdef Py_ssize_t low = 0, high = self.count, middle
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if self.items[middle].start <= offset else (low, middle)
        cdef Extent *extent = self.items[low]
        if extent and extent.start <= offset and 0 < nbytes <= extent.start + extent.nbytes - offset:
            return extent
        return NULL

    cdef Extent *returned(self, int64_t offset, int64_t nbytes) noexcept:
        """Like `find`, for bytes that are to outlast the task."""
        cdef Extent *extent = self.find(offset, nbytes)
        if extent and self.own:
            extent.filled = max(extent.filled, aligned(offset + nbytes) - extent.start)
        return extent


cdef int compare_starts(const void *one, const void *other) noexcept nogil:
    cdef int64_t ahead = (<Extent **>one)[0].start - (<Extent **>other)[0].start
    return (ahead > 0) - (ahead < 0)


cdef Extents extents_taken(Place *place):
    cdef Node *node = place.extents.first
    cdef Py_ssize_t count = 0
    while node:
        node, count = node.next, count + 1
    cdef Extents extents = Extents(count, True)
    node = place.extents.first
    while node:
        extents.add(<Extent *>node)
        node = node.next
    return extents.sorted()


cdef Extents extents_given(Task *task):
    cdef Extents extents = Extents(task.input_count, False)
    for at in range(task.input_count):
        extents.add(task.edges[at].cell.block.extent)
    return extents.sorted()


cdef int clear_place(Place *place) except -1 nogil:
    """After a task: frees all that it took and did not return."""
    cdef Extent *extent
    while place.extents.first:
        extent = <Extent *>shift(&place.extents)
        if extent.filled and extent.nbytes > spare_bytes(extent.filled):
            shrink(place.state, extent, extent.filled)
        drop_extent(place.state, extent)
    return 0


cdef inline int64_t spare_bytes(int64_t nbytes) noexcept nogil:
    """A spare comes in one of few sizes. Those that are too large to be spares keep their own."""
    cdef int64_t step = max(ALIGNMENT, <int64_t>1 << 63 - leading_zeros(nbytes) >> 2)
    return (nbytes + step - 1) // step * step if nbytes <= SPARE_BYTES_MAX else nbytes


cdef int set_aside(Place *place, int64_t nbytes) except -1 nogil:
    """Gives a row a spare extent, which its next tasks can take without the lock."""
    cdef Arena *arena = &place.state.arena
    cdef int at = 0
    if arena.used + nbytes > arena.limit // 4 or zone_for(arena, nbytes) == NULL:
        return 0
    while at < SPARES and place.spares[at]:
        at += 1
    if at == SPARES:
        at = place.serial % SPARES
        drop_extent(place.state, place.spares[at])
    place.spares[at] = take_extent(place.state, nbytes)
    place.spare_bytes[at] = nbytes
    return 0


cdef void drop_spares(Place *place) noexcept nogil:
    for at in range(SPARES):
        if place.spares[at]:
            drop_extent(place.state, place.spares[at])
            place.spares[at] = NULL
