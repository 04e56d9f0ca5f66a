# The tasks of `step.allsum`. Where their inputs are floats or small arrays of them, whoever readies
# one adds them up under the lock. Any other goes to a worker, which gives the same bytes.

cdef enum:
    SUMMANDS_MAX = 512
    SUMS_AT_ONCE = 256  # A loop may consist of nothing else.
    PICKLED_AT = 12  # Where the pickle of a float has it, behind a "G". The high byte comes first.

cdef double SUM_S = 1e-6
cdef char *attached_zone = NULL  # In a worker, for `Arena.small_bytes`.


cdef int add_sums(State *state) except -1 nogil:
    cdef char *zone = attached_zone or state.arena.small_bytes
    cdef Task *task
    cdef int count = 0
    while state.sums.first:
        task, count = <Task *>shift(&state.sums), count + 1
        task.sums = False
        if count <= SUMS_AT_ONCE and zone != NULL and can_add(&state.arena, zone, task):
            fill(state, task.outputs[0], sum_of(state, zone, task))
            task.kind.count += 1
            task.kind.wall_s += SUM_S
            task.kind.cost_s += SUM_S
            remove_task(state, task)
        else:
            make_ready(state, task)
    return 0


cdef bint can_add(Arena *arena, char *zone, Task *task) noexcept nogil:
    if not task.input_count or task.output_count != 1 or task.hashed_count:
        return False
    cdef Block *first = task.edges[0].cell.block
    cdef Block *block
    cdef bint is_array = first.form_bytes > 8 and not memcmp(form_of(first), b"a('<f8',", 8)
    cdef bint is_pickle = first.form_bytes == 3 and not memcmp(form_of(first), b"p21", 3)
    if not (is_array or is_pickle and first.nbytes == 21) or not 0 < first.nbytes <= 8 * SUMMANDS_MAX:
        return False
    for at in range(task.input_count):
        block = task.edges[at].cell.block
        if (
            block.nbytes != first.nbytes
            or not 0 <= block.offset <= arena.small.end - block.nbytes
            or block.form_bytes != first.form_bytes
            or memcmp(form_of(block), form_of(first), first.form_bytes)
            or (is_pickle and zone[block.offset + PICKLED_AT - 1] != b"G")
        ):
            return False
    return zone_for(arena, first.nbytes) == &arena.small


cdef Block *sum_of(State *state, char *zone, Task *task) except NULL nogil:
    cdef Block like = task.edges[0].cell.block[0]
    cdef char *form = form_of(task.edges[0].cell.block)
    cdef Extent *extent = take_extent(state, like.nbytes)
    cdef char *total = <char *>memcpy(zone + extent.start, zone + like.offset, like.nbytes)
    cdef char *more
    cdef int at, index
    for at in range(1, task.input_count):
        more = zone + task.edges[at].cell.block.offset
        if like.rows < 0:
            add_big_endian(total + PICKLED_AT, more + PICKLED_AT)
        else:
            for index in range(like.nbytes // 8):
                (<double *>total)[index] += (<double *>more)[index]
    like.extent, like.offset, like.digest_bytes, like.maker = extent, extent.start, 0, NULL
    cdef Block *block = block_from(state, &like, form, form)
    extent.users -= 1
    return block


cdef void add_big_endian(char *total, char *more) noexcept nogil:
    cdef double one, other
    cdef int at
    for at in range(8):
        (<char *>&one)[at], (<char *>&other)[at] = total[7 - at], more[7 - at]
    one += other
    for at in range(8):
        total[7 - at] = (<char *>&one)[at]
