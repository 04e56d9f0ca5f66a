# The agent's handle on one partition's graph, from its posting to its end.

@cython.final
cdef class PostedGraph:
    cdef Board board
    cdef Part *part
    cdef Reader reader
    cdef object owner, given  # The piece's blocks by slot, until they are posted.
    cdef dict kinds  # The index of each, by name.
    cdef list names
    cdef dict named  # The cells that the agent fills or reads later, by slot.

    def __init__(self, Board board not None, owner, graph, where, tail, list routes, piece):
        self.board, self.owner = board, owner
        self.given = {slot: piece[name] for name, slot in graph.given.items() if name in piece}
        late = [slot for name, slot in graph.given.items() if name not in piece]
        self.names, self.named = list(graph.counts), {}
        self.kinds = {name: index for index, name in enumerate(self.names)}
        if board.lock():
            try:
                self.lay_out(graph, where, tail, routes, late)
                board.postings[<size_t>self.part] = self
            except Broken:
                self.part = NULL
            finally:
                unlock(board.state)

    def post(self, int64_t words):
        cdef Reader *reader = &self.reader
        cdef int64_t began = reader.at
        if not self.lock():
            return 0, True
        try:
            if not is_open(reader.state, self.part.side, self.part.step):
                return 0, True
            reader.mail = mail_of(reader.state, self.part.side, self.part.step)
            post_words(reader, min(reader.end, began + words))
            follow_up(reader.state)
            if reader.at < reader.end:
                return reader.at - began, False
            # The piece comes last. So next to nothing runs while every cell is still being kept.
            for slot, blob in self.given.items():
                self.board.fill(cell_at(reader, slot), blob)
            drop_cells(reader)
            free(reader.state, reader.cells)
            follow_up(reader.state)
            count_down(reader.state, self.part)
            self.given = None
        except Broken:
            pass
        finally:
            unlock(self.board.state)
        return reader.at - began, True

    def conclude(self, dict blobs):
        if self.lock():
            try:
                for slot, blob in blobs.items():
                    self.board.fill(<Cell *><size_t>self.named[slot], blob)
                follow_up(self.board.state)
                count_down(self.board.state, self.part)
            except Broken:
                pass
            finally:
                unlock(self.board.state)

    def predict(self, name, double predicted_s, bint short, int64_t shippable_bytes):
        cdef Kind *kind
        if self.part:
            kind = self.kind(name)  # Any mix of old and new values is fine, so no lock.
            kind.predicted_s, kind.short, kind.shippable_bytes = predicted_s, short, shippable_bytes

    def await_next(self, name):
        if self.part:
            self.kind(name).is_awaited = True

    def harvest(self):
        cdef Kind *kind
        found = []
        if self.lock():
            for name in self.names:
                kind = self.kind(name)
                if kind.count:
                    times = (kind.wall_s, kind.cost_s, kind.useful_s)
                    found.append((name, kind.count, kind.output_bytes, times))
                    kind.count = kind.wall_s = kind.cost_s = kind.useful_s = 0
            unlock(self.board.state)
        return found

    def awaited(self):
        cdef Kind *kind
        found = []
        if self.lock():
            for name in self.names:
                kind = self.kind(name)
                if kind.awaited_s:
                    found.append((name, kind.awaited_s))
                    kind.awaited_s = 0
            unlock(self.board.state)
        return found

    def blocked(self):
        if self.given is not None or not self.lock():
            return None
        cdef Task *task = self.part.oldest
        cdef Cell *cell
        try:
            while task:
                for index in range(task.edge_count):
                    cell = task.edges[index].cell
                    if cell != NULL and cell.key != 0 and not cell.block:
                        found = imports_of(self.part, cell.key)
                        return (name_of(task), *found[0][1:]) if found else None
                task = task.newer
        finally:
            unlock(self.board.state)

    def waits(self):
        if self.given is not None or not self.lock():
            return [], []
        try:
            return waits_of(self.board.state, self.part)
        finally:
            unlock(self.board.state)

    def close(self):
        cdef State *state = self.board.state
        cdef Cell *cell
        if self.part and self.part.left:
            raise ValueError("the graph has not ended")
        if not self.lock():
            return None
        blobs = {}
        try:
            for slot, address in self.named.items():
                cell = <Cell *><size_t>address
                if not cell.block:
                    spoil(state, MALFORMED)
                blobs[slot] = self.board.blob(cell.block)
                drop_cell(state, cell)
            del self.board.postings[<size_t>self.part]
            while self.part.loops.first:
                free(state, shift(&self.part.loops))
            drop_piles(state, self.part)
            free(state, self.part)
            self.part, self.owner = NULL, None
        except Broken:
            return None
        finally:
            unlock(state)
        return blobs

    cdef bint lock(self) noexcept:
        return self.part != NULL and self.board.lock()

    cdef Kind *kind(self, name) except NULL:
        return &self.part.kinds[<int>self.kinds[name]]

    cdef int lay_out(self, graph, where, tail, list routes, list late) except -1:
        cdef State *state = self.board.state
        cdef bytes words = graph.words, text = graph.text
        cdef size_t index, kinds = len(self.names), slots = graph.slots
        cdef size_t nbytes = sizeof(Part) + kinds * sizeof(Kind) + len(routes) * sizeof(Route)
        nbytes += sum([len(nodes) for _, nodes in routes]) * sizeof(Outbox *)
        cdef Part *part = <Part *>allocate(state, nbytes + len(words) + len(text))
        part.side, part.step, part.partition = where
        part.tail, part.left = tail, 2 + len(late)  # For `post`, and each `conclude`.
        part.kinds, part.kind_count = <Kind *>(part + 1), kinds
        part.routes, part.route_count = <Route *>(part.kinds + kinds), len(routes)
        cdef Outbox **outbox = <Outbox **>(part.routes + part.route_count)
        for index, (here, nodes) in enumerate(routes):
            part.routes[index] = Route(here, len(nodes), outbox)
            for node in nodes:
                outbox[0] = self.board.outbox(node)
                announce(state, outbox[0])  # Its link opens while the first tasks run.
                outbox += 1
        part.words = <int64_t *>memcpy(outbox, <char *>words, len(words))
        part.text = <char *>memcpy(<char *>outbox + len(words), <char *>text, len(text))
        part.word_count, part.text_bytes = len(words) // sizeof(int64_t), len(text)
        cells = <Cell **>allocate(state, slots * sizeof(Cell *))
        self.part = part
        self.reader = Reader(state, part, NULL, NULL, cells, slots, 0, part.word_count, 0, 0)
        for slot in {*late, *graph.carried.values(), *graph.kept.values(), graph.result} - {None}:
            self.named[slot] = <size_t>use(cell_at(&self.reader, slot))
        return 0


cdef inline str name_of(Task *task):
    return task.name[: task.name_bytes].decode(errors="replace")
