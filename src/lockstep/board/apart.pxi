# The memory of `lockstep.empty`. Each array has a mapping of its own, far from every other, so a
# write beside it changes no block and is noticed. See journal/write-once.md.

cdef enum:
    PRIVATE_BYTES = 256 << 10  # To copy so much costs less than to map it.
    PRIVATE_SPARES_MAX = 64
    PRIVATE_ARRAYS_MAX = 256  # In one task. Linux allows a process 65,530 mappings.
    ARRAYS_MAX = 1 << 14
    SITE_BITS = 16

cdef bytes CANARY = xxh3_128_digest(b"canary") * (PAGE // 16)
cdef list free_sites = []  # A heap.
cdef object add_to_heap = heappush  # At exit, the module's names go before a kept array does.
cdef size_t site_count = 0


@cython.final
cdef class Site:
    """An address with nothing near it. The fewer there are, the further apart they lie."""

    cdef size_t number, address

    def __cinit__(self):
        global site_count
        self.number = heappop(free_sites) if free_sites else site_count
        site_count = max(site_count, self.number + 1)
        self.address = 2 * DESERT_START
        for bit in range(SITE_BITS):
            self.address += (self.number >> bit & 1) * (2 * DESERT_START >> bit)
        guard_install()

    def __dealloc__(self):
        if free_sites is not None:
            add_to_heap(free_sites, self.number)


@cython.final
cdef class Apart:
    """One array's pages. Known bytes fill the rest of the last one."""

    cdef Mapping mapping
    cdef int64_t offset  # Of the mapping in the arena, or -1 for private pages.
    cdef char *end
    cdef tuple sizes

    cdef Span lend(self, size_t at, size_t nbytes, tuple sizes):
        self.end, self.sizes = self.mapping.guard.start + at + nbytes, sizes
        memcpy(self.end, <char *>CANARY, self.rest())
        return self.mapping.span(at, nbytes)

    cdef inline size_t rest(self) noexcept:
        return self.mapping.guard.start + self.mapping.guard.nbytes - self.end


@cython.final
cdef class Arrays:
    """Those of the running task."""

    cdef list lent_out, spares

    def __cinit__(self):
        self.lent_out, self.spares = [], []

    cdef Span private(self, size_t nbytes, tuple sizes):
        cdef Apart apart = self.spares.pop() if self.spares else self.mapped(-1, -1, PRIVATE_BYTES)
        self.lent_out.append(apart)
        return apart.lend(PRIVATE_BYTES - aligned(nbytes), nbytes, sizes)

    cdef Span shared(self, int fd, Extent *extent, size_t nbytes, tuple sizes):
        """The extent has a page more than the array's whole pages."""
        cdef Apart apart = self.mapped(fd, whole_pages(extent.start), whole_pages(nbytes))
        madvise(apart.mapping.guard.start, nbytes, MADV_POPULATE_READ)
        self.lent_out.append(apart)
        return apart.lend(0, nbytes, sizes)

    cdef Apart mapped(self, int fd, int64_t offset, size_t nbytes):
        cdef Apart apart = Apart.__new__(Apart)
        apart.mapping, apart.offset = Mapping(fd, nbytes, True, Site(), max(offset, 0)), offset
        return apart

    cdef int64_t offset_of(self, char *address) noexcept:
        """Below 0 for an address that is not in the arena."""
        cdef Apart apart
        cdef size_t at
        for apart in self.lent_out:
            at = address - apart.mapping.guard.start
            if at < apart.mapping.guard.nbytes and apart.offset >= 0:
                return apart.offset + at
        return -1

    @property
    def lent(self):
        return self.is_lent()

    cdef bint is_lent(self) noexcept:
        cdef Apart apart
        for apart in self.lent_out:
            if apart.mapping.is_lent():
                return True
        return False

    cpdef object overrun(self):
        cdef Apart apart
        cdef size_t distance, least = -1
        nearest = () if stray_write else None  # The array may be one that was kept.
        for apart in self.lent_out:
            if memcmp(apart.end, <char *>CANARY, apart.rest()):
                return apart.sizes
            distance = abs(stray_write - apart.end)
            if stray_write and distance < least:
                nearest, least = apart.sizes, distance
        return nearest

    cpdef take_back(self):
        cdef Apart apart
        forget_strays()
        while self.lent_out:
            apart = self.lent_out.pop()
            if apart.mapping.is_lent():
                if apart.offset >= 0:
                    apart.mapping.disown()
            elif apart.offset < 0 and len(self.spares) < PRIVATE_SPARES_MAX:
                self.spares.append(apart)

    def forbid_writing(self):
        cdef Apart apart
        for apart in self.lent_out:
            mprotect(apart.mapping.guard.start, apart.mapping.guard.nbytes, PROT_READ)
