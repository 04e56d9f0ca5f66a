# Where the graphs of one step find each other's blocks.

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
