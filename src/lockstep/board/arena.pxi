# Hands out the arena's bytes, a block at a time, under the lock. It is a segregated fit that takes
# the extent freed last, whose pages are mapped and likely still in a cache.

cdef int64_t ALIGNMENT = PROTOCOL_ALIGNMENT
cdef int64_t SMALL_BYTES = 256 << 10, SMALL_ZONE_BYTES = 64 << 20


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


cdef dict extents_of(Place *place):
    """What a row's task has taken, by where it starts. Its outputs may come in any order."""
    cdef dict extents = {}
    cdef Node *node = place.extents.first
    while node:
        extents[(<Extent *>node).start] = <size_t>node
        node = node.next
    return extents


cdef Extent *returned(dict extents, int64_t offset, int64_t nbytes) except? NULL:
    """The extent in which a row's task has put an output, or NULL."""
    cdef Extent *extent = <Extent *><size_t>extents.get(offset, 0)
    if not extent or not 0 < nbytes <= extent.nbytes:
        return NULL
    extent.filled = max(extent.filled, aligned(nbytes))
    return extent


cdef int clear_place(Place *place) except -1 nogil:
    """After a task: frees all that it took and did not return."""
    cdef Extent *extent
    while place.extents.first:
        extent = <Extent *>shift(&place.extents)
        if extent.filled:
            shrink(place.state, extent, extent.filled)
        drop_extent(place.state, extent)
    return 0
