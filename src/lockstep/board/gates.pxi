# The gates of one run's workers on a node, one for each row: see gate.h.

GATE_BYTES = sizeof(Gate)


@cython.final
cdef class Gates:
    cdef Gate *gates
    cdef readonly int count

    def __init__(self, int fd):
        cdef size_t nbytes = size_of(fd)
        cdef void *start = mmap(NULL, nbytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)
        if start == MAP_FAILED:
            PyErr_SetFromErrno(OSError)
        self.gates, self.count = <Gate *>start, nbytes // sizeof(Gate)

    def __dealloc__(self):
        if self.gates and not self.gates <= own_gate < self.gates + self.count:
            munmap(self.gates, self.count * sizeof(Gate))

    cdef Gate *at(self, int row) except NULL:
        if not 0 <= row < self.count:
            raise IndexError(row)
        return &self.gates[row]

    @property
    def address(self):
        return <size_t>self.gates

    def offer(self, int row):
        gate_offer(self.at(row))

    def host(self, int row, bint is_hosted):
        gate_host(self.at(row), is_hosted)

    def reset(self, int row):
        gate_reset(self.at(row))

    def take_move(self, int row):
        cdef Gate *gate = self.at(row)
        has_moved, gate.cpu = gate.cpu != 0, 0
        return has_moved

    def suspended_s(self, int row):
        return gate_suspended_s(self.at(row))

    def evict(self, int row, process=None):
        return gate_evict(self.at(row), self.at(row).process if process is None else process)

    def bar(self, bint is_barred):
        return any([gate_bar(&self.gates[row], is_barred) for row in range(self.count)])

    def is_suspended(self, int row):
        return gate_is_suspended(self.at(row))

    def has_company(self, int row):
        return self.at(row).has_company != 0

    def have_refused(self):
        return any([self.gates[row].has_refused for row in range(self.count)])

    def join(self, int row):
        if guest_join(self.at(row)):
            PyErr_SetFromErrno(OSError)

    def enter(self):
        with nogil:
            guest_enter()

    def hold(self):
        global may_be_suspended
        may_be_suspended = False

    def leave(self):
        guest_leave()


def suspended_s():
    return guest_suspended_s()
