# Counts where the time of the run's cores goes. Rows change only under the lock, so the clock is
# read as that is taken. Idle time gathers until a task becomes ready, and is then put down to
# whatever that task got last.

cdef double DRIFT = 1e-4  # Two machines' clocks part by less than this.


cdef void pass_time(State *state) noexcept nogil:
    cdef Times *times = &state.times
    cdef double before = state.now
    if state.clock:
        with gil:
            state.now = (<object>state.clock)()
    else:
        state.now = seconds_now()
    cdef double elapsed_s = state.now - before
    cdef int64_t idle = state.cores, queued = state.queued + (state.handed.first != NULL)
    cdef int side, busy, absent
    cdef int lendable = state.ready[0].idle + state.ready[1].idle
    for side in range(SIDES):
        # A task stays in the queue beside an idle row only if another thread has that row's core.
        absent = min(state.ready[side].count, lendable if state.lending else state.ready[side].idle)
        lendable, queued = lendable - absent, queued - absent
        times.off_cpu_s[side] += absent * elapsed_s
        busy = state.ready[side].seated - state.ready[side].idle + absent
        times.busy_s[side] += busy * elapsed_s
        idle, queued = idle - busy, queued + state.ready[side].count
    idle = max(idle, 0)
    state.idle, state.readied = max(idle - queued, 0), False
    state.unexplained_s += state.idle * elapsed_s
    state.unserved_s += (idle - state.idle) * elapsed_s


cdef inline double explained(State *state) noexcept nogil:
    """The idle time that has ended with what was just done on the board."""
    cdef double idle_s = state.unexplained_s * state.readied
    state.unexplained_s -= idle_s
    return idle_s


cdef inline void discount(Place *place, double suspended_s) noexcept nogil:
    """For so long, a rank has had the core of the row's task."""
    suspended_s = min(suspended_s, place.state.now - place.since)
    place.since += suspended_s
    place.state.times.busy_s[place.task.part.side] -= suspended_s


cdef void count_task(
    Place *place, double useful_s, double off_cpu_s, double blocked_s
) noexcept nogil:
    """For a task that a worker took by itself. The rest of its time on the row is overhead."""
    cdef Times *times = &place.state.times
    cdef int side = place.task.part.side
    times.off_cpu_s[side] += off_cpu_s
    times.blocked_s[side] += blocked_s
    times.overhead_s[side] += place.state.now - place.since - useful_s - off_cpu_s - blocked_s


@cython.final
cdef class Origin:
    """Another node, as the source of blocks."""

    cdef double late_s[SIDES]
    cdef double in_transit_s

    cdef void explain(self, State *state, double transit_s) noexcept nogil:
        """After a block that took this long from its task's end to here."""
        cdef double idle_s = explained(state)
        cdef double moving_s = min(idle_s, state.idle * transit_s)
        self.in_transit_s += moving_s
        self.late_s[state.watched > 0] += idle_s - moving_s


@cython.final
cdef class Stopwatch:
    cdef Board board
    cdef State *state

    def __init__(self, Board board not None):
        self.board, self.state = board, board.state
        # An earlier attempt may have used the board.
        self.watch(0, 0, None), self.explain(), self.times(), self.senders()

    def watch(self, int cores, int queued, side):
        cdef State *state = self.state
        cdef int watched = -1 if side is None else side
        cdef double unserved_s = 0
        if self.board.lock():
            state.cores, state.queued, state.watched = cores, queued, watched
            unserved_s, state.unserved_s = state.unserved_s, 0
            unlock(state)
        return unserved_s

    def explain(self):
        cdef double idle_s = 0
        if self.board.lock():
            idle_s, self.state.unexplained_s = self.state.unexplained_s, 0
            unlock(self.state)
        return idle_s

    def times(self):
        cdef Times times
        memset(&times, 0, sizeof(Times))
        if self.board.lock():
            times, self.state.times = self.state.times, times
            unlock(self.state)
        return times

    def senders(self):
        cdef Origin origin
        origins, found = list(self.board.origins.items()), []
        if self.board.lock():
            for node, origin in origins:
                if origin.late_s[0] or origin.late_s[1] or origin.in_transit_s:
                    found.append((node, origin.late_s, origin.in_transit_s))
                    origin.late_s[0] = origin.late_s[1] = origin.in_transit_s = 0
            unlock(self.state)
        return found
