# The agent's side. On a broken board every method does nothing, and finds nothing.

@cython.no_gc_clear
cdef class Board:
    cdef State *state
    cdef Space space
    cdef dict holds  # The `Blob.hold` that each `Hold` stands for.
    cdef dict postings  # By their `Part`.
    cdef dict routes  # By their number in a `Link`.
    cdef int64_t route_count
    cdef readonly bint reachable

    def __init__(self, int rows=0, Space space=None, double outbox_wait_s=0):
        cdef int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE
        cdef State *state
        if space is not None and space.vacant:
            self.space, state = space, <State *><size_t>space.vacant.pop()
        else:
            state = <State *>map_memory(0, BOARD_BYTES, flags, -1)
        self.state, self.holds, self.postings, self.routes = state, {}, {}, {}
        self.reachable = self.space is space
        lock_init(&state.lock)
        state.rows, state.places, state.outbox_wait_s = rows, <Place *>(state + 1), outbox_wait_s
        state.top, state.end = <char *>(state.places + rows), <char *>state + BOARD_BYTES

    def __dealloc__(self):
        if self.space is not None:
            madvise(self.state, BOARD_BYTES, MADV_REMOVE)
            self.space.vacant.append(<size_t>self.state)
        elif self.state:
            munmap(self.state, BOARD_BYTES)

    @property
    def broken(self):
        return self.state.broken

    @property
    def nbytes(self):
        return self.state.top - <char *>self.state

    def collect(self):
        cdef State *state = self.state
        cdef Link *link
        cdef Hold *hold
        # A worker that adds news after this look nudges the agent, or leaves that to the next.
        if not (state.nudged or state.handed.first or state.outbox.first or state.done.first
                or state.released.first) or not self.lock():
            return None
        ready, sent, done = [], [], []
        try:
            while state.handed.first:
                ready.append(self.job(<Task *>shift(&state.handed)))
            while state.outbox.first:
                link = <Link *>shift(&state.outbox)
                if link.route in self.routes:
                    sent.append((self.routes[link.route], link.address, self.blob(link.block)))
                drop_block(state, link.block)
                free(state, link)
            while state.done.first:
                done.append((<Posting>self.postings[<size_t>shift(&state.done)]).owner)
            self.release()
            state.nudged, state.outbox_age_s = False, 0.0
        finally:
            unlock(state)
        return ready, sent, done

    def lend(self, int row, extent, int64_t start, int64_t nbytes, bint slab):
        cdef Place *place = self.place(row)
        cdef Hold *hold
        if self.lock():
            try:
                hold = self.hold(extent)
                hold.users, hold.start, hold.end, hold.slab = 1, start, start + nbytes, slab
                append(&place.holds, hold)
            finally:
                unlock(self.state)

    def unseat(self, int row):
        cdef Place *place = self.place(row)
        if not self.lock():
            return None
        leave(place)
        while place.holds.first:
            drop_hold(self.state, <Hold *>shift(&place.holds))
        cdef Task *task = place.task
        place.task = NULL
        unlock(self.state)
        return self.job(task) if task else None

    cdef bint lock(self) noexcept:
        return lock(self.state, AGENT_WAIT_TENTHS)

    cdef Place *place(self, int row) except NULL:
        if not 0 <= row < self.state.rows:
            raise IndexError(f"there is no row {row}")
        return &self.state.places[row]

    cdef Hold *hold(self, extent) except NULL:
        cdef Hold *hold = <Hold *>allocate(self.state, sizeof(Hold))
        self.holds[<size_t>hold] = extent
        return hold

    cdef int release(self) except -1:
        cdef void *hold
        while self.state.released.first:
            hold = shift(&self.state.released)
            del self.holds[<size_t>hold]
            free(self.state, hold)
        return 0

    cdef int fill(self, Cell *cell, blob) except -1:
        cdef Hold *hold = NULL if blob.hold is None else self.hold(blob.hold)
        return fill(self.state, cell, block_of(self.state, blob, hold))

    cdef object blob(self, Block *block):
        return blob_of(block, self.holds[<size_t>block.hold] if block.hold else None)

    cdef Job job(self, Task *task):
        cdef Posting posting = self.postings[<size_t>task.part]
        cdef Job job = Job.__new__(Job)
        job.board, job.held, job.order = self, task, task.order
        job.part, job.task = posting.owner, posting.graph.tasks[task.index]
        return job


cdef class Job:
    cdef Board board
    cdef Task *held
    cdef readonly object part, task
    cdef readonly int64_t order

    @property
    def input_bytes(self):
        return input_bytes(self.unfinished())

    def blobs(self):
        cdef Task *task = self.unfinished()
        return [self.board.blob(task.edges[index].cell.block) for index in range(task.input_count)]

    def finish(self, list outputs):
        cdef Task *task = self.unfinished()
        cdef int index
        check_outputs(task, outputs)
        if self.board.lock():
            self.held = NULL
            try:
                for index in range(task.output_count):
                    self.board.fill(task.outputs[index], outputs[index])
                retire(self.board.state, task)
            finally:
                unlock(self.board.state)

    cdef Task *unfinished(self) except NULL:
        if not self.held:
            raise ValueError("the task has ended already")
        return self.held


cdef class Mailbox:
    cdef Board board
    cdef dict cells  # By address.
    cdef set local  # Addresses that a graph of this node fills.
    cdef dict routes  # The number of each.
    cdef bint sealed

    def __init__(self, Board board not None):
        self.board, self.cells, self.local, self.routes = board, {}, set(), {}

    def deliver(self, list addresses, list blobs):
        if not self.board.lock():
            return
        try:
            for address, blob in zip(addresses, blobs, strict=True):
                if not self.sealed:  # A graph that is not here yet may want it.
                    self.board.fill(self.cell(address), blob)
                elif address in self.cells:
                    self.board.fill(self.cell(address), blob)
                    self.drop(address)
        finally:
            unlock(self.board.state)

    def seal(self):
        self.sealed = True
        self.forget([
            address for address, cell in self.cells.items()
            if address in self.local or (<Cell *><size_t>cell).block
        ])
        self.local.clear()

    def close(self):
        self.sealed = True
        self.forget(list(self.cells))
        while self.routes:
            del self.board.routes[self.routes.popitem()[1]]

    cdef forget(self, list addresses):
        if addresses and self.board.lock():
            for address in addresses:
                self.drop(address)
            unlock(self.board.state)

    cdef Cell *cell(self, address) except NULL:
        found = self.cells.get(address)
        if found is None:
            found = self.cells[address] = <size_t>new_cell(self.board.state)
        return <Cell *><size_t>found

    cdef int64_t route(self, route) except -1:
        if route not in self.routes:
            self.routes[route] = self.board.route_count
            self.board.routes[self.board.route_count] = route
            self.board.route_count += 1
        return self.routes[route]

    cdef int drop(self, address) except -1:
        drop_cell(self.board.state, <Cell *><size_t>self.cells.pop(address))
        return 0


cdef class Posting:
    cdef Board board
    cdef Part *part
    cdef object owner, graph
    cdef dict kinds  # The index of each, by name.
    cdef dict named  # The cells that the agent fills or reads later, by slot.

    def __init__(self, Board board not None, owner, graph, names, side, step, partition):
        self.board, self.owner, self.graph, self.named = board, owner, graph, {}
        self.kinds = {name: index for index, name in enumerate(names)}
        cdef list texts = [name.encode() + b"\0" for name in self.kinds]
        cdef size_t kinds = len(texts), tasks = len(graph.tasks), chars = sum(map(len, texts))
        cdef size_t tail = kinds * sizeof(Kind) + tasks * sizeof(Task *) + chars
        cdef Part *part
        if not board.lock():
            return
        try:
            self.part = part = <Part *>allocate(board.state, sizeof(Part) + tail)
        finally:
            unlock(board.state)
        part.side, part.step, part.partition, part.left = bool(side), step, partition, tasks + 1
        part.kinds = <Kind *>(part + 1)
        part.tasks = <Task **>(part.kinds + kinds)
        cdef char *at = <char *>(part.tasks + tasks)
        for index, text in enumerate(texts):
            part.kinds[<int>index].name = <char *>memcpy(at, <char *>text, len(text))
            at += len(text)
        board.postings[<size_t>part] = self

    def post(self, Mailbox mailbox not None, list orders, dict routes, piece):
        graph = self.graph
        cdef State *state = self.board.state
        cdef Slots slots = Slots(self.board, graph.slots)
        cdef int64_t slot
        cdef int index
        if not self.lock():
            return
        try:
            for each in graph.imports:
                for slot, address in enumerate(each.addresses, each.slot):
                    slots.at(slot)[0] = use(mailbox.cell(address))
            for index, task in enumerate(graph.tasks):
                self.add(index, task, orders[index], slots, graph.result)
            for each in graph.exports:
                here, route = routes[each.targets]
                if route is not None:
                    attach(state, slots.cell(each.slot), outward(mailbox.route(route), each.address))
                if here:
                    mailbox.local.add(each.address)
                    attach(state, slots.cell(each.slot), onward(mailbox.cell(each.address), 0, 0))
            for each in graph.views:
                link = onward(slots.cell(each.slot), each.index, each.count)
                attach(state, slots.cell(each.parent), link)
            for name, slot in graph.given.items():
                self.board.fill(slots.cell(slot), piece[name])
            for named in {*graph.carried.values(), *graph.kept.values(), graph.result} - {None}:
                self.named[named] = <size_t>use(slots.cell(named))
            slots.drop()
        except BaseException:
            state.broken = True
            raise
        finally:
            unlock(state)

    def conclude(self, dict blobs):
        if self.lock():
            try:
                for slot, blob in blobs.items():
                    self.board.fill(<Cell *><size_t>self.named[slot], blob)
                count_down(self.board.state, self.part)
            finally:
                unlock(self.board.state)

    def predict(self, name, double predicted_s, bint short, int64_t shippable_bytes):
        cdef Kind *kind
        if self.part:
            kind = self.kind(name)  # Any mix of old and new values is fine, so no lock.
            kind.predicted_s, kind.short, kind.shippable_bytes = predicted_s, short, shippable_bytes

    def harvest(self):
        cdef Kind *kind
        found = []
        if self.lock():
            for name in self.kinds:
                kind = self.kind(name)
                if kind.count:
                    times = (kind.wall_s, kind.cost_s, kind.useful_s)
                    found.append((name, kind.count, kind.output_bytes, times))
                    kind.count = kind.wall_s = kind.cost_s = kind.useful_s = 0
            unlock(self.board.state)
        return found

    def blocked(self):
        cdef Task *task
        if not self.lock():
            return None
        try:
            for index in range(len(self.graph.tasks)):
                task = self.part.tasks[index]
                if task and task.missing:
                    edges = range(task.edge_count)
                    return index, [at for at in edges if not task.edges[<int>at].cell.block]
        finally:
            unlock(self.board.state)

    def close(self):
        cdef Cell *cell
        if self.part and self.part.left:
            raise ValueError("the graph has not ended")
        if not self.lock():
            return None
        blobs = {}
        try:
            for slot, address in self.named.items():
                cell = <Cell *><size_t>address
                if cell.block:
                    blobs[slot] = self.board.blob(cell.block)
                drop_cell(self.board.state, cell)
            del self.board.postings[<size_t>self.part]
            free(self.board.state, self.part)
            self.board.release()
            self.part, self.owner = NULL, None
        finally:
            unlock(self.board.state)
        return blobs

    cdef bint lock(self) noexcept:
        return self.part != NULL and self.board.lock()

    cdef Kind *kind(self, name) except NULL:
        return &self.part.kinds[<int>self.kinds[name]]

    cdef int add(self, int index, declared, int64_t order, Slots slots, result) except -1:
        cdef list inputs = declared.inputs, after = declared.after, hashed = declared.hashed
        cdef bytes call = declared.call
        cdef int64_t output = declared.output
        cdef int at, edges = len(inputs) + len(after), outputs = declared.outputs
        cdef size_t tail = edges * sizeof(Edge) + outputs * sizeof(Cell *) + len(hashed) * sizeof(int)
        cdef Task *task = <Task *>allocate(self.board.state, sizeof(Task) + tail + len(call))
        cdef Edge *edge
        self.part.tasks[index] = task
        task.part, task.index, task.order = self.part, index, order
        task.kind, task.turn, task.builtin = self.kind(declared.name), declared.turn, declared.builtin
        # The one needs more rows, and the other's receipt must reach the agent.
        task.agents_only = declared.wide or (result is not None and 0 <= result - output < outputs)
        task.edge_count, task.input_count, task.output_count = edges, len(inputs), outputs
        task.hashed_count, task.call_bytes = len(hashed), len(call)
        task.edges = <Edge *>(task + 1)
        task.outputs = <Cell **>(task.edges + edges)
        task.hashed = <int *>(task.outputs + outputs)
        task.call = <char *>memcpy(task.hashed + len(hashed), <char *>call, len(call))
        for at in range(outputs):
            task.outputs[at] = use(slots.cell(output + at))
        for at in range(len(hashed)):
            task.hashed[at] = hashed[at]
        for at in range(edges):
            edge = &task.edges[at]
            slot = inputs[at] if at < len(inputs) else after[at - len(inputs)]
            edge.task, edge.cell = task, use(slots.cell(slot))
            if not edge.cell.block:
                append(&edge.cell.edges, edge)
                task.missing += 1
        return 0 if task.missing else make_ready(self.board.state, task)


cdef class Slots:
    """A graph's cells by number, while it is being posted."""

    cdef State *state
    cdef Cell **cells
    cdef int64_t count

    def __init__(self, Board board, int64_t count):
        self.cells = <Cell **>PyMem_Malloc(count * sizeof(Cell *))
        if not self.cells:
            raise MemoryError
        self.state, self.count = board.state, count
        memset(self.cells, 0, count * sizeof(Cell *))

    def __dealloc__(self):
        PyMem_Free(self.cells)

    cdef Cell **at(self, int64_t slot) except NULL:
        if not 0 <= slot < self.count:
            raise IndexError(f"there is no slot {slot}")
        return &self.cells[slot]

    cdef Cell *cell(self, int64_t slot) except NULL:
        if not self.at(slot)[0]:
            self.cells[slot] = new_cell(self.state)
        return self.cells[slot]

    cdef void drop(self) noexcept:
        cdef int64_t slot
        for slot in range(self.count):
            if self.cells[slot]:
                drop_cell(self.state, self.cells[slot])


cdef inline Link onward(Cell *target, int64_t index, int64_t count) noexcept:
    return Link(Node(NULL), target, index, count, 0, 0, NULL)


cdef inline Link outward(int64_t route, int64_t address) noexcept:
    return Link(Node(NULL), NULL, 0, 0, route, address, NULL)


cdef class Queue:
    cdef Board board
    cdef Ready *ready
    cdef readonly int64_t count, shippable
    cdef readonly double ready_s, predicted_s
    cdef readonly tuple priority

    def __init__(self, Board board not None, int side):
        self.board, self.ready = board, &board.state.ready[bool(side)]

    def look(self):
        if self.ready.count and self.board.lock():
            self.unlock()
        else:
            self.count = self.shippable = self.ready_s = 0

    def take(self, bint urgent):
        cdef Task *task = NULL
        self.count = 0
        if self.board.lock():
            task = pop(self.ready, urgent) if self.ready.count else NULL
            self.unlock()
        return self.board.job(task) if task else None

    def seat(self, int row):
        cdef Place *place = self.board.place(row)
        place.state, self.count = self.board.state, 0
        if self.board.lock():
            if self.ready.count:  # Or else a worker was quicker, and this one returns at once.
                place.ready, place.task = self.ready, pop(self.ready, True)
                self.ready.seated += 1
            self.unlock()
        return <size_t>place

    def steer(self, int keep, int want, int rivals, tuple rival, double linger_s):
        cdef State *state = self.board.state
        cdef Ready *ready = self.ready
        cdef Entry entry = Entry(rival[0], rival[1], 0, 0.0, False, NULL)
        cdef int row
        if not self.board.lock():
            return
        cdef bint stricter = linger_s < ready.linger_s
        ready.keep, ready.want, ready.linger_s = keep, want, linger_s
        ready.rivals, ready.rival = rivals, entry
        for row in range(state.rows):
            if not ready.idle or not (stricter or ready.rivals or ready.seated > keep):
                break
            if state.places[row].idle and state.places[row].ready == ready:
                rouse(&state.places[row])
                go_on(&state.places[row])
        self.unlock()

    cdef unlock(self):
        cdef Ready *ready = self.ready
        cdef Entry first = ready.heap[0] if ready.count else ready.rival
        self.count, self.shippable, self.ready_s = ready.count, ready.shippable, ready.ready_s
        unlock(self.board.state)
        self.priority, self.predicted_s = (first.step, first.order), first.predicted_s
