# What lies on a board. Every process maps it at the same address, so plain pointers work.

cdef enum:
    SIDES = 2
    SIZE_CLASSES = 48


cdef struct Node:  # The first field of whatever can be in a `List`.
    Node *next


cdef struct List:  # First in, first out. All zeros is empty.
    Node *first
    Node *last


cdef struct Hold:  # An extent of the arena, which the agent keeps until it has no users.
    Node node
    int64_t users, start, end
    bint slab


cdef struct Block:  # A `Blob`. The bytes of its form and of its digest follow it.
    Hold *hold
    int64_t users, rows, offset, nbytes
    int form_bytes, digest_bytes


cdef struct Cell:  # Where a block will be. It goes with its last user, and takes the block along.
    Block *block
    int64_t users
    List edges, links


cdef struct Edge:  # A task waits for a cell.
    Node node
    Cell *cell
    Task *task


cdef struct Link:  # A cell's block goes on to another cell, or else to other nodes.
    Node node
    Cell *target
    int64_t index, count  # Only this run of its rows, unless `count` is 0.
    int64_t route, address
    Block *block  # While it is in the outbox.


cdef struct Kind:  # One partition's tasks of one name.
    char *name
    bint short
    double predicted_s
    int64_t shippable_bytes  # Inputs up to this size are worth shipping.
    int64_t count, output_bytes  # Of those that workers took, since the agent last asked.
    double wall_s, cost_s, useful_s


cdef struct Part:  # One partition's graph. Its kinds, pointers to its tasks, and names follow it.
    Node node
    int64_t step, partition, left
    int side
    Kind *kinds
    Task **tasks


cdef struct Task:  # Its edges, outputs, hashed outputs and call follow it.
    Node node
    Part *part
    Kind *kind
    int64_t order, turn
    int index, missing
    int edge_count, input_count, output_count, hashed_count, call_bytes
    bint builtin, agents_only
    Edge *edges  # Its inputs, then its control-only dependences.
    Cell **outputs
    int *hashed
    char *call


cdef struct Entry:  # A ready task, with all that a queue needs of it.
    int64_t step, order, serial
    double predicted_s
    bint shippable
    Task *task


cdef struct Ready:  # One program's short ready tasks, and the terms on which workers take them.
    Entry *heap
    int64_t count, room, serial, shippable
    double ready_s
    int seated, idle
    int keep, want, low, rivals
    Entry rival
    double linger_s


cdef struct Place:  # A row of the core table, while its worker serves itself.
    State *state
    Ready *ready  # NULL once it has left.
    Task *task
    List holds  # What its tasks may write to.
    uint32_t bell
    bint idle, to_ring


cdef struct State:  # Its places follow it.
    pthread_mutex_t lock
    bint broken
    bint nudged  # The agent has been told to collect.
    bint to_ring
    double outbox_age_s, outbox_wait_s
    List handed, outbox, done, released  # For the agent: tasks, links, parts and holds.
    Ready ready[SIDES]
    int rows
    Place *places
    char *top
    char *end
    Node *unused[SIZE_CLASSES]


cdef inline void append(List *items, void *item) noexcept:
    cdef Node *node = <Node *>item
    node.next = NULL
    if items.first:
        items.last.next = node
    else:
        items.first = node
    items.last = node


cdef inline void *shift(List *items) noexcept:
    """Takes the first item, or NULL."""
    cdef Node *node = items.first
    if node:
        items.first = node.next
    return node
