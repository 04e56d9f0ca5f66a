# Carries blocks between the boards of two nodes, on threads that need no GIL. The shell opens and
# authenticates each stream, and says which board it serves.
#
# A batch is a `Preface`, its `Heading`s, their forms and digests, and then their bytes. A receipt
# goes the other way, and counts the blocks that the link has brought. The sender keeps each block
# until then, which costs no copy. See journal/lasting-links.md.

cdef enum:
    BATCH_BLOCKS = 64
    RECEIPT_BYTES = 1 << 18  # A sender keeps this much, besides what is under way.
    RECEIPT_MS = 50  # And for about this long.
    CALL_BYTES_MAX = 1 << 30
    GUEST_BYTES_MAX = 1 << 20  # A thread that has more to move lets the kernel find it a core.
    BIO_CTRL_PENDING = 10
    BIO_CTRL_FLUSH = 11

cdef double ATTENDED_S_MAX = 0.01
cdef double HASTY_LOOK_S = 0.001  # The first look for a receipt that frees needed memory.

ctypedef int (*Transfer)(void *, void *, int) noexcept nogil
ctypedef long (*Control)(void *, int, long, void *) noexcept nogil


cdef struct Preface:
    int64_t first  # The number of the batch's first block.
    int32_t count  # 0 ends the link, and leaves its connection free for another.
    int32_t wants_receipt


cdef struct Heading:
    Label label
    int64_t rows, nbytes, form_bytes, digest_bytes
    double since  # When it could have left, by the sender's clock.


cdef int raise_link_error(int number) except -1 with gil:
    raise OSError(number, "the link broke") if number else ConnectionResetError("the link ended")


cdef class Carrier:
    """What both ends share: a stream, and a board's arena."""

    cdef Board board
    cdef Mapping mapping
    cdef object stream
    cdef void *chain  # NULL for a stream that only Python can call.
    cdef Transfer read_some, write_some
    cdef Control control
    cdef Heading headings[BATCH_BLOCKS]
    cdef int64_t count
    cdef int socket
    cdef Sleeper *sleeper
    cdef int64_t moved  # Bytes, since it last woke.

    def __init__(self, stream, Board board not None):
        self.board, self.mapping = board, board.window.reach(0)
        self.attach(stream)
        if not board.lock():
            raise Broken
        try:
            self.sleeper = <Sleeper *>allocate(board.state, sizeof(Sleeper))
        finally:
            unlock(board.state)

    cdef attach(self, stream):
        self.stream = stream
        if (native := stream.native()) is not None:
            self.chain, self.control = <void *><size_t>native[0], <Control><size_t>native[3]
            self.read_some = <Transfer><size_t>native[1]
            self.write_some = <Transfer><size_t>native[2]
            self.socket = native[4]

    @cython.final
    cdef int has_input(self, int wait_ms) except -1 nogil:
        if not self.chain:
            return self.has_input_in_python(wait_ms)
        if self.control(self.chain, BIO_CTRL_PENDING, 0, NULL) > 0:
            return True
        return is_readable(self.socket, wait_ms)

    @cython.final
    cdef int has_input_in_python(self, int wait_ms) except -1 with gil:
        return self.stream.has_input(wait_ms)

    @cython.final
    cdef bint sleep(self, uint32_t seen, double seconds) noexcept nogil:
        """Whether its bell has rung. It then is where the one who rang has put it."""
        global is_host
        cdef bint rung = bell_wait(&self.sleeper.bell.futex, seen, seconds)
        is_host, self.moved = self.sleeper.bell.futex.host != 0, 0
        return rung

    @cython.final
    cdef void be_guest(self, bint is_guest) noexcept nogil:
        self.sleeper.bell.futex.guest = thread_id() if is_guest else 0
        bell_roam(&self.sleeper.bell.futex)

    @cython.final
    cdef char *bytes_of(self, Block *block) except NULL nogil:
        if <size_t>(block.offset + block.nbytes) > self.mapping.guard.nbytes:
            with gil:
                self.mapping = self.board.window.reach(block.offset + block.nbytes)
        return self.mapping.guard.start + block.offset

    @cython.final
    cdef int move(self, void *data, int64_t nbytes, bint writing) except -1 nogil:
        cdef Transfer transfer = self.write_some if writing else self.read_some
        cdef int moved
        self.moved += nbytes
        if self.moved > GUEST_BYTES_MAX:
            bell_roam(&self.sleeper.bell.futex)
        if nbytes and not self.chain:
            return self.move_in_python(<char *>data, nbytes, writing)
        while nbytes:
            set_errno(0)
            moved = transfer(self.chain, data, min(nbytes, CALL_BYTES_MAX))
            if moved > 0:
                data, nbytes = <char *>data + moved, nbytes - moved
            elif errno != EINTR:
                raise_link_error(errno)
        return 0

    @cython.final
    cdef int move_in_python(self, char *data, int64_t nbytes, bint writing) except -1 with gil:
        view = PyMemoryView_FromMemory(data, nbytes, PyBUF_WRITE)
        (self.stream.write if writing else self.stream.fill)(view)
        return 0

    @cython.final
    cdef int flush(self) except -1 nogil:
        if not self.chain:
            with gil:
                self.stream.flush()
            return 0
        while True:
            set_errno(0)
            if self.control(self.chain, BIO_CTRL_FLUSH, 0, NULL) > 0:
                return 0
            if errno != EINTR:
                raise_link_error(errno)


@cython.final
cdef class Sender(Carrier):
    cdef public int64_t backlogs
    cdef readonly int64_t written, confirmed  # Counts of blocks.
    cdef List kept  # The blocks between the two.
    cdef Link *batch  # The last of them, from here on.
    cdef Preface preface
    cdef int64_t kept_bytes
    cdef int64_t asked, unasked_bytes  # Up to where it last wanted a receipt, and since then.
    cdef double asked_at
    cdef readonly bint stopped

    def send(self, node, double idle_s, int64_t bytes_max):
        cdef State *state = self.board.state
        cdef Outbox *outbox = <Outbox *><size_t>self.board.outboxes[node]
        cdef int64_t sent = 0, received
        cdef uint32_t bell
        cdef double nap_s, quiet_s = 0
        with nogil:
            self.be_guest(True)
            try:
                while sent < bytes_max:
                    received = self.read_receipts(self.written if quiet_s else self.asked)
                    insist(state)
                    try:
                        self.release(state, received)
                        bell = self.fill_batch(state, outbox)
                    finally:
                        unlock(state)
                    if self.count:
                        sent, quiet_s = sent + self.write_batch(), 0
                        self.flush()
                    if quiet_s >= idle_s or self.stopped:
                        break
                    if not self.count:
                        nap_s = min(idle_s, self.next_look_s(state, quiet_s))
                        quiet_s += 0 if self.sleep(bell, nap_s) else nap_s
            finally:
                self.be_guest(False)
                if lock(state, WORKER_WAIT_TENTHS):
                    set_called(outbox, self.sleeper, False)
                    if outbox.links.first:  # This sender may not come back.
                        wake_sender(state, outbox)
                    unlock(state)
        return sent

    def resume(self, stream, node, int64_t received):
        cdef State *state = self.board.state
        cdef Outbox *outbox = <Outbox *><size_t>self.board.outboxes[node]
        self.attach(stream)
        self.check_receipt(received)
        if not self.board.lock():
            raise Broken
        self.release(state, received)
        if self.kept.first:
            self.kept.last.next = outbox.links.first
            if not outbox.links.first:
                outbox.links.last = self.kept.last
            outbox.links.first, self.kept.first = self.kept.first, NULL
        outbox.nbytes += self.kept_bytes
        self.written, self.asked, self.kept_bytes = received, received, 0
        unlock(state)

    def stop(self):
        self.stopped = True
        bell_count(&self.sleeper.bell.futex)
        bell_ring(&self.sleeper.bell.futex)

    def finish(self):
        self.preface = Preface(self.written, 0, False)
        with nogil:
            self.move(&self.preface, sizeof(Preface), True)
            self.flush()

    def close(self):
        if self.board.lock():
            self.release(self.board.state, self.written)
            unlock(self.board.state)

    cdef double next_look_s(self, State *state, double quiet_s) noexcept nogil:
        """A receipt does not ring the bell."""
        if not self.kept.first:
            return INFINITY
        if state.is_short or self.kept_bytes > PILE_BYTES_MIN:
            return max(HASTY_LOOK_S, quiet_s)
        return max(1.2e-3 * <int>RECEIPT_MS, quiet_s)

    cdef int64_t read_receipts(self, int64_t due) except -1 nogil:
        cdef int64_t received = self.confirmed
        while received < due and self.has_input(0):
            self.move(&received, sizeof(int64_t), False)
            self.check_receipt(received)
        return received

    cdef int check_receipt(self, int64_t received) except -1 nogil:
        return 0 if self.confirmed <= received <= self.written else raise_link_error(EPROTO)

    cdef void release(self, State *state, int64_t received) noexcept nogil:
        cdef List arrived = List(NULL, NULL)
        while self.confirmed < received:
            self.confirmed += 1
            self.kept_bytes -= (<Link *>self.kept.first).block.nbytes
            append(&arrived, shift(&self.kept))
        drop_links(state, &arrived)

    cdef int64_t fill_batch(self, State *state, Outbox *outbox) except -1 nogil:
        """If there is none, the sender counts as asleep. Returns how often its bell has rung."""
        cdef int64_t nbytes = 0
        cdef Link *link
        cdef Block *block
        self.batch, self.count = <Link *>outbox.links.first, 0
        while outbox.links.first and self.count < BATCH_BLOCKS and nbytes < BATCH_BYTES:
            link = <Link *>shift(&outbox.links)
            block = link.block
            append(&self.kept, link)
            self.headings[self.count] = Heading(
                link.label, block.rows, block.nbytes, block.form_bytes, block.digest_bytes, link.since
            )
            self.count, nbytes = self.count + 1, nbytes + block.nbytes
        outbox.nbytes -= nbytes
        set_called(outbox, self.sleeper, False)
        if self.count:
            self.number_batch(state, nbytes)
        else:
            self.sleeper.next, outbox.sleepers = outbox.sleepers, self.sleeper
        self.backlogs += outbox.nbytes >= BATCH_BYTES and outbox.sleepers == NULL
        return self.sleeper.bell.futex.rung

    cdef void number_batch(self, State *state, int64_t nbytes) noexcept nogil:
        self.preface = Preface(self.written, self.count, False)
        self.written += self.count
        self.kept_bytes += nbytes
        self.unasked_bytes += nbytes
        cdef bint is_time = 1e3 * (state.now - self.asked_at) > <int>RECEIPT_MS
        if is_time or state.is_short or self.unasked_bytes >= RECEIPT_BYTES:
            self.preface.wants_receipt = True
            self.asked, self.asked_at, self.unasked_bytes = self.written, state.now, 0

    cdef int64_t write_batch(self) except -1 nogil:
        cdef int64_t nbytes = self.count * sizeof(Heading)
        cdef Link *link = self.batch
        self.move(&self.preface, sizeof(Preface), True)
        self.move(self.headings, nbytes, True)
        while link:
            self.move(form_of(link.block), link.block.form_bytes + link.block.digest_bytes, True)
            self.move(self.bytes_of(link.block), link.block.nbytes, True)
            link, nbytes = <Link *>link.node.next, nbytes + link.block.nbytes
        return nbytes


@cython.final
cdef class Receiver(Carrier):
    cdef Block *blocks[BATCH_BLOCKS]
    cdef Origin origin
    cdef Outbox *back
    cdef public int64_t received
    cdef int64_t confirmed
    cdef Preface preface
    # The quickest delivery has taken `latency_s`. That gives the difference between the two clocks.
    cdef double latency_s, quickest_s, heard_at

    def receive(self, int agent_fd, node, double latency_s):
        cdef State *state = self.board.state
        cdef char nudge = 0
        self.origin, self.latency_s, self.quickest_s = self.board.origin(node), latency_s, INFINITY
        self.confirmed = self.received
        if not self.board.lock():
            raise Broken
        try:
            self.back = self.board.outbox(node)
        finally:
            unlock(state)
        with nogil:
            self.be_guest(True)
            try:
                while True:
                    self.await_batch(state)
                    if not self.read_headings():
                        break
                    self.make_room(state)
                    self.read_blocks(state)
                    if self.hand_in(state):
                        write(agent_fd, &nudge, 1)
                    if self.preface.wants_receipt:
                        self.confirm()
            finally:
                self.be_guest(False)

    cdef int confirm(self) except -1 nogil:
        self.confirmed = self.received
        self.move(&self.confirmed, sizeof(int64_t), True)
        return self.flush()

    cdef int await_batch(self, State *state) except -1 nogil:
        """For as long as idle workers look out for one. After that, the kernel wakes this thread."""
        cdef Futex *bell = &self.sleeper.bell.futex
        cdef uint32_t seen
        cdef double left_s
        while not self.has_input(0):
            seen, left_s = bell.rung, min(state.attended_until - seconds_now(), ATTENDED_S_MAX)
            if self.chain and left_s > 0 and expect_arrival(self.board.arrivals_fd, self.socket, bell):
                self.sleep(seen, left_s)
                continue
            bell_roam(bell)
            if self.confirmed < self.received and not self.has_input(RECEIPT_MS):
                self.confirm()
            break
        return 0

    cdef int read_headings(self) except -1 nogil:
        """Returns how many there are."""
        self.move(&self.preface, sizeof(Preface), False)
        cdef int64_t count = self.preface.count
        cdef bint sound = 0 <= count <= BATCH_BLOCKS and self.preface.first == self.received
        cdef Heading *heading = self.headings
        self.move(heading, sound * count * sizeof(Heading), False)
        while sound and heading < self.headings + count:
            sound = heading.nbytes >= 0 and 0 <= heading.label.address < ADDRESSES
            sound = sound and <uint64_t>(heading.form_bytes | heading.digest_bytes) >> 29 == 0
            heading += 1
        if not sound:
            with gil:
                raise ConnectionResetError("a malformed batch")
        self.count = count
        return count

    cdef int make_room(self, State *state) except -1 nogil:
        cdef Heading *heading
        cdef Extent *extent
        cdef Block *block
        cdef int index
        insist(state)
        self.quickest_s = min(
            self.quickest_s + DRIFT * (state.now - self.heard_at),
            state.now - self.headings[self.count - 1].since,
        )
        self.heard_at = state.now
        try:
            for index in range(self.count):
                heading = &self.headings[index]
                extent = take_extent(state, heading.nbytes) if heading.nbytes else NULL
                block = new_block(state, extent, heading.form_bytes, heading.digest_bytes)
                block.rows, block.nbytes = heading.rows, heading.nbytes
                if extent:
                    block.offset, extent.users = extent.start, 1
                self.blocks[index] = block
        finally:
            unlock(state)
        return 0

    cdef int read_blocks(self, State *state) except -1 nogil:
        cdef Block *block
        cdef char *start
        cdef int index
        cdef bint whole = False
        try:
            for index in range(self.count):
                block = self.blocks[index]
                start = self.bytes_of(block)
                prefault(self.mapping.guard.start, block.offset, block.nbytes)
                self.move(form_of(block), block.form_bytes + block.digest_bytes, False)
                self.move(start, block.nbytes, False)
            whole = True
        finally:
            if not whole and lock(state, WORKER_WAIT_TENTHS):
                for index in range(self.count):
                    drop_block(state, self.blocks[index])
                unlock(state)
        return 0

    cdef int hand_in(self, State *state) except -1 nogil:
        """Returns whether to nudge the agent."""
        cdef double offset_s = self.quickest_s - self.latency_s
        cdef int index
        insist(state)
        try:
            for index in range(self.count):
                deliver(state, self.headings[index].label, self.blocks[index], self.back)
                self.origin.explain(state, state.now - offset_s - self.headings[index].since)
            self.received += self.count
            return nudges(state, NULL)
        finally:
            unlock(state)
