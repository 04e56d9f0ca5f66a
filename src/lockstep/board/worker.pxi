# A worker's handles. It ends one task and takes the next under one lock.

cdef double BRIEF_SPAN_S = 100e-6


cdef struct Spent:  # A `Usage`.
    double wall_s, cost_s, useful_s, owed_s, blocked_s


@cython.final
cdef class Attachment:
    cdef char *start
    cdef size_t nbytes
    cdef Mapping zone

    def __init__(self, source, size_t address):
        global attached_zone
        cdef int fd = open_file(source.board, O_CLOEXEC | O_RDWR)
        if fd < 0:
            PyErr_SetFromErrno(OSError)
        try:
            self.nbytes = size_of(fd)
            self.start = map_at(address, self.nbytes, fd)
        finally:
            close(fd)
        if not self.start:
            raise MemoryError(f"the address {address:#x}, where task graphs lie, is taken")
        madvise(self.start, self.nbytes, MADV_DONTFORK)
        cdef Window window = Window(source.arena, True)
        self.zone = Mapping(window.fd, whole_pages((<State *>self.start).arena.small.end + 1), True)
        attached_zone = self.zone.guard.start
        madvise(attached_zone, self.zone.guard.nbytes, MADV_DONTFORK)

    def __dealloc__(self):
        if self.start:
            munmap(self.start, self.nbytes)


@cython.final
cdef class WorkerHandle:
    cdef Place *place
    cdef Task *task
    cdef Spinner spinner
    cdef double linger_s, suspended_s
    cdef uint32_t bell
    cdef int64_t wanted[SPARES_A_TASK]  # The sizes of spares that its task could have used.
    cdef int wanted_count
    cdef TaskClock clock
    cdef readonly bint is_relieved

    def __init__(self, size_t address, double spin_s=0, int arrivals=-1):
        global is_host
        self.place, self.clock, self.spinner = <Place *>address, TaskClock(), Spinner()
        self.task, self.spinner.place, self.spinner.end = self.place.task, self.place, self.place.state.end
        self.spinner.seconds, self.spinner.arrivals, is_host = spin_s, arrivals, spin_s > 0

    @property
    def idle(self):
        return self.linger_s > 0

    def next(self, bint wait=True):
        cdef Task *task = self.await_task(wait)
        if not task:
            return None
        inputs = [blob_of(task.edges[at].cell.block, None) for at in range(task.input_count)]
        return call_of(task, inputs)

    cdef Task *await_task(self, bint wait) noexcept:
        cdef Place *place = self.place
        cdef double began, linger_s = self.linger_s
        cdef bint rung, spins = self.spinner.seconds > 0
        if spins:
            self.spinner.host_receiver()
            self.clock.read_at = 0
        if linger_s:
            with nogil:
                began = seconds_now()
                rung = spins and self.spinner.spin(self.bell, linger_s, self.clock)
                if not rung:
                    rung = bell_wait(&place.bell.futex, self.bell, linger_s * wait)
                    self.clock.read_at = 0
                place.idle_s += (seconds_now() - began) * wait
            self.linger_s = 0
            if rung:
                self.task = place.task
            elif lock(place.state, WORKER_WAIT_TENTHS):
                self.task = place.task
                if not self.task:
                    leave(place)
                unlock(place.state)
        return self.task

    def allocate(self, list sizes):
        return [self.take(nbytes).start for nbytes in sizes]

    cdef Extent *take(self, nbytes) except NULL:
        cdef Place *place = self.place
        cdef Arena *arena = &place.state.arena
        cdef Extent *extent = NULL
        cdef int64_t size
        if nbytes <= SPARE_BYTES_MAX and self.wanted_count < SPARES_A_TASK:
            size = self.wanted[self.wanted_count] = spare_bytes(nbytes)
            self.wanted_count += 1
            for at in range(SPARES):
                if place.spares[at] and place.spare_bytes[at] == size:
                    extent, place.spares[at] = place.spares[at], NULL
                    break
        if not extent:
            insist(place.state)
            try:
                if arena.used - arena.trimmed + nbytes > arena.limit or not zone_for(arena, nbytes):
                    arena.refused = arena.used - arena.trimmed + nbytes
                    raise MemoryError(refusal(arena, nbytes))
                extent = take_extent(place.state, nbytes)
            finally:
                unlock(place.state)
        append(&place.extents, extent)
        return extent

    def where(self):
        cdef Task *task = self.running()
        if self.place.task != task:
            return None
        return task.part.side, task.part.step, task.part.partition, name_of(task)

    def finish(self, made, usage):
        cdef Spent spent = Spent(usage.wall_s, usage.cost_s, usage.useful_s, 0, usage.blocked_s)
        return self.end_task(made, &spent)

    cdef bint end_task(self, made, Spent *spent) except -1:
        cdef Place *place = self.place
        cdef State *state = place.state
        cdef Task *task = self.running()
        self.task, self.is_relieved = NULL, place.task != task
        if self.is_relieved:  # Its memory may be another task's by now.
            return False
        cdef double useful_s = spent.useful_s * (not task.builtin)
        cdef Outputs outputs
        check_outputs(task, len(made))
        prefetch_end(state, self.spinner.end, task)
        if not lock(state, WORKER_WAIT_TENTHS):
            return False
        state.cache = &place.cache
        cdef Kind *kind = task.kind
        cdef Output *output
        cdef Block *block
        cdef int index
        try:
            self.is_relieved = place.task != task
            if self.is_relieved:
                return False
            kind.count, kind.output_bytes = kind.count + 1, 0
            kind.wall_s += spent.wall_s
            kind.cost_s += spent.cost_s
            kind.useful_s += useful_s
            discount(place, guest_suspended_s() - self.suspended_s)
            self.suspended_s = guest_suspended_s()
            count_task(place, useful_s, spent.wall_s - spent.cost_s, spent.blocked_s)
            outputs = made if type(made) is Outputs else self.outputs_of(made)
            for index in range(task.output_count):
                output = &outputs.items[index]
                output.block.maker = place
                kind.output_bytes += output.block.nbytes
                block = block_from(state, &output.block, output.form, output.digest)
                fill_output(state, task, index, block)
            note_task(state, task, spent)
            clear_place(place)
            retire(state, task)
            while self.wanted_count:
                self.wanted_count -= 1
                set_aside(place, self.wanted[self.wanted_count])
            place.task, place.serial = NULL, place.serial + 1
            place.absent_from = 0
            rouse_homes(state)
            go_on(place)
            self.task, self.bell = place.task, place.bell.futex.rung
            self.linger_s = place.ready.linger_s if place.idle else 0.0
            if place.idle and self.spinner.seconds:
                place.absent_from = self.spinner.absent_from(state.now)
                if is_host:
                    state.attended_until = state.now + self.spinner.seconds
            return place.ready != NULL and nudges(state, place.ready)
        except BaseException:
            state.broken = True
            raise
        finally:
            unlock(state)

    cdef Outputs outputs_of(self, list blobs):
        cdef Outputs outputs = Outputs(len(blobs))
        cdef Extents own = extents_taken(self.place)
        for at, blob in enumerate(blobs):
            outputs.item(at).block.offset = blob.offset
            outputs.describe(at, blob.form, blob.rows, blob.nbytes)
            outputs.set_digest(at, blob.digest)
            outputs.item(at).block.extent = own.returned(blob.offset, blob.nbytes)
        return outputs

    cdef Task *running(self) except NULL:
        if not self.task:
            raise ValueError("no task is running on this seat")
        return self.task


@cython.final
cdef class TaskClock:
    """The process's CPU time. Reading that is a system call, so brief spans count as they pass."""

    cdef double read_at, read_s
    cdef int64_t sleeps
    cdef int64_t waits  # As of the last reading: the thread's sleeps, other than on the lock.
    cdef double delay_s  # And how long it has waited for a core.

    cdef double cpu_s(self) noexcept:
        cdef double elapsed_s = seconds_now() - self.read_at
        if elapsed_s < BRIEF_SPAN_S and self.sleeps == lock_sleeps:
            return self.read_s + elapsed_s
        self.read()
        return self.read_s

    cdef void read(self) noexcept nogil:
        cdef double now = seconds_now(), elapsed_s = now - self.read_at, before_s = self.read_s
        self.read_at, self.read_s, self.sleeps = now, process_seconds(), lock_sleeps
        if fabs(self.read_s - before_s - elapsed_s) > BRIEF_SPAN_S / 10:  # It has left its core.
            self.waits = thread_sleeps() - lock_sleeps
            self.delay_s = thread_delay_seconds()


cdef str refusal(Arena *arena, nbytes):
    cause = ", because `ulimit -v` or `-f` allows no more" if arena.limit == arena.size else ""
    return (
        f"the run's blocks would take {(arena.used + nbytes) / 1e9:.2f} GB on this node, "
        f"which has {arena.limit / 1e9:.2f} GB for them{cause}"
    )
