# A worker's handles. It ends one task and takes the next under one lock.

@cython.final
cdef class Attachment:
    cdef char *start
    cdef size_t nbytes

    def __init__(self, bytes path, size_t address):
        cdef int fd = open_file(path, O_CLOEXEC | O_RDWR)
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

    def __dealloc__(self):
        if self.start:
            munmap(self.start, self.nbytes)


@cython.final
cdef class WorkerHandle:
    cdef Place *place
    cdef Task *task
    cdef double linger_s
    cdef uint32_t bell
    cdef int slept

    def __init__(self, size_t address):
        self.place = <Place *>address
        self.task = self.place.task

    @property
    def idle(self):
        return self.linger_s > 0

    def next(self, bint wait=True, double spin_s=0):
        cdef Place *place = self.place
        cdef double began, linger_s = self.linger_s
        cdef bint rung
        if linger_s:
            with nogil:
                began = seconds_now()
                rung = bell_watch(&place.bell.rung, self.bell, began + spin_s)
                rung = rung or bell_wait(&place.bell.rung, self.bell, linger_s * wait)
                place.idle_s += (seconds_now() - began) * wait
            self.linger_s = 0
            if rung:
                self.task = place.task
            elif lock(place.state, WORKER_WAIT_TENTHS):
                self.task = place.task
                if not self.task:
                    leave(place)
                unlock(place.state)
        cdef Task *task = self.task
        if not task:
            return None
        # The task is this worker's alone and its inputs never change, so this needs no lock.
        inputs = [blob_of(task.edges[at].cell.block, None) for at in range(task.input_count)]
        return call_of(task, inputs)

    def allocate(self, list sizes):
        cdef State *state = self.place.state
        cdef Arena *arena = &state.arena
        cdef Extent *extent
        offsets = []
        cdef int64_t sleeps = lock_sleeps
        insist(state)
        self.slept += lock_sleeps - sleeps
        try:
            for nbytes in sizes:
                extent = NULL
                if nbytes and arena.used + nbytes <= arena.limit and zone_for(arena, nbytes) != NULL:
                    extent = take_extent(state, nbytes)
                    append(&self.place.extents, extent)
                elif nbytes:
                    raise MemoryError(refusal(arena, nbytes))
                offsets.append(extent.start if extent else 0)
        finally:
            unlock(state)
        return offsets

    def store(self, Window window not None, list blobs, list contents):
        own = extents_of(self.place)
        copies = [at for at in range(len(blobs)) if not is_in(own, window, blobs[at], contents[at])]
        offsets = self.allocate([blobs[at].nbytes for at in copies]) if copies else []
        for at, offset in zip(copies, offsets):
            blobs[at].offset = offset
            copy_in(window, offset, blobs[at].nbytes, contents[at])

    def waits(self):
        slept, self.slept = self.slept, 0
        return slept

    def where(self):
        cdef Task *task = self.running()
        return task.part.side, task.part.step, task.part.partition, name_of(task)

    def finish(self, list outputs, usage):
        cdef Place *place = self.place
        cdef State *state = place.state
        cdef Task *task = self.running()
        cdef double wall_s = usage.wall_s, cost_s = usage.cost_s, useful_s = usage.useful_s
        cdef double blocked_s = usage.blocked_s
        check_outputs(task, outputs)
        self.task = NULL
        if not lock(state, WORKER_WAIT_TENTHS):
            return False
        cdef Kind *kind = task.kind
        cdef Block *block
        cdef int index
        try:
            if place.task != task:  # The agent has taken the row back.
                return False
            kind.count, kind.output_bytes = kind.count + 1, 0
            kind.wall_s += wall_s
            kind.cost_s += cost_s
            useful_s *= not task.builtin
            kind.useful_s += useful_s
            count_task(place, useful_s, wall_s - cost_s, blocked_s)
            extents = extents_of(place)
            for index, blob in enumerate(outputs):
                block = block_of(state, blob, returned(extents, blob.offset, blob.nbytes))
                kind.output_bytes += block.nbytes
                fill(state, task.outputs[index], block)
            clear_place(place)
            retire(state, task)
            place.task, place.serial = NULL, place.serial + 1
            go_on(place)
            self.task, self.bell = place.task, place.bell.rung
            self.linger_s = place.ready.linger_s if place.idle else 0.0
            return place.ready != NULL and nudges(state, place.ready)
        except BaseException:
            state.broken = True
            raise
        finally:
            unlock(state)

    cdef Task *running(self) except NULL:
        if not self.task:
            raise ValueError("no task is running on this seat")
        return self.task


cdef bint is_in(dict extents, Window window, blob, list parts) except -1:
    """Whether it is in place already, at the start of memory that this task has taken."""
    cdef Py_buffer part
    if not blob.nbytes:
        return True
    if len(parts) != 1 or window.mapping is None or not extents:
        return False
    PyObject_GetBuffer(parts[0], &part, PyBUF_SIMPLE)
    cdef size_t offset = <char *>part.buf - window.mapping.guard.start
    PyBuffer_Release(&part)
    if offset >= window.mapping.guard.nbytes or not returned(extents, offset, blob.nbytes):
        return False
    blob.offset = offset
    return True


cdef int copy_in(Window window, size_t offset, size_t nbytes, list parts) except -1:
    cdef char *start = window.reach(offset + nbytes).guard.start
    cdef size_t count, at = offset, end = offset + nbytes
    cdef Py_buffer part
    prefault(start, offset, nbytes)
    for each in parts:
        PyObject_GetBuffer(each, &part, PyBUF_SIMPLE)
        count = min(<size_t>part.len, end - at)
        memcpy(start + at, part.buf, count)
        PyBuffer_Release(&part)
        at, count = at + count, min(aligned(count) - count, end - at - count)
        memset(start + at, 0, count)  # The gap is part of the checksum.
        at += count
    return 0


cdef str refusal(Arena *arena, nbytes):
    cause = ", because `ulimit -v` or `-f` allows no more" if arena.limit == arena.size else ""
    return (
        f"the run's blocks would take {(arena.used + nbytes) / 1e9:.2f} GB on this node, "
        f"which has {arena.limit / 1e9:.2f} GB for them{cause}"
    )
