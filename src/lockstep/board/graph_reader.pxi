# Posts packed words as cells and tasks, and a loop's body turn by turn. Under the lock. The words
# come from a process that runs user code, so each one is checked.

cdef struct Reader:
    State *state
    Part *part
    Mail *mail
    Loop *loop  # Whose body this is, or NULL.
    Cell **cells  # By slot. The reader is a user of each that is set.
    int64_t slots, at, end, turn
    int64_t opened  # How many addresses.


cdef inline int64_t word(Reader *reader, int64_t limit) except -1 nogil:
    """The next word, which must be at least 0 and below `limit`."""
    if reader.at >= reader.end or not 0 <= reader.part.words[reader.at] < limit:
        spoil(reader.state, MALFORMED)
    reader.at += 1
    return reader.part.words[reader.at - 1]


cdef inline int64_t length(Reader *reader) except -1 nogil:
    return word(reader, reader.end - reader.at)


cdef char *text(Reader *reader, int *nbytes) except NULL nogil:
    cdef int64_t start = word(reader, reader.part.text_bytes + 1)
    nbytes[0] = word(reader, reader.part.text_bytes - start + 1)
    return reader.part.text + start


cdef Cell *cell_at(Reader *reader, int64_t slot) except NULL nogil:
    if not 0 <= slot < reader.slots:
        spoil(reader.state, MALFORMED)
    if not reader.cells[slot]:
        reader.cells[slot] = new_cell(reader.state)
    return reader.cells[slot]


cdef inline Cell *next_cell(Reader *reader) except NULL nogil:
    return cell_at(reader, word(reader, reader.slots))


cdef void drop_cells(Reader *reader) noexcept nogil:
    cdef int64_t slot
    for slot in range(reader.slots):
        if reader.cells[slot]:
            drop_cell(reader.state, reader.cells[slot])
            reader.cells[slot] = NULL


cdef inline Address *next_address(Reader *reader, int64_t number) except NULL nogil:
    cdef Loop *loop = reader.loop
    if not loop:
        return address_of(reader.state, reader.mail, number)
    if not loop.turn or loop.resolved_in != reader.mail.room:
        loop.addresses[reader.opened] = address_of(reader.state, reader.mail, number)
    reader.opened += 1
    return loop.addresses[reader.opened - 1]


cdef int post_words(Reader *reader, int64_t until) except -1 nogil:
    cdef int64_t operation
    while reader.at < until:
        operation = word(reader, LOOP + (reader.loop == NULL))
        if operation == TASK:
            post_task(reader)
        elif operation == IMPORT:
            post_import(reader)
        elif operation == EXPORT:
            post_export(reader)
        elif operation == VIEW:
            post_view(reader)
        else:
            post_loop(reader)
    return 0


cdef int post_import(Reader *reader) except -1 nogil:
    cdef int64_t first = word(reader, reader.slots + 1), address = word(reader, ADDRESSES)
    cdef int64_t slot, source
    cdef Address *found
    cdef int label_bytes
    text(reader, &label_bytes)
    for slot in range(first, first + word(reader, reader.slots - first + 1)):
        source = word(reader, ADDRESSES)
        if reader.cells[slot]:
            spoil(reader.state, MALFORMED)
        found = next_address(reader, address + source)
        reader.cells[slot] = open_box(reader.state, reader.mail, found, reader.turn, True)
    return 0


cdef int post_export(Reader *reader) except -1 nogil:
    cdef Part *part = reader.part
    cdef Cell *cell = next_cell(reader)
    cdef Label label = Label(part.side, part.step, word(reader, ADDRESSES), reader.turn, 0)
    cdef Route *route = &part.routes[word(reader, part.route_count)]
    cdef Cell *shared
    cdef Address *address
    cdef int64_t index
    for index in range(route.count):
        send_off(reader.state, cell, route.outboxes[index], label)
    if route.here:
        address = next_address(reader, label.address)
        shared = open_box(reader.state, reader.mail, address, label.turn, False)
        forward(reader.state, cell, shared, 0, 0)
        drop_cell(reader.state, shared)
    return 0


cdef int post_view(Reader *reader) except -1 nogil:
    cdef Cell *view = next_cell(reader)
    cdef Cell *parent = next_cell(reader)
    cdef int64_t index = word(reader, INT_MAX), count = word(reader, INT_MAX)
    if index >= count:
        spoil(reader.state, MALFORMED)
    return forward(reader.state, parent, view, index, count)


cdef int post_task(Reader *reader) except -1 nogil:
    cdef Part *part = reader.part
    cdef Loop *loop = reader.loop
    cdef Task head
    memset(&head, 0, sizeof(Task))
    head.part, head.loop, head.turn = part, loop, reader.turn
    head.older = loop.newest if loop and loop.newest else part.newest
    head.newer = head.older.newer if head.older else NULL
    head.kind = &part.kinds[word(reader, part.kind_count)]
    head.name = text(reader, &head.name_bytes)
    head.call = text(reader, &head.call_bytes)
    head.order = word(reader, INT64_MAX) + part.tail + (loop.order_step * head.turn if loop else 0)
    cdef int64_t flags = word(reader, INT_MAX), output = word(reader, reader.slots)
    head.builtin, head.wide, head.agents_only = flags & BUILTIN, flags & WIDE, flags & AGENTS_ONLY
    head.sums, head.is_bundled = flags & SUMS, (flags & BUNDLED) != 0
    head.output_count = word(reader, reader.slots - output + 1)
    head.input_count = length(reader)
    head.edge_count = head.input_count + length(reader)
    cdef int64_t at, hashed = length(reader)
    cdef size_t tail = head.edge_count * sizeof(Edge) + head.output_count * sizeof(Cell *)
    cdef Task *task = <Task *>allocate(reader.state, sizeof(Task) + tail)
    cdef Cell *cell
    task[0] = head
    task.edges = <Edge *>(task + 1)
    task.outputs = <Cell **>(task.edges + task.edge_count)
    (&task.older.newer if task.older else &part.oldest)[0] = task
    (&task.newer.older if task.newer else &part.newest)[0] = task
    part.left += 1
    if loop:
        loop.newest = task
        loop.unfinished[task.turn % TURNS_POSTED] += 1
    for at in range(task.output_count):
        task.outputs[at] = use(cell_at(reader, output + at))
    for at in range(task.edge_count):
        cell = next_cell(reader)
        if at < task.input_count or not cell.block:
            task.edges[at].task, task.edges[at].cell = task, use(cell)
        if not cell.block:
            append(&cell.edges, &task.edges[at])
            task.missing += 1
    task.hashed = part.words + reader.at
    for at in range(hashed):
        word(reader, task.output_count)
    task.hashed_count = hashed if not loop or task.turn + 1 == loop.times else 0
    return 0 if task.missing else make_ready(reader.state, task)


cdef int post_loop(Reader *reader) except -1 nogil:
    cdef int64_t times = word(reader, INT_MAX), order_step = word(reader, INT64_MAX)
    cdef int64_t slots = word(reader, INT_MAX), carried = word(reader, slots + 1)
    cdef int64_t finals = word(reader, reader.slots + 1), body = length(reader), at
    cdef size_t tail = (slots + 3 * carried + body) * sizeof(Cell *)
    cdef Loop *loop = <Loop *>allocate(reader.state, sizeof(Loop) + tail)
    append(&reader.part.loops, loop)
    loop.times, loop.order_step, loop.slots, loop.carried = times, order_step, slots, carried
    loop.part, loop.cells = reader.part, <Cell **>(loop + 1)
    loop.handed = loop.cells + slots
    loop.finals = loop.handed + carried
    loop.awaited = loop.finals + carried
    loop.addresses = <Address **>(loop.awaited + carried)
    for at in range(carried):
        loop.cells[at] = use(next_cell(reader))
        loop.awaited[at] = use(loop.cells[at])
        loop.finals[at] = use(cell_at(reader, finals + at))
    loop.ends = reader.part.words + reader.at
    for at in range(carried):
        word(reader, slots)
    loop.begin, loop.end = reader.at, min(reader.at + body, reader.end)
    reader.at = loop.end
    return post_turn(reader.state, reader.part, loop)


cdef int count_turn_down(State *state, Part *part, Loop *loop, int64_t turn) except -1 nogil:
    """A task of this turn has ended."""
    # What the loop starts from may in turn wait for the loop's end, which must then be free to come.
    cdef bint is_free = awaits(state, loop)
    loop.unfinished[turn % TURNS_POSTED] -= 1
    loop.due |= turn + 1 == loop.turn
    if loop.due and (is_free or not loop.unfinished[loop.turn % TURNS_POSTED]):
        loop.due = False
        post_turn(state, part, loop)
    return 0


cdef bint awaits(State *state, Loop *loop) noexcept nogil:
    """Whether a block that the loop starts from is still to come."""
    cdef int64_t at
    cdef bint found = False
    for at in range(loop.carried if loop.awaited else 0):
        if loop.awaited[at] and (loop.awaited[at].block or loop.turn == loop.times):
            drop_cell(state, loop.awaited[at])
            loop.awaited[at] = NULL
        found |= loop.awaited[at] != NULL
    if not found:
        loop.awaited = NULL
    return found


cdef int post_turn(State *state, Part *part, Loop *loop) except -1 nogil:
    if loop.turn == loop.times or not is_open(state, part.side, part.step):
        return 0
    cdef Mail *mail = mail_of(state, part.side, part.step)
    cdef Reader reader = Reader(
        state, part, mail, loop, loop.cells, loop.slots, loop.begin, loop.end, loop.turn, 0
    )
    cdef int64_t at
    cdef size_t room = mail.room
    post_words(&reader, loop.end)
    loop.address_count, loop.resolved_in = reader.opened, room
    loop.turn += 1
    for at in range(loop.carried):
        loop.handed[at] = use(cell_at(&reader, loop.ends[at]))
    drop_cells(&reader)
    for at in range(loop.carried):
        if loop.turn < loop.times:
            loop.cells[at] = loop.handed[at]
        else:
            forward(state, loop.handed[at], loop.finals[at], 0, 0)
            drop_cell(state, loop.handed[at])
            drop_cell(state, loop.finals[at])
    return 0


cdef list imports_of(Part *part, int64_t only=0):
    """The key, label and source of each, or of the one with a key. The words have been checked."""
    cdef list found = []
    cdef int64_t *at = part.words
    cdef int64_t index, key
    while at < part.words + part.word_count:
        if at[0] == IMPORT:
            for index in range(at[5]):
                key = at[2] + at[6 + index] + 1
                if not only or key == only:
                    label = (part.text + at[3])[: at[4]].decode(errors="replace")
                    found.append((key, label, at[6 + index]))
            at += 6 + at[5]
        elif at[0] == TASK:
            at += 13 + at[10] + at[11] + at[12]
        elif at[0] == LOOP:
            at += 7 + 2 * at[4]
        else:
            at += 4 if at[0] == EXPORT else 5
    return found
