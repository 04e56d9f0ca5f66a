# The agent's handles on a board and on a task. Once a board is broken, no call changes or finds
# anything on it.

@cython.no_gc_clear
cdef class Board:
    cdef State *state
    cdef Space space
    cdef dict holds  # The `Blob.hold` that each `Hold` stands for.
    cdef dict postings  # By their `Part`.
    cdef dict routes  # By their number in a `Link`.
    cdef int64_t route_count
    cdef readonly bint reachable

    def __init__(self, int rows=0, Space space=None, double outbox_wait_s=0):
        cdef int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE
        cdef State *state
        if space is not None and space.vacant:
            self.space, state = space, <State *><size_t>space.vacant.pop()
        else:
            state = <State *>map_memory(0, BOARD_BYTES, flags, -1)
        self.state, self.holds, self.postings, self.routes = state, {}, {}, {}
        self.reachable = self.space is space
        lock_init(&state.lock)
        state.rows, state.places, state.outbox_wait_s = rows, <Place *>(state + 1), outbox_wait_s
        state.top, state.end = <char *>(state.places + rows), <char *>state + BOARD_BYTES

    def __dealloc__(self):
        if self.space is not None:
            madvise(self.state, BOARD_BYTES, MADV_REMOVE)
            self.space.vacant.append(<size_t>self.state)
        elif self.state:
            munmap(self.state, BOARD_BYTES)

    @property
    def broken(self):
        return self.state.broken

    @property
    def nbytes(self):
        return self.state.top - <char *>self.state

    def collect(self):
        cdef State *state = self.state
        cdef Link *link
        cdef Hold *hold
        # A worker that adds news after this look nudges the agent, or leaves that to the next.
        if not (state.nudged or state.handed.first or state.outbox.first or state.done.first
                or state.released.first) or not self.lock():
            return None
        ready, sent, done = [], [], []
        try:
            while state.handed.first:
                ready.append(self.job(<Task *>shift(&state.handed)))
            while state.outbox.first:
                link = <Link *>shift(&state.outbox)
                if link.route in self.routes:
                    sent.append((self.routes[link.route], link.address, self.blob(link.block)))
                drop_block(state, link.block)
                free(state, link)
            while state.done.first:
                done.append((<Posting>self.postings[<size_t>shift(&state.done)]).owner)
            self.release()
            state.nudged, state.outbox_age_s = False, 0.0
        finally:
            unlock(state)
        return ready, sent, done

    def lend(self, int row, extent, int64_t start, int64_t nbytes, bint slab):
        cdef Place *place = self.place(row)
        cdef Hold *hold
        if self.lock():
            try:
                hold = self.hold(extent)
                hold.users, hold.start, hold.end, hold.slab = 1, start, start + nbytes, slab
                append(&place.holds, hold)
            finally:
                unlock(self.state)
        else:  # The worker will write to it all the same.
            self.holds["lent", start] = extent

    def tidy(self):
        if self.state.released.first and self.lock():
            try:
                self.release()
            finally:
                unlock(self.state)

    def unseat(self, int row):
        cdef Place *place = self.place(row)
        if not self.lock():
            return None
        leave(place)
        while place.holds.first:
            drop_hold(self.state, <Hold *>shift(&place.holds))
        cdef Task *task = place.task
        place.task = NULL
        unlock(self.state)
        return self.job(task) if task else None

    cdef bint lock(self) noexcept:
        return lock(self.state, AGENT_WAIT_TENTHS)

    cdef Place *place(self, int row) except NULL:
        if not 0 <= row < self.state.rows:
            raise IndexError(f"there is no row {row}")
        return &self.state.places[row]

    cdef Hold *hold(self, extent) except NULL:
        cdef Hold *hold = <Hold *>allocate(self.state, sizeof(Hold))
        self.holds[<size_t>hold] = extent
        return hold

    cdef int release(self) except -1:
        cdef void *hold
        while self.state.released.first:
            hold = shift(&self.state.released)
            del self.holds[<size_t>hold]
            free(self.state, hold)
        return 0

    cdef int fill(self, Cell *cell, blob) except -1:
        cdef Hold *hold = NULL if blob.hold is None else self.hold(blob.hold)
        return fill(self.state, cell, block_of(self.state, blob, hold))

    cdef object blob(self, Block *block):
        return blob_of(block, self.holds[<size_t>block.hold] if block.hold else None)

    cdef Job job(self, Task *task):
        cdef Posting posting = self.postings[<size_t>task.part]
        cdef Job job = Job.__new__(Job)
        job.board, job.held, job.order = self, task, task.order
        job.part, job.task = posting.owner, posting.graph.tasks[task.index]
        return job


cdef class Job:
    cdef Board board
    cdef Task *held
    cdef readonly object part, task
    cdef readonly int64_t order

    @property
    def input_bytes(self):
        return input_bytes(self.unfinished())

    def blobs(self):
        cdef Task *task = self.unfinished()
        return [self.board.blob(task.edges[index].cell.block) for index in range(task.input_count)]

    def finish(self, list outputs):
        cdef Task *task = self.unfinished()
        cdef int index
        check_outputs(task, outputs)
        if self.board.lock():
            self.held = NULL
            try:
                for index in range(task.output_count):
                    self.board.fill(task.outputs[index], outputs[index])
                retire(self.board.state, task)
            finally:
                unlock(self.board.state)

    cdef Task *unfinished(self) except NULL:
        if not self.held:
            raise ValueError("the task has ended already")
        return self.held
