# A process's view of an arena. It maps no more than is in use, so it works under `ulimit -v`, and
# it knows which of its bytes some array still refers to.

cdef size_t PAGE = sysconf(_SC_PAGESIZE)
cdef size_t WINDOW_BYTES_MIN = 64 << 20
cdef Py_ssize_t PREFAULT_BYTES_MIN = 64 << 10
cdef int MADV_POPULATE_READ = 22


cdef struct Loan:
    Loan *older
    Loan *newer
    size_t offset, nbytes


@cython.final
@cython.no_gc_clear  # `__dealloc__` needs `pages`, also when the collector frees a cycle.
cdef class Mapping:
    cdef Guard guard
    cdef bint writable
    cdef Loan loans  # The head of a ring.
    cdef tuple pages  # The ranges that it has mapped. The collector would empty a list.
    cdef Site site

    def __cinit__(self, int fd, size_t nbytes, bint writable, Site site=None, int64_t offset=0):
        cdef int flags = MAP_SHARED if fd >= 0 else MAP_PRIVATE | MAP_ANONYMOUS
        cdef int rights = PROT_READ | PROT_WRITE * writable
        self.loans.older = self.loans.newer = &self.loans
        self.site = site
        self.guard.start = map_memory(site.address if site else 0, nbytes, rights, flags, fd, offset)
        self.guard.nbytes, self.guard.fd, self.writable = nbytes, fd, writable
        self.pages = ((0, nbytes),)
        if not writable:
            guard_add(&self.guard)

    def __dealloc__(self):
        guard_remove(&self.guard)
        for first, last in self.pages or ():
            munmap(self.guard.start + <size_t>first, last - first)

    cdef inline bint is_lent(self) noexcept:
        return self.loans.older != &self.loans

    cdef Span span(self, size_t offset, size_t nbytes):
        cdef Loan *head = &self.loans
        cdef Span span = Span.__new__(Span)
        span.mapping, span.loan = self, Loan(head.older, head, offset, nbytes)
        head.older.newer = &span.loan
        head.older = &span.loan
        return span

    cdef int disown(self) except -1:
        """Puts private copies in place of the pages that are lent, and unmaps all others."""
        cdef Loan *loan = self.loans.older
        cdef size_t first, last, at = 0
        cdef char *start = self.guard.start
        cdef char *copy
        spans, pages = [], []
        while loan != &self.loans:
            spans.append((loan.offset // PAGE * PAGE, whole_pages(loan.offset + loan.nbytes)))
            loan = loan.older
        for first, last in sorted(spans):
            first = max(first, at)
            if first < last:
                copy = map_memory(
                    0, last - first, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1
                )
                memcpy(copy, start + first, last - first)
                if move_pages(copy, last - first, start + first):
                    PyErr_SetFromErrno(OSError)
                pages.append((first, last))
                at = last
        guard_remove(&self.guard)
        at, self.pages = 0, tuple(pages)
        for first, last in [*pages, (self.guard.nbytes, 0)]:
            munmap(start + at, first - at)
            at = last
        return 0


@cython.final
@cython.no_gc
@cython.freelist(64)
cdef class Span:
    """Bytes of an arena, as a buffer. Every array over them keeps it alive."""

    cdef Mapping mapping
    cdef Loan loan

    def __getbuffer__(self, Py_buffer *view, int flags):
        cdef char *start = self.mapping.guard.start + self.loan.offset
        PyBuffer_FillInfo(view, self, start, self.loan.nbytes, not self.mapping.writable, flags)

    def __dealloc__(self):
        if self.loan.older:
            self.loan.older.newer, self.loan.newer.older = self.loan.newer, self.loan.older


@cython.final
cdef class Window:
    cdef int fd
    cdef bint writable
    cdef Mapping mapping
    cdef list outgrown  # Earlier mappings that may still be lent.

    def __cinit__(self, bytes path, bint writable):
        self.fd = open_file(path, O_CLOEXEC | (O_RDWR if writable else O_RDONLY))
        if self.fd < 0:
            PyErr_SetFromErrno(OSError)
        self.writable, self.outgrown = writable, []

    def __dealloc__(self):
        if self.fd > 0:
            close(self.fd)

    @property
    def lent(self):
        return bool(self.outgrown) or (self.mapping is not None and self.mapping.is_lent())

    cdef inline bint is_touched(self) noexcept:
        """Whether `take_back` has anything to do."""
        if self.mapping is not None and (self.mapping.is_lent() or self.mapping.guard.written):
            return True
        return bool(self.outgrown)

    cpdef Span span(self, size_t offset, size_t nbytes):
        return self.reach(offset + nbytes).span(offset, nbytes)

    cpdef Span fresh(self, size_t offset, size_t nbytes):
        span = self.span(offset, nbytes)
        prefault(span.mapping.guard.start, offset, nbytes)
        return span

    def take_back(self):
        cdef Mapping mapping = self.mapping
        cdef bint written = False
        if mapping is not None and (mapping.is_lent() or mapping.guard.written):
            self.outgrown.append(mapping)
            self.mapping = None
        while self.outgrown:
            mapping = self.outgrown.pop()
            written = written or mapping.guard.written
            mapping.disown()
        return written

    cdef inline int64_t offset_of(self, char *address) noexcept:
        """Below 0 for an address outside the present mapping."""
        if self.mapping is None:
            return -1
        cdef size_t offset = address - self.mapping.guard.start
        return offset if offset < self.mapping.guard.nbytes else -1

    cdef inline Mapping reach(self, size_t end):
        if self.mapping is None or end > self.mapping.guard.nbytes:
            self.grow(end)
        return self.mapping

    cdef int grow(self, size_t end) except -1:
        cdef Mapping each
        self.outgrown = [
            each
            for each in filter(None, [*self.outgrown, self.mapping])
            if each.is_lent() or each.guard.written
        ]
        self.mapping = None
        try:
            self.mapping = Mapping(
                self.fd, whole_pages(max(2 * end, WINDOW_BYTES_MIN)), self.writable
            )
        except MemoryError:
            self.mapping = Mapping(self.fd, whole_pages(end + 1), self.writable)
        return 0


cdef inline size_t whole_pages(size_t nbytes) noexcept nogil:
    return (nbytes + PAGE - 1) // PAGE * PAGE


cdef inline void prefault(char *start, size_t offset, size_t nbytes) noexcept nogil:
    """Maps memory that is about to be written, at a third of the cost of its faults.

    Asking to read maps 16 pages at a time, and they are writable. Kernels before 5.14 ignore it.
    """
    if nbytes >= <size_t>PREFAULT_BYTES_MIN:
        madvise(start + offset // PAGE * PAGE, nbytes + offset % PAGE, MADV_POPULATE_READ)
