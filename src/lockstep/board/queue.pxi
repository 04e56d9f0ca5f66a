# The agent's handle on one program's short ready tasks.

@cython.final
cdef class Queue:
    cdef Board board
    cdef Ready *ready
    cdef readonly int64_t count, shippable, idle
    cdef readonly double ready_s, predicted_s
    cdef readonly tuple priority

    def __init__(self, Board board not None, int side):
        self.board, self.ready = board, &board.state.ready[bool(side)]

    def look(self):
        if self.ready.count and self.board.lock():
            self.unlock()
        else:
            self.count = self.shippable = self.ready_s = 0
            self.idle = self.ready.idle

    def take(self, bint urgent):
        cdef Task *task = NULL
        self.count = 0
        if self.board.lock():
            task = pop(self.ready, urgent) if self.ready.count else NULL
            self.unlock()
        return self.board.job(task) if task else None

    def seat(self, int row):
        cdef Place *place = self.board.place(row)
        self.count = 0
        if self.board.lock():
            if self.ready.count:  # Or else a worker was quicker, and this one returns at once.
                place.ready = place.known = self.ready
                place.task, place.since = pop(self.ready, True), self.board.state.now
                self.ready.seated += 1
            self.unlock()
        return <size_t>place

    def arrivals(self):
        cdef State *state = self.board.state
        cdef int row
        rows = []
        for row in range(state.rows):
            if state.places[row].ready == self.ready != state.places[row].known:
                state.places[row].known = self.ready
                rows.append(row)
        return rows

    cdef unlock(self):
        cdef Ready *ready = self.ready
        cdef Entry first = ready.heap[0] if ready.count else ready.rival
        self.count, self.shippable, self.ready_s = ready.count, ready.shippable, ready.ready_s
        self.idle = ready.idle
        unlock(self.board.state)
        self.priority, self.predicted_s = (first.step, first.order), first.predicted_s
