# The agent's handle on one program's short ready tasks.

@cython.final
cdef class Queue:
    cdef Board board
    cdef Ready *ready
    cdef readonly int64_t count, shippable
    cdef readonly double ready_s, predicted_s
    cdef readonly tuple priority

    def __init__(self, Board board not None, int side):
        self.board, self.ready = board, &board.state.ready[bool(side)]

    def look(self):
        if self.ready.count and self.board.lock():
            self.unlock()
        else:
            self.count = self.shippable = self.ready_s = 0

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
                place.ready, place.task = self.ready, pop(self.ready, True)
                self.ready.seated += 1
            self.unlock()
        return <size_t>place

    def steer(self, int keep, int want, int low, int rivals, tuple rival, double linger_s):
        cdef State *state = self.board.state
        cdef Ready *ready = self.ready
        cdef Entry entry = Entry(rival[0], rival[1], 0, 0.0, False, NULL)
        cdef int row
        if not self.board.lock():
            return
        cdef bint stricter = linger_s < ready.linger_s
        ready.keep, ready.want, ready.low, ready.linger_s = keep, want, low, linger_s
        ready.rivals, ready.rival = rivals, entry
        for row in range(state.rows):
            if not ready.idle or not (stricter or ready.rivals or ready.seated > keep):
                break
            if state.places[row].idle and state.places[row].ready == ready:
                rouse(&state.places[row])
                go_on(&state.places[row])
        self.unlock()

    cdef unlock(self):
        cdef Ready *ready = self.ready
        cdef Entry first = ready.heap[0] if ready.count else ready.rival
        self.count, self.shippable, self.ready_s = ready.count, ready.shippable, ready.ready_s
        unlock(self.board.state)
        self.priority, self.predicted_s = (first.step, first.order), first.predicted_s
