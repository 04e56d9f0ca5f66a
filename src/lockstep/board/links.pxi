# Carries blocks between the boards of two nodes, on threads that need no GIL. The shell opens and
# authenticates each stream, and says which board it serves.
#
# A batch is a count, that many `Heading`s, their forms and digests, and then their bytes.

cdef enum:
    BATCH_BLOCKS = 64
    CALL_BYTES_MAX = 1 << 30
    GUEST_BYTES_MAX = 1 << 20  # A thread that has more to move lets the kernel find it a core.
    BIO_CTRL_PENDING = 10
    BIO_CTRL_FLUSH = 11

cdef double ATTENDED_S_MAX = 0.01

ctypedef int (*Transfer)(void *, void *, int) noexcept nogil
ctypedef long (*Control)(void *, int, long, void *) noexcept nogil


cdef struct Heading:
    Label label
    int64_t rows, nbytes, form_bytes, digest_bytes
    double since  # When it could have left, by the sender's clock.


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
        self.stream, self.board, self.mapping = stream, board, board.window.reach(0)
        if (native := stream.native()) is not None:
            self.chain, self.control = <void *><size_t>native[0], <Control><size_t>native[3]
            self.read_some = <Transfer><size_t>native[1]
            self.write_some = <Transfer><size_t>native[2]
            self.socket = native[4]
        if not board.lock():
            raise Broken
        try:
            self.sleeper = <Sleeper *>allocate(board.state, sizeof(Sleeper))
        finally:
            unlock(board.state)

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
                with gil:
                    raise ConnectionResetError("the link broke")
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
                with gil:
                    raise ConnectionResetError("the link broke")


@cython.final
cdef class Sender(Carrier):
    cdef public int64_t backlogs

    def send(self, node, double idle_s, int64_t bytes_max):
        cdef State *state = self.board.state
        cdef Outbox *outbox = <Outbox *><size_t>self.board.outboxes[node]
        cdef List batch = List(NULL, NULL)
        cdef int64_t sent = 0
        cdef uint32_t bell
        cdef bint waited = False
        with nogil:
            self.be_guest(True)
            try:
                while sent < bytes_max:
                    insist(state)
                    try:
                        drop_links(state, &batch)
                        bell = self.fill_batch(state, outbox, &batch)
                    finally:
                        unlock(state)
                    if self.count:
                        sent, waited = sent + self.write_batch(&batch), False
                        self.flush()
                    elif waited:
                        break
                    else:
                        waited = not self.sleep(bell, idle_s)
            finally:
                self.be_guest(False)
                if lock(state, WORKER_WAIT_TENTHS):
                    drop_links(state, &batch)
                    set_called(outbox, self.sleeper, False)
                    if outbox.links.first:  # This sender may not come back.
                        wake_sender(state, outbox)
                    unlock(state)
        return sent

    cdef int64_t fill_batch(self, State *state, Outbox *outbox, List *batch) except -1 nogil:
        """If there is none, the sender counts as asleep. Returns how often its bell has rung."""
        cdef int64_t nbytes = 0
        cdef Link *link
        cdef Block *block
        self.count = 0
        while outbox.links.first and self.count < BATCH_BLOCKS and nbytes < BATCH_BYTES:
            link = <Link *>shift(&outbox.links)
            block = link.block
            append(batch, link)
            self.headings[self.count] = Heading(
                link.label, block.rows, block.nbytes, block.form_bytes, block.digest_bytes, link.since
            )
            self.count, nbytes = self.count + 1, nbytes + block.nbytes
        outbox.nbytes -= nbytes
        set_called(outbox, self.sleeper, False)
        if not self.count:
            self.sleeper.next, outbox.sleepers = outbox.sleepers, self.sleeper
        self.backlogs += outbox.nbytes >= BATCH_BYTES and outbox.sleepers == NULL
        return self.sleeper.bell.futex.rung

    cdef int64_t write_batch(self, List *batch) except -1 nogil:
        cdef int64_t nbytes = self.count * sizeof(Heading)
        cdef Link *link = <Link *>batch.first
        self.move(&self.count, sizeof(int64_t), True)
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
    # The quickest delivery has taken `latency_s`. That gives the difference between the two clocks.
    cdef double latency_s, quickest_s, heard_at

    def receive(self, int agent_fd, node, double latency_s):
        cdef State *state = self.board.state
        cdef char nudge = 0
        self.origin, self.latency_s, self.quickest_s = self.board.origin(node), latency_s, INFINITY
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
                    self.read_headings()
                    self.make_room(state)
                    self.read_blocks(state)
                    if self.hand_in(state):
                        write(agent_fd, &nudge, 1)
            finally:
                self.be_guest(False)

    cdef void await_batch(self, State *state) noexcept nogil:
        """For as long as idle workers look out for one. After that, the kernel wakes this thread."""
        cdef Futex *bell = &self.sleeper.bell.futex
        cdef uint32_t seen
        cdef double left_s
        if not self.chain or self.control(self.chain, BIO_CTRL_PENDING, 0, NULL) > 0:
            return
        while not is_readable(self.socket):
            seen, left_s = bell.rung, min(state.attended_until - seconds_now(), ATTENDED_S_MAX)
            if not (left_s > 0 and expect_arrival(self.board.arrivals_fd, self.socket, bell)):
                bell_roam(bell)
                return
            self.sleep(seen, left_s)

    cdef int read_headings(self) except -1 nogil:
        cdef int64_t count
        self.move(&count, sizeof(int64_t), False)
        cdef bint sound = 0 < count <= BATCH_BLOCKS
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
        return 0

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
            return nudges(state, NULL)
        finally:
            unlock(state)
