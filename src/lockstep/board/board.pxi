# The agent's handles on a board, a task and an extent. Once a board is broken, no call changes or
# finds anything on it.

cdef int64_t BRIEF_BYTES = 256 << 20  # To return a GB takes 0.4 s, in which an agent seems dead.

_FAULTS = {
    BOARD_FULL: "its task graphs take over {board:,} bytes, a limit that `ulimit -v` and `-f` lower",
    ARENA_FULL: "its blocks take over {arena:,} bytes, the most that `ulimit -v` and `-f` allow",
    MALFORMED: "a worker has sent a malformed task graph",
}


class Held(Hold, dict=True):
    """Its `claim` is no field, so that it never travels."""


@cython.final
@cython.no_gc_clear
cdef class Board:
    cdef State *state
    cdef size_t size
    cdef int fd, arena_fd, arrivals_fd, pid
    cdef object arrivals
    cdef Window window
    cdef Mapping zone
    cdef dict postings  # By their `Part`.
    cdef dict outboxes  # By node.
    cdef dict nodes  # By `Outbox`.
    cdef list dropped  # Extents whose `Claim` has gone. That can happen at any time.
    cdef dict origins  # By node.
    cdef readonly object source
    cdef readonly bint recalls
    cdef object clock
    cdef object __weakref__

    def __init__(self, int rows=0, source=None, clock=None):
        cdef State *state
        cdef int row
        if source is None:
            self.size = BOARD_BYTES_MAX
            flags = MAP_PRIVATE | MAP_ANONYMOUS
            state = <State *>map_memory(0, self.size, PROT_READ | PROT_WRITE, flags, -1)
            self.clock, state.clock = clock, <void *>clock if clock else NULL
            state.arena.limit = INT64_MAX
        else:
            self.fd, self.arena_fd, self.pid = source.board_fd, source.arena_fd, getpid()
            self.window, self.size = Window(source.arena, True), size_of(self.fd)
            state = <State *>map_far(self.size, self.fd)
            lay_out_arena(&state.arena, size_of(self.arena_fd))
            self.zone = Mapping(self.arena_fd, whole_pages(state.arena.small.end + 1), True)
            state.arena.small_bytes = self.zone.guard.start
        self.state, self.source, self.dropped = state, source, []
        self.postings, self.outboxes, self.nodes, self.origins = {}, {}, {}, {}
        self.arrivals_fd = -1
        lock_init(&state.lock)
        state.rows, state.places = rows, <Place *>(state + 1)
        state.top = <char *>(<size_t>(state.places + rows) + LINE_BYTES & -LINE_BYTES)
        state.end = <char *>state + self.size
        state.closed[0] = state.closed[1] = -INT64_MAX
        for row in range(rows):
            state.places[row].state = state

    def __dealloc__(self):
        cdef struct_stat status
        if self.pid == getpid():
            for fd in (self.arena_fd, self.fd):
                discard_file(fd, not fstat(fd, &status) and 512 * status.st_blocks > BRIEF_BYTES)
        if self.state:
            munmap(self.state, self.size)

    @property
    def address(self):
        return <size_t>self.state

    @property
    def broken(self):
        return self.state.broken

    @property
    def fault(self):
        sizes = {"board": self.size, "arena": self.state.arena.size}
        return _FAULTS.get(self.state.fault, "").format(**sizes)

    @property
    def is_arena_full(self):
        return self.state.fault == ARENA_FULL

    @property
    def nbytes(self):
        return self.state.top - <char *>self.state

    @property
    def used(self):
        if self.dropped and self.lock():
            unlock(self.state)
        return self.state.arena.used

    @property
    def peak(self):
        return self.state.arena.peak

    @property
    def refused(self):
        return self.state.arena.refused

    def limit(self, int64_t nbytes):
        self.state.arena.limit = min(nbytes, self.state.arena.size)

    def announce_arrivals(self, arrivals):
        self.arrivals, self.arrivals_fd = arrivals, arrivals.fileno()

    def collect(self):
        cdef State *state = self.state
        if state.is_short:  # A link's sender frees blocks, and the limit changes.
            self.widen(NOTHING_HELD)
        # A worker that adds news after this look nudges the agent, or leaves that to the next.
        cdef bint quiet = not (state.handed.first or state.outboxes.first or state.done.first)
        if (quiet and not (state.nudged or state.recalls or self.dropped)) or not self.lock():
            return None
        ready, peers, done = [], [], []
        try:
            while state.handed.first:
                ready.append(self.job(<Task *>shift(&state.handed)))
            while state.outboxes.first:
                peers.append(self.nodes[<size_t>shift(&state.outboxes)])
            while state.done.first:
                done.append((<PostedGraph>self.postings[<size_t>shift(&state.done)]).owner)
            self.recalls, state.recalls, state.nudged = state.recalls, False, False
        finally:
            unlock(state)
        return ready, peers, done

    def steer(self, list terms, bint lending, double brief_s):
        cdef State *state = self.state
        cdef Ready *ready
        cdef int side, row
        if not self.lock():
            return
        try:
            state.lending, state.brief_s = lending, brief_s
            for side in range(SIDES):
                ready = &state.ready[side]
                ready.keep, ready.want, ready.share, ready.low = terms[side][:4]
                ready.rivals, rival, ready.rival.predicted_s, ready.linger_s = terms[side][4:]
                ready.rival.step, ready.rival.order = rival
                ready.rival.serial = 0
            for row in range(state.rows):
                if state.places[row].idle:
                    rouse(&state.places[row])
        finally:
            unlock(state)

    def unlink(self, node, bint whole):
        cdef Outbox *outbox = <Outbox *><size_t>self.outboxes[node]
        if self.lock():
            outbox.announced = False
            if not whole:
                drop_links(self.state, &outbox.links)
                outbox.nbytes = 0
            if outbox.links.first:
                announce(self.state, outbox)
            unlock(self.state)

    def take(self, node):
        cdef Outbox *outbox = <Outbox *><size_t>self.outboxes[node]
        cdef Link *link = <Link *>outbox.links.first
        blocks = []
        if link and self.lock():
            while link:
                blocks.append((<object>link.label, self.blob(link.block)))
                link = <Link *>link.node.next
            drop_links(self.state, &outbox.links)
            unlock(self.state)
        return blocks

    def deliver(self, list blocks, node, double transit_s):
        cdef Origin origin = self.origin(node)
        if not self.lock():
            return False
        try:
            for label, blob in blocks:
                deliver(self.state, label, self.block(blob), self.outbox(node))
            origin.explain(self.state, transit_s)
            return nudges(self.state, NULL)
        finally:
            unlock(self.state)

    def seal(self, bint side, int64_t step):
        if not self.lock():
            return
        try:
            if is_open(self.state, side, step):
                seal_mail(self.state, mail_of(self.state, side, step))
        except Broken:
            pass
        finally:
            unlock(self.state)

    def close_through(self, bint side, int64_t step):
        if step > self.state.closed[side] and self.lock():
            close_mail(self.state, side, step)
            unlock(self.state)

    def in_flight(self):
        cdef int64_t total = 0
        cdef Mail *mail
        if self.lock():
            mail = self.state.mail
            while mail:
                total, mail = total + mail.in_flight, mail.next
            unlock(self.state)
        return total

    def economise(self, bint strictly=False):
        self.state.is_thrifty, self.state.is_strict = True, strictly

    def held(self):
        if not self.lock():
            return NOTHING_HELD
        try:
            if hindered(self.state, UNREAD, 0, NULL):
                return UNREAD
            return RUNNING_AHEAD if hindered(self.state, RUNNING_AHEAD, 0, NULL) else NOTHING_HELD
        finally:
            unlock(self.state)

    def held_givers(self):
        cdef bytearray givers = bytearray([CHOSEN]) * PARTITIONS_MAX
        if self.lock():
            try:
                hindered(self.state, UNREAD, 0, givers)
            finally:
                unlock(self.state)
        return [at for at in range(PARTITIONS_MAX) if givers[at] == MET]

    def widen(self, int held, only=()):
        cdef bytearray givers = bytearray([SKIPPED if only else CHOSEN]) * PARTITIONS_MAX
        for partition in only:
            givers[partition] = CHOSEN
        if self.lock():
            try:
                if held in (RUNNING_AHEAD, UNREAD):
                    widen_piles(self.state, <Hindered>held, givers)
                follow_up(self.state)
            except Broken:
                pass
            finally:
                unlock(self.state)

    def make_room(self, blobs):
        cdef Extent *extent
        if not self.lock():
            return False
        try:
            for blob in blobs:
                blob.offset, blob.hold = 0, None
                if blob.nbytes:
                    extent = take_extent(self.state, blob.nbytes)
                    blob.offset, blob.hold = extent.start, self.hold(extent)
                    extent.users -= 1
        except Broken:
            return False
        finally:
            unlock(self.state)
        return True

    def adopt(self, blobs):
        for blob in blobs:
            if board_of(blob) not in (None, self):
                hold, data = blob.hold, bytes_of(blob)
                if self.make_room([blob]):
                    bytes_of(blob)[:] = data
                del hold

    def seat(self, int row):
        return <size_t>self.place(row)

    def idle_s(self, rows):
        return sum([self.place(row).idle_s for row in rows])

    def running(self, int row):
        cdef Place *place = self.place(row)
        cdef Part *part
        if not self.lock():
            return None
        try:
            if place.task:
                part = place.task.part
                return part.side, part.step, part.partition, place.serial, name_of(place.task)
        finally:
            unlock(self.state)

    def relieve(self, int row, int64_t serial):
        cdef Place *place = self.place(row)
        cdef Task *task = NULL
        if not self.lock():
            return None
        if place.serial == serial:
            task, place.task = place.task, NULL
        unlock(self.state)
        return self.job(task) if task else None

    def claim(self, int row, list blobs):
        cdef Place *place = self.place(row)
        cdef Extent *extent
        cdef bint honest = True
        if not self.lock():
            return True
        try:
            extents = extents_taken(place)
            for blob in blobs:
                extent = extents.returned(blob.offset, blob.nbytes)
                blob.hold = self.hold(extent) if extent else None
                honest = honest and (extent != NULL or not (blob.nbytes or blob.offset))
            clear_place(place)
        except Broken:
            pass
        finally:
            unlock(self.state)
        return honest

    def unseat(self, int row):
        cdef Place *place = self.place(row)
        if not self.lock():
            return None
        leave(place)
        drop_spares(place)
        flush_cache(self.state, &place.cache)
        cdef Task *task = place.task
        place.task, place.serial = NULL, place.serial + 1
        unlock(self.state)
        return self.job(task) if task else None

    def trim(self):
        cdef Arena *arena = &self.state.arena
        cdef Extent *extent
        taken = []
        if not self.lock():
            return
        # They are in use meanwhile, so that nobody waits for the lock that long.
        while (extent := fitting(&arena.large, 1 << 20)) != NULL:
            unbin(&arena.large, extent)
            arena.used += extent.nbytes
            arena.trimmed += extent.nbytes
            taken.append((extent.start, extent.nbytes, self.hold(extent)))
        unlock(self.state)
        if sum([nbytes for _, nbytes, _ in taken]) > BRIEF_BYTES:
            with suppress(RuntimeError):  # The system allows no more threads.
                return Thread(target=self._return_pages, args=[taken], daemon=True).start()
        self._return_pages(taken)

    def _return_pages(self, list taken):
        cdef Arena *arena = &self.state.arena
        cdef int64_t start, nbytes
        while taken:
            start, nbytes, held = taken.pop()
            with nogil:
                punch(self.arena_fd, start, nbytes)
            del held
            if self.lock():
                arena.trimmed -= nbytes
                unlock(self.state)

    cdef bint lock(self) noexcept:
        cdef bint taken
        with nogil:  # A link's thread may need the GIL to raise an error under the lock.
            taken = lock(self.state, AGENT_WAIT_TENTHS)
        if not taken:
            return False
        while self.dropped:
            drop_extent(self.state, <Extent *><size_t>self.dropped.pop())
        return True

    cdef Place *place(self, int row) except NULL:
        if not 0 <= row < self.state.rows:
            raise IndexError(f"there is no row {row}")
        return &self.state.places[row]

    cdef Outbox *outbox(self, node) except NULL:
        if node not in self.outboxes:
            self.outboxes[node] = <size_t>allocate(self.state, sizeof(Outbox))
            self.nodes[self.outboxes[node]] = node
        return <Outbox *><size_t>self.outboxes[node]

    cdef Origin origin(self, node):
        return self.origins.setdefault(node, Origin())

    cdef object hold(self, Extent *extent):
        cdef Claim claim = Claim.__new__(Claim)
        claim.board, claim.extent = self, extent
        extent.users += 1
        held = Held()
        held.claim = claim
        return held

    cdef Block *block(self, blob) except NULL:
        cdef Claim claim = blob.hold.claim if type(blob.hold) is Held else None
        assert claim is None or claim.board is self
        return block_of(self.state, blob, NULL if claim is None else claim.extent)

    cdef int fill(self, Cell *cell, blob) except -1:
        return fill(self.state, cell, self.block(blob))

    cdef object blob(self, Block *block):
        return blob_of(block, self.hold(block.extent) if block.extent else None)

    cdef Job job(self, Task *task):
        cdef PostedGraph posting = self.postings[<size_t>task.part]
        cdef Job job = Job.__new__(Job)
        job.board, job.held, job.order, job.part = self, task, task.order, posting.owner
        job.name, job.kind = name_of(task), posting.names[task.kind - task.part.kinds]
        job.wide, job.builtin, job.outputs = task.wide, task.builtin, task.output_count
        job.is_bundled = task.is_bundled
        return job


@cython.final
@cython.no_gc_clear
cdef class Claim:
    """The agent as a user of an extent."""

    cdef Board board
    cdef Extent *extent

    def __dealloc__(self):
        self.board.dropped.append(<size_t>self.extent)


cpdef Board board_of(blob):
    return (<Claim>blob.hold.claim).board if type(blob.hold) is Held else None


cpdef object bytes_of(blob):
    if not blob.nbytes:
        return memoryview(bytearray())
    return memoryview(board_of(blob).window.span(blob.offset, blob.nbytes))


@cython.final
cdef class Job:
    cdef Board board
    cdef Task *held
    cdef readonly object part, name, kind
    cdef readonly int64_t order, outputs
    cdef readonly bint wide, builtin, is_bundled

    @property
    def input_bytes(self):
        return input_bytes(self.unfinished())

    def call(self):
        cdef Task *task = self.unfinished()
        cdef bint whole = self.board.lock()  # Or else nothing that comes of this call counts.
        try:
            blocks = [<size_t>task.edges[at].cell.block for at in range(task.input_count * whole)]
            return call_of(task, [self.board.blob(<Block *><size_t>each) for each in blocks])
        finally:
            if whole:
                unlock(self.board.state)

    def hold(self):
        cdef Task *task = self.unfinished()
        if not (task.kind.is_limited and self.board.lock()):
            return False
        try:
            if holds(task):
                self.held = NULL
                regulate(self.board.state)
        except Broken:
            pass
        finally:
            unlock(self.board.state)
        return self.held == NULL

    def finish(self, list outputs):
        cdef Task *task = self.unfinished()
        cdef int index
        check_outputs(task, len(outputs))
        if self.board.lock():
            self.held = NULL
            try:
                for index in range(task.output_count):
                    fill_output(self.board.state, task, index, self.board.block(outputs[index]))
                retire(self.board.state, task)
            except Broken:
                pass
            finally:
                unlock(self.board.state)

    cdef Task *unfinished(self) except NULL:
        if not self.held:
            raise ValueError("the task has ended already")
        return self.held
