# The short ready tasks, the workers that take them, and the lock around both.

cdef enum:
    AGENT_WAIT_TENTHS = 10  # A stopped worker must not stop the heartbeat.
    WORKER_WAIT_TENTHS = 1 << 30
    BELLS_MAX = 64


cdef bint lock(State *state, int tenths_max) noexcept nogil:
    """False once the board is broken: then it may be half changed, and nobody touches it again."""
    if not state.broken and lock_take(&state.lock, tenths_max, &state.broken):
        if not state.broken:
            pass_time(state)
            return True
        lock_release(&state.lock)
    state.broken = True
    return False


cdef int insist(State *state) except -1 nogil:
    """Takes the lock for a worker or a link, which can wait as long as it takes."""
    if not lock(state, WORKER_WAIT_TENTHS):
        with gil:
            raise Broken
    return 0


cdef void unlock(State *state) noexcept nogil:
    """First gives ready tasks to the workers that wait for one."""
    cdef Futex *bells[BELLS_MAX]
    cdef Place *place
    cdef int row, count = 0
    rouse_homes(state)
    for row in range(state.rows):
        if not has_match(state):
            break
        place = &state.places[row]
        if place.idle and (state.lending or place.ready.count) and not is_absent(place):
            rouse(place)
    state.cache = NULL
    while state.bells.first:
        if count == BELLS_MAX:
            count -= 1
            bell_ring(bells[count])
        bells[count] = take_bell(state)
        count += 1
    lock_release(&state.lock)
    for row in range(count):  # A system call takes too long to make under the lock.
        bell_ring(bells[row])


cdef inline void ring(State *state, Bell *bell) noexcept nogil:
    """Its sleeper wakes when the lock is released."""
    if not bell.due:
        bell.due = True
        append(&state.bells, bell)


cdef inline Futex *take_bell(State *state) noexcept nogil:
    cdef Bell *bell = <Bell *>shift(&state.bells)
    bell.due = False
    bell_count(&bell.futex)
    return &bell.futex


cdef inline bint has_match(State *state) noexcept nogil:
    cdef Ready *one = &state.ready[0]
    cdef Ready *other = &state.ready[1]
    if state.lending:
        return (one.idle or other.idle) and (one.count or other.count)
    return (one.idle and one.count) or (other.idle and other.count)


cdef inline bint all_start(State *state, Ready *ready) noexcept nogil:
    """Whether the idle rows and one more can take all its tasks, so that their order is free."""
    return ready.count <= 1 + (state.ready[0].idle + state.ready[1].idle if state.lending else ready.idle)


cdef void rouse_homes(State *state) noexcept nogil:
    """Idle rows get first the tasks whose inputs they have made."""
    cdef Ready *ready
    cdef Place *home
    cdef int64_t at, count
    for side in range(SIDES):
        ready, at = &state.ready[side], 0
        while at < ready.count and all_start(state, ready):
            home, count = ready.heap[at].home, ready.count
            if home != NULL and home.idle and (state.lending or home.ready == ready):
                rouse(home)
            at = at + 1 if ready.count == count else 0


cdef void put_own_first(Place *place) noexcept nogil:
    """Must be followed by `pop`."""
    cdef Entry *heap = place.ready.heap
    cdef int64_t at
    for at in range(place.ready.count * all_start(place.state, place.ready)):
        if heap[at].home == place:
            while at:
                heap[at], heap[(at - 1) // 2] = heap[(at - 1) // 2], heap[at]
                at = (at - 1) // 2
            return


cdef void rouse(Place *place) noexcept nogil:
    place.idle = False
    place.ready.idle -= 1
    go_on(place)
    if not place.idle:
        ring(place.state, &place.bell)


cdef void go_on(Place *place) noexcept nogil:
    """A worker without a task takes one, waits for one, or gives its row back."""
    cdef State *state = place.state
    if state.lending:
        cross(place, wanted_most(place))
    cdef Ready *ready = place.ready
    if seated_with(state, ready) > ready.keep:
        leave(place)
    elif ready.rivals and (not ready.count or before(&ready.rival, &ready.heap[0])):
        ready.rivals -= 1
        leave(place)
    elif ready.count and not is_absent(place):
        put_own_first(place)
        place.task, place.since = pop(ready, True), state.now
    elif ready.linger_s:
        place.idle = True
        ready.idle += 1
    else:
        leave(place)


cdef inline bint is_absent(Place *place) noexcept nogil:
    return 0 < place.absent_from < place.state.now


cdef inline int seated_with(State *state, Ready *ready) noexcept nogil:
    """How many rows could take a task from this queue."""
    return state.ready[0].seated + state.ready[1].seated if state.lending else ready.seated


cdef Ready *wanted_most(Place *place) noexcept nogil:
    """Of the programs that have a task: one with a brief one, or the furthest below its share."""
    cdef Ready *best = place.ready
    cdef Ready *ready
    cdef int side, claim, best_claim = INT_MIN
    for side in range(SIDES):
        ready = &place.state.ready[side]
        claim = ready.share - ready.seated + ready.idle + (ready == place.ready)
        if ready.count and ready.heap[0].predicted_s < place.state.brief_s:
            claim = INT_MAX
        if ready.rivals and ready.rival.predicted_s < place.state.brief_s:
            claim = INT_MAX
        if (ready.count or ready.rivals) and claim > best_claim:
            best, best_claim = ready, claim
    return best


cdef inline void cross(Place *place, Ready *ready) noexcept nogil:
    place.ready.seated -= 1
    place.ready = ready
    ready.seated += 1


cdef void leave(Place *place) noexcept nogil:
    if place.ready:
        place.ready.seated -= 1
        place.ready.idle -= place.idle
        place.ready, place.idle = NULL, False


cdef bint nudges(State *state, Ready *own) noexcept nogil:
    """Whether a worker at this queue, or else a link, must now wake the agent."""
    cdef bint news = state.handed.first != NULL or state.done.first != NULL
    cdef Ready *ready
    cdef int side
    if state.nudged:
        return False
    for side in range(SIDES):
        ready = &state.ready[side]
        if own == NULL or ready == own:
            # `unlock` gives each idle row a task, and for the rest the agent may have rows.
            news |= ready.count > ready.idle and seated_with(state, ready) < max(ready.want, 1)
    state.nudged = news or state.outboxes.first != NULL or (own != NULL and own.count < own.low)
    return state.nudged


cdef int make_ready(State *state, Task *task) except -1 nogil:
    if task.sums:
        append(&state.sums, task)
        return 0
    if holds(task):
        return 0
    cdef Ready *ready = &state.ready[task.part.side]
    cdef Kind *kind = task.kind
    cdef int64_t step = task.part.step
    cdef Entry entry = Entry(step, task.order, ready.serial, kind.predicted_s, False, task, NULL)
    state.readied |= task.part.side == state.watched
    if kind.short and not (task.agents_only or kind.is_awaited or may_be_noted(state, task)):
        ready.serial += 1
        entry.home = home_of(task)
        if kind.shippable_bytes >= 0 and not task.builtin:
            entry.shippable = input_bytes(task) <= kind.shippable_bytes
        return push(state, ready, entry)
    kind.is_awaited = False
    append(&state.handed, task)
    if not ready.rivals or before(&entry, &ready.rival):
        ready.rival = entry
    ready.rivals += 1
    return 0


cdef Place *home_of(Task *task) noexcept nogil:
    """Where its first array was made. That is mostly the state that it carries on."""
    for index in range(task.input_count):
        if task.edges[index].cell.block.rows > 0:
            return task.edges[index].cell.block.maker
    return NULL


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
