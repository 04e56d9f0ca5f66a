# Where the graphs of one step find each other's blocks, by address and turn. Under the lock.
#
# A box keeps its block until every reader on this node has been posted. How many those are is
# known once all graphs of the step are here, and the mail is then sealed.

cdef inline bint is_open(State *state, int64_t side, int64_t step) noexcept nogil:
    return step > state.closed[side]


cdef Mail *mail_of(State *state, int64_t side, int64_t step) except NULL nogil:
    """Of an open step. Another node's blocks may come before this one has posted any of it."""
    cdef Mail *mail = state.mail
    while mail and (mail.side != side or mail.step != step):
        mail = mail.next
    if not mail:
        mail = <Mail *>allocate(state, sizeof(Mail))
        mail.side, mail.step, mail.next = side, step, state.mail
        state.mail = mail
    return mail


cdef Address *place_of(Mail *mail, int64_t key) noexcept nogil:
    """Its entry, or else the free one where it belongs."""
    cdef size_t index = <uint64_t>key * 0x9E3779B97F4A7C15ULL >> 32 & (mail.room - 1)
    while mail.table[index].key and mail.table[index].key != key:
        index = (index + 1) & (mail.room - 1)
    return &mail.table[index]


cdef Address *address_of(State *state, Mail *mail, int64_t address) except NULL nogil:
    """Valid until the next call."""
    cdef Address *old = mail.table
    cdef size_t index, room = mail.room
    if 2 * mail.count >= room:
        mail.table = <Address *>allocate(state, (2 * room or 16) * sizeof(Address))
        mail.room = 2 * room or 16
        for index in range(room):
            if old[index].key:
                place_of(mail, old[index].key)[0] = old[index]
        if old:
            free(state, old)
    cdef Address *found = place_of(mail, address + 1)
    mail.count += not found.key
    found.key = address + 1
    return found


cdef Box *box_of(State *state, Address *address, int64_t turn) except NULL nogil:
    """Valid until the next call."""
    cdef Box *box = &address.boxes[turn & (address.room - 1)] if address.room else NULL
    while not box or (box.cell and box.turn != turn):
        widen(state, address)
        box = &address.boxes[turn & (address.room - 1)]
    if not box.cell:
        box[0] = Box(new_cell(state), turn, 0, False)
        address.count += 1
        box.cell.key = address.key
    return box


cdef int widen(State *state, Address *address) except -1 nogil:
    cdef Box *old = address.boxes
    cdef int64_t index, room = address.room
    address.boxes = <Box *>allocate(state, (2 * room or 1) * sizeof(Box))
    address.room = 2 * room or 1
    for index in range(room):
        if old[index].cell:
            address.boxes[old[index].turn & (address.room - 1)] = old[index]
    if old:
        free(state, old)
    return 0


cdef inline void discard(State *state, Address *address, Box *box) noexcept nogil:
    drop_cell(state, box.cell)
    box.cell, address.count = NULL, address.count - 1


cdef inline bint is_spent(Address *address, Box *box) noexcept nogil:
    return box.supplied and box.opened >= address.readers


cdef Cell *open_box(
    State *state, Mail *mail, Address *address, int64_t turn, bint reading
) except NULL nogil:
    """The cell to read from, or else to fill. The caller becomes a user of it."""
    cdef Box *box = box_of(state, address, turn)
    cdef Cell *cell = use(box.cell)
    address.readers += reading and not turn
    box.opened += reading
    box.supplied |= not reading
    if mail.sealed and is_spent(address, box):
        discard(state, address, box)
    return cell


cdef int seal_mail(State *state, Mail *mail) except -1 nogil:
    cdef Address *address
    cdef size_t index
    cdef int64_t at
    mail.sealed = True
    for index in range(mail.room):
        address = &mail.table[index]
        for at in range(address.room):
            if address.boxes[at].cell and is_spent(address, &address.boxes[at]):
                discard(state, address, &address.boxes[at])
    return follow_up(state)


cdef void free_mail(State *state, Mail *mail) noexcept nogil:
    cdef Address *address
    cdef size_t index
    cdef int64_t at
    for index in range(mail.room):
        address = &mail.table[index]
        for at in range(address.room):
            if address.boxes[at].cell:
                discard(state, address, &address.boxes[at])
        if address.boxes:
            free(state, address.boxes)
        if address.stream:
            drop_stream(state, address.stream)
    if mail.table:
        free(state, mail.table)
    free(state, mail)


cdef void close_mail(State *state, int64_t side, int64_t step) noexcept nogil:
    """Closes every step up to this one."""
    cdef Mail **at = &state.mail
    cdef Mail *mail
    state.closed[side] = max(state.closed[side], step)
    while at[0]:
        mail = at[0]
        if mail.side != side or mail.step > step:
            at = &mail.next
            continue
        at[0] = mail.next
        free_mail(state, mail)


cdef int enqueue(State *state, Link *link) except -1 nogil:
    cdef Outbox *outbox = link.outbox
    if is_open(state, link.label.side, link.label.step):
        mail_of(state, link.label.side, link.label.step).in_flight += 1
    link.since = state.now
    append(&outbox.links, link)
    announce(state, outbox)
    outbox.nbytes += link.block.nbytes
    wake_sender(state, outbox)
    return 0


cdef void wake_sender(State *state, Outbox *outbox) noexcept nogil:
    """If those that were called have a batch each to take."""
    cdef Sleeper *sleeper = outbox.sleepers
    if sleeper and outbox.nbytes >= outbox.called * BATCH_BYTES:
        set_called(outbox, sleeper, True)
        ring(state, &sleeper.bell)


cdef void set_called(Outbox *outbox, Sleeper *sender, bint called) noexcept nogil:
    """Either way, it is then not among the sleepers."""
    cdef Sleeper **at = &outbox.sleepers
    while at[0] and at[0] != sender:
        at = &at[0].next
    if at[0]:
        at[0] = sender.next
    outbox.called += called - sender.called
    sender.called = called


cdef inline void announce(State *state, Outbox *outbox) noexcept nogil:
    if not outbox.announced:
        outbox.announced = True
        append(&state.outboxes, outbox)


cdef void drop_links(State *state, List *links) noexcept nogil:
    cdef Link *link
    while links.first:
        link = <Link *>shift(links)
        drop_block(state, link.block)
        free(state, link)


cdef int deliver(State *state, Label label, Block *block, Outbox *origin) except -1 nogil:
    """Takes a block from another node, and the caller's use of it."""
    if not is_open(state, label.side != 0, label.step):
        drop_block(state, block)
        return 0
    cdef Mail *mail = mail_of(state, label.side != 0, label.step)
    cdef Stream *stream = stream_of(state, mail, label.pile, origin)
    mail.in_flight -= 1
    if label.turn < 0:
        drop_block(state, block)
        on_acknowledged(state, stream, -label.turn)
        return follow_up(state)
    count_arrival(state, stream, block)
    cdef Address *address = address_of(state, mail, label.address)
    cdef Cell *cell = open_box(state, mail, address, label.turn, reading=False)
    fill(state, cell, block)
    drop_cell(state, cell)
    return follow_up(state)
