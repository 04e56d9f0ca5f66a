# Where the graphs of one step find each other's blocks. Only the agent looks addresses up, so
# the table is in its own memory.

cdef struct Box:
    int64_t address
    Cell *cell  # NULL once the mailbox has let go of it.
    bint taken
    bint local  # A graph of this node fills it.


cdef class Mailbox:
    cdef Board board
    cdef Box *boxes  # Open addressing, and at most half full.
    cdef size_t count, room
    cdef dict routes  # The number of each.
    cdef bint sealed

    def __init__(self, Board board not None):
        self.board, self.routes = board, {}
        self.grow()

    def __dealloc__(self):
        PyMem_Free(self.boxes)

    def deliver(self, list addresses, list blobs):
        cdef Box *box
        if not self.board.lock():
            return
        try:
            for address, blob in zip(addresses, blobs, strict=True):
                # Until it is sealed, a graph that is not here yet may want any block.
                box = self.find(address) if self.sealed else self.open(address)
                if box.cell:
                    self.board.fill(box.cell, blob)
                    if self.sealed:
                        self.let_go(box)
        finally:
            unlock(self.board.state)

    def seal(self):
        self.sealed = True
        self.sweep(everything=False)

    def close(self):
        self.sealed = True
        self.sweep(everything=True)
        while self.routes:
            del self.board.routes[self.routes.popitem()[1]]

    cdef void sweep(self, bint everything) noexcept:
        cdef Box *box
        cdef size_t index
        if self.count and self.board.lock():
            for index in range(self.room):
                box = &self.boxes[index]
                if box.cell and (everything or box.local or box.cell.block):
                    self.let_go(box)
            unlock(self.board.state)

    cdef void let_go(self, Box *box) noexcept:
        drop_cell(self.board.state, box.cell)
        box.cell = NULL

    cdef Box *find(self, int64_t address) noexcept:
        """Its box, or else the free one where it belongs."""
        cdef size_t index = <uint64_t>address * 0x9E3779B97F4A7C15ULL >> 32 & (self.room - 1)
        while self.boxes[index].taken and self.boxes[index].address != address:
            index = (index + 1) & (self.room - 1)
        return &self.boxes[index]

    cdef Box *open(self, int64_t address) except NULL:
        if self.sealed:
            raise ValueError("the mailbox is sealed")
        if 2 * self.count >= self.room:
            self.grow()
        cdef Box *box = self.find(address)
        if not box.taken:
            box[0] = Box(address, new_cell(self.board.state), True, False)
            self.count += 1
        return box

    cdef int grow(self) except -1:
        cdef Box *old = self.boxes
        cdef size_t index, old_room = self.room, room = 4 * self.room or 16
        self.boxes, self.room = <Box *>zeroed(room * sizeof(Box)), room
        for index in range(old_room):
            if old[index].taken:
                self.find(old[index].address)[0] = old[index]
        PyMem_Free(old)
        return 0

    cdef int64_t route(self, route) except -1:
        if route not in self.routes:
            self.routes[route] = self.board.route_count
            self.board.routes[self.board.route_count] = route
            self.board.route_count += 1
        return self.routes[route]
