# The short ready tasks, the workers that take them, and the lock around both.

cdef enum:
    AGENT_WAIT_TENTHS = 10  # A stopped worker must not stop the heartbeat.
    WORKER_WAIT_TENTHS = 1 << 30


cdef bint lock(State *state, int tenths_max) noexcept nogil:
    """False once the board is broken: then it may be half changed, and nobody touches it again."""
    if not state.broken and lock_take(&state.lock, tenths_max):
        if not state.broken:
            return True
        pthread_mutex_unlock(&state.lock)
    state.broken = True
    return False


cdef void unlock(State *state) noexcept nogil:
    """First gives ready tasks to the workers that wait for one."""
    cdef Place *place
    cdef int row
    for row in range(state.rows):
        if not (has_match(&state.ready[0]) or has_match(&state.ready[1])):
            break
        place = &state.places[row]
        if place.idle and place.ready.count:
            rouse(place)
            go_on(place)
    cdef bint to_ring = state.to_ring
    state.to_ring = False
    pthread_mutex_unlock(&state.lock)
    if to_ring:  # A system call takes too long to make under the lock.
        for row in range(state.rows):
            place = &state.places[row]
            if place.to_ring:
                place.to_ring = False
                bell_ring(&place.bell)


cdef inline bint has_match(Ready *ready) noexcept nogil:
    return ready.idle and ready.count


cdef void rouse(Place *place) noexcept nogil:
    place.idle = False
    place.ready.idle -= 1
    place.bell += 1
    place.to_ring = place.state.to_ring = True


cdef void go_on(Place *place) noexcept nogil:
    """A worker without a task takes one, waits for one, or gives its row back."""
    cdef Ready *ready = place.ready
    if ready.seated > ready.keep:
        leave(place)
    elif ready.rivals and (not ready.count or before(&ready.rival, &ready.heap[0])):
        ready.rivals -= 1
        leave(place)
    elif ready.count:
        place.task = pop(ready, True)
    elif ready.linger_s:
        place.idle = True
        ready.idle += 1
    else:
        leave(place)


cdef void leave(Place *place) noexcept nogil:
    if place.ready:
        place.ready.seated -= 1
        place.ready.idle -= place.idle
        place.ready, place.idle = NULL, False


cdef int make_ready(State *state, Task *task) except -1 nogil:
    cdef Ready *ready = &state.ready[task.part.side]
    cdef Kind *kind = task.kind
    cdef int64_t step = task.part.step
    cdef Entry entry = Entry(step, task.order, ready.serial, kind.predicted_s, False, task)
    if kind.short and not task.agents_only:
        ready.serial += 1
        if kind.shippable_bytes >= 0 and not task.builtin:
            entry.shippable = input_bytes(task) <= kind.shippable_bytes
        return push(state, ready, entry)
    append(&state.handed, task)
    if not ready.rivals or before(&entry, &ready.rival):
        ready.rival = entry
    ready.rivals += 1
    return 0


cdef int64_t input_bytes(Task *task) noexcept nogil:
    cdef int64_t total = 0
    cdef int index
    for index in range(task.input_count):
        total += task.edges[index].cell.block.nbytes
    return total


cdef inline bint before(Entry *one, Entry *other) noexcept nogil:
    if one.step != other.step:
        return one.step < other.step
    return one.order < other.order if one.order != other.order else one.serial < other.serial


cdef int push(State *state, Ready *ready, Entry entry) except -1 nogil:
    cdef Entry *heap = ready.heap
    if ready.count == ready.room:
        ready.heap = <Entry *>allocate(state, (2 * ready.room + 64) * sizeof(Entry))
        ready.room = 2 * ready.room + 64
        if heap:
            memcpy(ready.heap, heap, ready.count * sizeof(Entry))
            free(state, heap)
        heap = ready.heap
    cdef int64_t at = ready.count
    while at and before(&entry, &heap[(at - 1) // 2]):
        heap[at] = heap[(at - 1) // 2]
        at = (at - 1) // 2
    heap[at] = entry
    ready.count += 1
    ready.ready_s += entry.predicted_s
    ready.shippable += entry.shippable
    return 0


cdef Task *pop(Ready *ready, bint urgent) noexcept nogil:
    """The most urgent task, or else one of the least urgent."""
    ready.count -= 1
    cdef Entry *heap = ready.heap
    cdef Entry last = heap[ready.count]
    cdef Entry taken = heap[0] if urgent else last
    cdef int64_t at = 0, child = 1
    if urgent:
        while child < ready.count:
            child += child + 1 < ready.count and before(&heap[child + 1], &heap[child])
            if before(&last, &heap[child]):
                break
            heap[at] = heap[child]
            at, child = child, 2 * child + 1
        heap[at] = last
    ready.ready_s = ready.ready_s - taken.predicted_s if ready.count else 0.0
    ready.shippable -= taken.shippable
    return taken.task
