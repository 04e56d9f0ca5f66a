# Lays a graph out on the board, and takes it off again.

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
        cdef int64_t slot, address
        cdef int index
        cdef Box *box
        if not self.lock():
            return
        try:
            for each in graph.imports:
                slot, address = each.slot, each.address
                for source in <list?>graph.groups[each.sources]:
                    slots.at(slot)[0] = use(mailbox.open(address + <int64_t>source).cell)
                    slot += 1
            for index, task in enumerate(graph.tasks):
                self.add(index, task, orders[index], slots, graph.result)
            for each in graph.exports:
                here, route = routes[each.targets]
                if route is not None:
                    link = outward(mailbox.route(route), each.address)
                    attach(state, slots.cell(each.slot), link)
                if here:
                    box = mailbox.open(each.address)
                    box.local = True
                    attach(state, slots.cell(each.slot), onward(box.cell, 0, 0))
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
                    return index, [at for at in edges if is_waiting(&task.edges[<int>at])]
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
        cdef size_t nbytes = sizeof(Task) + edges * sizeof(Edge) + outputs * sizeof(Cell *)
        nbytes += len(hashed) * sizeof(int) + len(call)
        cdef Task *task = <Task *>allocate(self.board.state, nbytes)
        cdef Edge *edge
        cdef Cell *cell
        self.part.tasks[index] = task
        task.part, task.index, task.order = self.part, index, order
        task.kind = self.kind(declared.name)
        task.turn, task.builtin = declared.turn, declared.builtin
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
            cell = slots.cell(slot)
            if at < len(inputs) or not cell.block:
                edge.task, edge.cell = task, use(cell)
            if not cell.block:
                append(&cell.edges, edge)
                task.missing += 1
        return 0 if task.missing else make_ready(self.board.state, task)


cdef class Slots:
    """A graph's cells by number, while it is being posted."""

    cdef State *state
    cdef Cell **cells
    cdef int64_t count

    def __init__(self, Board board, int64_t count):
        self.cells = <Cell **>zeroed(count * sizeof(Cell *))
        self.state, self.count = board.state, count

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


cdef inline bint is_waiting(Edge *edge) noexcept:
    return edge.cell and not edge.cell.block


cdef inline Link onward(Cell *target, int64_t index, int64_t count) noexcept:
    return Link(Node(NULL), target, index, count, 0, 0, NULL)


cdef inline Link outward(int64_t route, int64_t address) noexcept:
    return Link(Node(NULL), NULL, 0, 0, route, address, NULL)
