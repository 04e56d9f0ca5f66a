# A worker's handle: it ends one task and takes the next under one lock.

cdef class Seat:
    cdef Place *place
    cdef Task *task
    cdef double linger_s
    cdef uint32_t bell

    def __init__(self, size_t address):
        self.place = <Place *>address
        self.task = self.place.task

    @property
    def idle(self):
        return self.linger_s > 0

    def next(self, bint wait=True):
        cdef Place *place = self.place
        if self.linger_s:
            if wait:
                with nogil:
                    bell_wait(&place.bell, self.bell, self.linger_s)
            self.linger_s = 0
            if lock(place.state, WORKER_WAIT_TENTHS):
                self.task = place.task
                if not self.task:
                    leave(place)
                unlock(place.state)
        cdef Task *task = self.task
        if not task:
            return None
        # The task is this worker's alone and its inputs never change, so this needs no lock.
        inputs = [blob_of(task.edges[at].cell.block, None) for at in range(task.input_count)]
        hashed = [task.hashed[at] for at in range(task.hashed_count)]
        return Call(task.call[: task.call_bytes], inputs, task.turn, hashed)

    def where(self):
        cdef Task *task = self.running()
        return task.part.step, task.part.partition, task.kind.name.decode()

    def finish(self, list outputs, usage):
        cdef Place *place = self.place
        cdef State *state = place.state
        cdef Task *task = self.running()
        cdef double wall_s = usage.wall_s, cost_s = usage.cost_s, useful_s = usage.useful_s
        check_outputs(task, outputs)
        self.task = NULL
        if not lock(state, WORKER_WAIT_TENTHS):
            return False
        cdef Kind *kind = task.kind
        cdef Block *block
        cdef int index
        try:
            if state.outbox.first:
                state.outbox_age_s += wall_s / place.ready.seated
            kind.count, kind.output_bytes = kind.count + 1, 0
            kind.wall_s += wall_s
            kind.cost_s += cost_s
            kind.useful_s += 0.0 if task.builtin else useful_s
            for index, blob in enumerate(outputs):
                block = block_of(state, blob, hold_at(place, blob.offset))
                kind.output_bytes += block.nbytes
                fill(state, task.outputs[index], block)
            retire(state, task)
            keep_newest_slab(place)
            place.task = NULL
            go_on(place)
            self.task, self.bell = place.task, place.bell
            self.linger_s = place.ready.linger_s if place.idle else 0.0
            if not place.ready or state.nudged or not needs_agent(state, place.ready, place.task):
                return False
            state.nudged = True
            return True
        except BaseException:
            state.broken = True
            raise
        finally:
            unlock(state)

    cdef Task *running(self) except NULL:
        if not self.task:
            raise ValueError("no task is running on this seat")
        return self.task


cdef bint needs_agent(State *state, Ready *ready, Task *next) noexcept:
    if state.handed.first or state.done.first or ready.count < ready.low:
        return True
    if ready.count > ready.idle and ready.seated < ready.want:
        return True
    # Blocks for other nodes wait a little, to share one parcel, unless this core has time anyway.
    return state.outbox.first != NULL and (
        not next or state.outbox_age_s + next.kind.predicted_s / ready.seated >= state.outbox_wait_s
    )


cdef Hold *hold_at(Place *place, int64_t offset) noexcept:
    cdef Hold *hold = <Hold *>place.holds.first
    while hold and not hold.start <= offset < hold.end:
        hold = <Hold *>hold.node.next
    return hold


cdef void keep_newest_slab(Place *place) noexcept:
    """A worker's next task writes to no other extent that it has now."""
    cdef Hold *hold
    cdef Hold *slab = NULL
    while place.holds.first:
        hold = <Hold *>shift(&place.holds)
        if hold.slab:
            hold, slab = slab, hold
        if hold:
            drop_hold(place.state, hold)
    if slab:
        append(&place.holds, slab)
