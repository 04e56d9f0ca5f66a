# How a worker with a core of its own waits for a task. It stays awake, and lets every other thread
# have the core meanwhile. If one keeps the core, the worker is absent, and its tasks go to others.

cdef double HEARTBEAT_S = 50e-6
cdef double ABSENT_S = 250e-6  # Longer than a link's thread stays.
cdef double CONTESTED_S = 1e-3  # After such an absence, the next is expected for twice as long.


@cython.final
cdef class Spinner:
    cdef Place *place
    cdef char *end  # Of the board.
    cdef int arrivals
    cdef double seconds, contested_until

    cdef bint spin(self, uint32_t seen, double linger_s, TaskClock clock) noexcept nogil:
        """Whether the row's bell has rung. If not, the worker may sleep."""
        global is_host
        cdef Place *place = self.place
        cdef double now = seconds_now(), began = now, beat_at = now, before
        cdef bint was_absent
        while not has_rung(&place.bell.futex, seen):
            if now > began + (linger_s if now < self.contested_until else self.seconds):
                place.absent_from = 0
                return self.take_task(seen)
            if not self.host_receiver():
                sched_yield()
            clock.read()  # Now, and not when a task is waiting.
            before, now = now, clock.read_at
            if now > before + CONTESTED_S:
                self.contested_until = now + 2 * CONTESTED_S
            is_host = now > self.contested_until
            if now > beat_at + HEARTBEAT_S:
                was_absent = now + HEARTBEAT_S > place.absent_from
                beat_at, place.absent_from = now, self.absent_from(now)
                if was_absent and (place.state.ready[0].count or place.state.ready[1].count):
                    self.take_task(seen)
        return True

    cdef inline double absent_from(self, double now) noexcept nogil:
        return now + ABSENT_S if now > self.contested_until else now

    cdef bint take_task(self, uint32_t seen) noexcept nogil:
        """One that was left in the queue during an absence."""
        cdef Place *place = self.place
        cdef double absent_from = place.absent_from
        if lock(place.state, WORKER_WAIT_TENTHS):
            if place.idle:
                place.absent_from = 0
                rouse(place)
                place.absent_from = absent_from
            unlock(place.state)
        return has_rung(&place.bell.futex, seen)

    cdef bint host_receiver(self) noexcept nogil:
        """Has one run here, if blocks have arrived for it. Those of other boards wait it out."""
        cdef Futex *bell = take_arrival(self.arrivals) if is_host else NULL
        if not <char *>self.place.state < <char *>bell < self.end:
            return False
        bell_count(bell)
        bell_ring(bell)
        return True
