# Before a worker takes the lock, it fetches what the end of its task will change. Other cores wrote
# that last, and each line would else be a wait of 0.4 µs under the lock. It goes level by level, so
# that those waits overlap. Without the lock a pointer may be stale, so each is checked.

cdef enum:
    FETCHED_MAX = 1024

cdef enum Fetched:
    NOTHING_MORE, INPUT, INPUT_BLOCK, OUTPUT, OUTPUT_LINK, OUTPUT_EDGE, ADDRESS, BOX, BOX_CELL


cdef struct Fetch:
    char *first  # The board's bounds.
    char *last
    int count
    void *lines[FETCHED_MAX]
    Fetched kinds[FETCHED_MAX]


cdef inline void fetch(Fetch *queue, void *line, Fetched kind) noexcept nogil:
    if queue.first < <char *>line < queue.last:
        prefetch_to_write(line)
        if kind != NOTHING_MORE and queue.count < FETCHED_MAX:
            queue.lines[queue.count], queue.kinds[queue.count] = line, kind
            queue.count += 1


cdef void prefetch_end(State *state, char *end, Task *task) noexcept nogil:
    cdef Fetch queue
    cdef Loop *loop = task.loop
    cdef Address *address
    cdef void *line
    cdef int at
    queue.first, queue.last, queue.count = <char *>state, end - 2 * LINE_BYTES, 0
    for at in range(task.output_count):
        fetch(&queue, task.outputs[at], OUTPUT)
    for at in range(task.input_count):
        fetch(&queue, task.edges[at].cell, INPUT)
    if loop and task.turn + 1 == loop.turn < loop.times:  # It will post the next turn.
        for address in loop.addresses[: loop.address_count]:
            fetch(&queue, address, ADDRESS)
            fetch(&queue, &address.count, NOTHING_MORE)
    at = 0
    while at < queue.count:
        line = queue.lines[at]
        if queue.kinds[at] == INPUT:
            fetch(&queue, (<Cell *>line).block, INPUT_BLOCK)
        elif queue.kinds[at] == INPUT_BLOCK:
            fetch(&queue, (<Block *>line).extent, NOTHING_MORE)
        elif queue.kinds[at] == OUTPUT:
            fetch(&queue, (<Cell *>line).links.first, OUTPUT_LINK)
            fetch(&queue, (<Cell *>line).edges.first, OUTPUT_EDGE)
        elif queue.kinds[at] == OUTPUT_LINK:
            fetch(&queue, (<Link *>line).target, OUTPUT)
        elif queue.kinds[at] == OUTPUT_EDGE:
            fetch(&queue, &(<Edge *>line).task.missing, NOTHING_MORE)
        elif queue.kinds[at] == ADDRESS:
            address = <Address *>line
            fetch(&queue, address.boxes + (loop.turn & (address.room - 1)), BOX)
        elif queue.kinds[at] == BOX:
            fetch(&queue, (<Box *>line).cell, BOX_CELL)
        else:
            fetch(&queue, (<Cell *>line).block, NOTHING_MORE)
            fetch(&queue, (<Cell *>line).edges.first, NOTHING_MORE)
        at += 1
