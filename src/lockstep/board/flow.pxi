# Flow control: keeps tasks from making blocks faster than they are used up. Under the lock.
#
# The live blocks of one kind of task are a pile. Once piles take a part of the free memory, a kind
# whose pile grows is limited: its tasks start only among their partition's first unfinished ones,
# and only while what they have given out is being read. A node that gets such blocks stops
# acknowledging them, so they pile up at their maker. If the whole run then stands still, the
# leader has the piles widened that it waits for. See journal/memory-back-pressure.md.

cdef enum:
    PILE_BYTES_MIN = 1 << 20
    PILE_TASKS_MIN = 2  # One's outputs are being read while the next one's are made.
    SHORTAGE_SHARE = 8  # Of the free memory. A shortage ends at half of that.
    UNREAD_SHARE = 4  # To wait for readers may stall the run, so that begins later.
    THRIFT = 8  # On a thrifty board, both shares are so many times smaller.
    NAME_MASK = (1 << 24) - 1  # These bits of a pile's key tell other nodes its tasks' name.
    ACKNOWLEDGED_BYTES = 1 << 20  # Less than this is not worth a message.
    UNACKNOWLEDGED_BYTES_MAX = 32 << 20  # For one node. It covers a fast network's round trip.

cdef enum Hindered:  # What a stall is likelier to wait for comes later.
    NOTHING_HELD, RUNNING_AHEAD, UNREAD


cdef inline int64_t key_of(int64_t one, int64_t other) noexcept nogil:
    """For a mail's table, and above every address."""
    cdef uint64_t mixed = <uint64_t>one * 0x9E3779B97F4A7C15ULL
    return ((mixed ^ mixed >> 29) + other) * 0xBF58476D1CE4E5B9ULL >> 3 | ADDRESSES


cdef Pile *new_pile(State *state, int64_t key, int64_t name, bint foreign) except NULL nogil:
    """It may be as large as one of that name has had to be, in any step or partition."""
    cdef Pile *pile = <Pile *>allocate(state, sizeof(Pile))
    pile.key, pile.users = key & ~NAME_MASK | name & NAME_MASK, 1
    pile.family = key_of(name & NAME_MASK, foreign)
    if state.widened.count:
        pile.allowed = place_of(&state.widened, pile.family + 1).allowed
    return pile


cdef int64_t name_key(Task *task) noexcept nogil:
    cdef int64_t key = task.part.side
    for at in range(task.name_bytes):
        key = key_of(key, task.name[at])
    return key >> 32


cdef void drop_pile(State *state, Pile *pile) noexcept nogil:
    pile.users -= 1
    if not pile.users:
        free(state, pile)


cdef inline int64_t beyond(State *state, Pile *pile, int64_t nbytes, int64_t allowed) noexcept nogil:
    cdef int64_t overlap = 0 if state.is_strict else PILE_TASKS_MIN * pile.largest
    return max(0, nbytes - max(allowed, PILE_BYTES_MIN, overlap))


cdef inline void recount(State *state, Pile *pile) noexcept nogil:
    state.excess -= pile.excess
    pile.excess = beyond(state, pile, pile.nbytes, pile.allowed.nbytes)
    state.excess += pile.excess


cdef void put_on_pile(State *state, Pile *pile, Block *block) noexcept nogil:
    block.pile, pile.users, pile.nbytes = pile, pile.users + 1, pile.nbytes + block.nbytes
    recount(state, pile)


cdef void take_off_pile(State *state, Block *block) noexcept nogil:
    block.pile.nbytes -= block.nbytes
    block.pile.given_bytes -= block.nbytes * block.given
    recount(state, block.pile)
    drop_pile(state, block.pile)


cdef inline void give_out(Block *block) noexcept nogil:
    block = block.whole if block.whole else block
    if block.pile and not block.given:
        block.given, block.pile.given_bytes = True, block.pile.given_bytes + block.nbytes


cdef inline int64_t free_bytes(State *state) noexcept nogil:
    return max(0, state.arena.limit - state.arena.used + state.arena.trimmed)


cdef inline int64_t room_for_piles(State *state) noexcept nogil:
    return free_bytes(state) // (THRIFT if state.is_thrifty else 1)


cdef inline bint piles_up(State *state, Pile *pile) noexcept nogil:
    state.is_short |= state.excess > room_for_piles(state) // SHORTAGE_SHARE
    return state.is_short and pile.excess


# Tasks.

cdef int fill_output(State *state, Task *task, int index, Block *block) except -1 nogil:
    """Like `fill`."""
    cdef Part *part = task.part
    cdef Kind *kind = task.kind
    cdef int64_t key
    if not kind.pile:
        key = key_of(2 * part.partition + part.side, kind - part.kinds)
        kind.pile = new_pile(state, key, name_key(task), False)
        kind.pile.giver = part.partition + 1
    task.output_bytes += block.nbytes
    kind.pile.largest = max(kind.pile.largest, task.output_bytes)
    put_on_pile(state, kind.pile, block)
    if piles_up(state, kind.pile) and not kind.is_limited:
        limit_kind(state, part, kind)
    return fill(state, task.outputs[index], block)


cdef int limit_kind(State *state, Part *part, Kind *kind) except -1 nogil:
    """Takes its tasks out of the queue. The agent gives back those that it has."""
    cdef Ready *ready = &state.ready[part.side]
    cdef int64_t at, count = ready.count
    kind.is_limited = state.recalls = True
    if not part.is_limited:
        part.is_limited, part.next_limited, state.limited = True, state.limited, part
        state.limited_count += 1
    ready.count = ready.shippable = ready.ready_s = 0
    for at in range(count):
        if not holds(ready.heap[at].task):
            push(state, ready, ready.heap[at])
    return 0


cdef inline bint holds(Task *task) noexcept nogil:
    """Whether a ready task is held back, from now on."""
    task.is_held = task.kind.is_limited and not (task.is_let_go or task.builtin)
    return task.is_held


cdef int let_go(State *state, Task *task) except -1 nogil:
    task.is_held, task.is_let_go = False, task.kind.is_limited
    return make_ready(state, task)


cdef inline int64_t window(State *state) noexcept nogil:
    """How many of a partition's unfinished tasks count as its first."""
    return 2 + 2 * state.rows // state.limited_count


cdef inline bint waits_for_readers(State *state) noexcept nogil:
    return state.is_short and state.excess > room_for_piles(state) // UNREAD_SHARE


cdef inline bint is_unread(State *state, Pile *pile) noexcept nogil:
    cdef int64_t allowed = pile.allowed.given_bytes
    return waits_for_readers(state) and beyond(state, pile, pile.given_bytes, allowed)


cdef int regulate(State *state) except -1 nogil:
    """Lets go what may go now."""
    if not state.is_short:
        return 0
    cdef Part *part = state.limited
    cdef Task *task
    state.is_short = state.excess > room_for_piles(state) // (2 * SHORTAGE_SHARE)
    while part and state.is_short:
        task = part.oldest
        for _ in range(window(state)):
            if not task:
                break
            if task.is_held and not is_unread(state, task.kind.pile):
                let_go(state, task)
            task = task.newer
        part = part.next_limited
    while state.limited and not state.is_short:
        part = state.limited
        for at in range(part.kind_count):
            part.kinds[at].is_limited = False
        let_unlimited_go(state, part)
        unlist(state, part)
    return acknowledge_owed(state)


cdef int let_unlimited_go(State *state, Part *part) except -1 nogil:
    cdef Task *task = part.oldest
    while task:
        if task.is_held and not task.kind.is_limited:
            let_go(state, task)
        task = task.newer
    return 0


cdef void unlist(State *state, Part *part) noexcept nogil:
    cdef Part **at = &state.limited
    while at[0] != part:
        at = &at[0].next_limited
    at[0], part.is_limited, state.limited_count = part.next_limited, False, state.limited_count - 1


cdef void drop_piles(State *state, Part *part) noexcept nogil:
    if part.is_limited:
        unlist(state, part)
    for at in range(part.kind_count):
        if part.kinds[at].pile:
            drop_pile(state, part.kinds[at].pile)


# Between nodes.

cdef Stream *stream_of(State *state, Mail *mail, int64_t key, Outbox *outbox) except NULL nogil:
    cdef Address *address = address_of(state, mail, key_of(key, <int64_t>outbox))
    if not address.stream:
        address.stream = <Stream *>allocate(state, sizeof(Stream))
        address.stream.mail, address.stream.key, address.stream.outbox = mail, key, outbox
    return address.stream


cdef void drop_stream(State *state, Stream *stream) noexcept nogil:
    cdef Stream **at = &state.owing
    while at[0] and at[0] != stream:
        at = &at[0].next_owing
    if at[0]:
        at[0] = stream.next_owing
    stream.outbox.unacknowledged -= stream.unacknowledged
    drop_links(state, &stream.waiting)
    if stream.pile:
        drop_pile(state, stream.pile)
    free(state, stream)


cdef int send(State *state, Link *link) except -1 nogil:
    """For a link to another node that has its block."""
    cdef Block *whole = link.block.whole if link.block.whole else link.block
    if not is_open(state, link.label.side, link.label.step):
        return enqueue(state, link)
    give_out(whole)
    link.label.pile = whole.pile.key if whole.pile else 0
    cdef Mail *mail = mail_of(state, link.label.side, link.label.step)
    cdef Stream *stream = stream_of(state, mail, link.label.pile, link.outbox)
    append(&stream.waiting, link)
    return send_waiting(state, stream)


cdef int send_waiting(State *state, Stream *stream) except -1 nogil:
    cdef int64_t nbytes, ahead, most = min(UNACKNOWLEDGED_BYTES_MAX, state.arena.limit // 32)
    cdef Outbox *outbox = stream.outbox
    while stream.waiting.first:
        nbytes = (<Link *>stream.waiting.first).block.nbytes
        ahead = max(ACKNOWLEDGED_BYTES, 0 if state.is_strict else nbytes)
        if stream.unacknowledged > ahead and outbox.unacknowledged > most:
            break
        stream.unacknowledged += nbytes
        outbox.unacknowledged += nbytes
        enqueue(state, <Link *>shift(&stream.waiting))
    return 0


cdef int on_acknowledged(State *state, Stream *stream, int64_t nbytes) except -1 nogil:
    stream.unacknowledged -= nbytes
    stream.outbox.unacknowledged -= nbytes
    return send_waiting(state, stream)


cdef int count_arrival(State *state, Stream *stream, Block *block) except -1 nogil:
    cdef bint was_owing = stream.owed >= ACKNOWLEDGED_BYTES
    if not stream.pile:
        stream.pile = new_pile(state, key_of(stream.key, <int64_t>stream.outbox), stream.key, True)
        stream.pile.giver = 0 if stream.key else -1
    stream.pile.largest = max(stream.pile.largest, block.nbytes)
    put_on_pile(state, stream.pile, block)
    stream.owed += block.nbytes
    if was_owing or stream.owed < ACKNOWLEDGED_BYTES:
        return 0
    if not (piles_up(state, stream.pile) and waits_for_readers(state)):
        return acknowledge(state, stream)
    stream.next_owing, state.owing = state.owing, stream
    return 0


cdef int acknowledge_owed(State *state) except -1 nogil:
    cdef Stream **at = &state.owing
    while at[0]:
        if waits_for_readers(state) and at[0].pile.excess:
            at = &at[0].next_owing
        else:
            acknowledge(state, at[0])
            at[0] = at[0].next_owing
    return 0


cdef int acknowledge(State *state, Stream *stream) except -1 nogil:
    cdef Link *link = <Link *>allocate(state, sizeof(Link))
    link.outbox, link.block = stream.outbox, new_block(state, NULL, 0, 0)
    link.label = Label(stream.mail.side, stream.mail.step, 0, -stream.owed, stream.key)
    stream.owed = 0
    return enqueue(state, link)


# When the whole run stands still.

cdef enum Choice:  # One byte for each partition.
    SKIPPED, CHOSEN, MET


cdef int64_t hindered(State *state, Hindered how, int64_t more, char *givers) except -1 nogil:
    """Counts the piles that hold something back in this way, and allows each so many more bytes.

    Unless `givers` is NULL, it skips the piles of some, and notes whose it has met.
    """
    cdef Part *part = state.limited
    cdef Stream *stream = state.owing if how == UNREAD else NULL
    cdef int64_t count = 0, at
    cdef Task *task
    state.visit += 1
    while stream:
        count += widen_pile(state, stream.pile, False, more, givers)
        stream = stream.next_owing
    while part:
        task, at = part.oldest, 0
        while task and (how == RUNNING_AHEAD or at < window(state)):
            if task.is_held:
                count += widen_pile(state, task.kind.pile, how == UNREAD, more, givers)
                task.kind.is_limited &= not (more and how == RUNNING_AHEAD)
            task, at = task.newer, at + 1
        if more:
            let_unlimited_go(state, part)
        part = part.next_limited
    return count


cdef bint widen_pile(
    State *state, Pile *pile, bint given, int64_t more, char *givers
) except -1 nogil:
    """False if it is skipped, or this visit has met it before."""
    cdef Allowance *shared
    if pile.visit == state.visit:
        return False
    if givers and 0 < pile.giver <= PARTITIONS_MAX:
        if givers[pile.giver - 1] == SKIPPED:
            return False
        givers[pile.giver - 1] = MET
    pile.visit = state.visit
    if more:
        if given:
            pile.allowed.given_bytes = pile.given_bytes + more
        else:
            pile.allowed.nbytes = pile.nbytes + more
        recount(state, pile)
    if more and not state.is_strict:
        shared = &address_of(state, &state.widened, pile.family).allowed
        shared.nbytes = max(shared.nbytes, pile.allowed.nbytes)
        shared.given_bytes = max(shared.given_bytes, pile.allowed.given_bytes)
    return True


cdef int widen_piles(State *state, Hindered how, char *givers) except -1 nogil:
    """They share a quarter of the free memory, since most of them may not need it."""
    cdef int64_t count = hindered(state, how, 0, givers)
    if count:
        hindered(state, how, 1 + free_bytes(state) // (4 * count), givers)
    return 0


cdef tuple waits_of(State *state, Part *part):
    """From which partitions a block would ready a task, and whose piled blocks it has yet to read."""
    cdef Task *task = part.oldest
    cdef Mail *mail = state.mail
    cdef Address *address
    cdef Cell *cell
    cdef int64_t at, foreign
    cdef dict sources = {key: source for key, _, source in imports_of(part)}
    cdef set awaited = set(), unread = set()
    while task:
        foreign = 0
        for at in range(task.edge_count):
            cell = task.edges[at].cell
            if cell != NULL and cell.key != 0:
                foreign += not cell.block
                note_unread(cell, sources, unread)
        for at in range(task.edge_count if foreign and foreign == task.missing else 0):
            cell = task.edges[at].cell
            if cell != NULL and not cell.block and cell.key in sources:
                awaited.add(sources[cell.key])
        task = task.newer
    while mail and (mail.side != part.side or mail.step != part.step):
        mail = mail.next
    for key in sources if mail and mail.room else ():  # For turns that are yet to be posted.
        address = place_of(mail, key)
        for at in range(address.room):
            if address.boxes[at].cell:
                note_unread(address.boxes[at].cell, sources, unread)
    return sorted(awaited), sorted(unread)


cdef int note_unread(Cell *cell, dict sources, set unread) except -1:
    cdef Block *block = cell.block.whole if cell.block and cell.block.whole else cell.block
    if block and block.pile and block.pile.nbytes > PILE_BYTES_MIN and cell.key in sources:
        unread.add(sources[cell.key])
        block.pile.giver = block.pile.giver or <int64_t>sources[cell.key] + 1
    return 0
