# The gates of one run's workers on a node, one for each core: see gate.h.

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

    cdef Gate *at(self, int core) except NULL:
        if not 0 <= core < self.count:
            raise IndexError(core)
        return &self.gates[core]

    @property
    def address(self):
        return <size_t>self.gates

    def offer(self, int core):
        gate_offer(self.at(core))

    def host(self, int core, bint is_hosted):
        gate_host(self.at(core), is_hosted)

    def reset(self, int core):
        gate_reset(self.at(core))

    def take_move(self, int core):
        cdef Gate *gate = self.at(core)
        has_moved, gate.cpu = gate.cpu != 0, 0
        return has_moved

    def suspended_s(self, int core):
        return max(0, self.at(core).suspended_ns) * 1e-9

    def evict(self, int core):
        return gate_evict(self.at(core))

    def have_had_company(self):
        return any([self.gates[core].has_company for core in range(self.count)])

    def join(self, int core):
        if guest_join(self.at(core)):
            PyErr_SetFromErrno(OSError)

    def enter(self):
        with nogil:
            guest_enter()

    def hold(self):
        global may_be_suspended
        may_be_suspended = False

    def leave(self):
        guest_leave(True)


def suspended_s():
    return guest_suspended_s()
