# What lies on a board. Every process maps it at the same address, so plain pointers work.

cdef enum:
    SIDES = 2
    SIZE_CLASSES = 48
    LINE_BYTES = 64  # Of a processor's cache.
    CACHED_CLASSES = 13
    CACHED_MAX = 256
    BINS = 192  # Four for each power of two.
    SPARES = 16  # Extents that a row keeps ready.
    SPARES_A_TASK = 8
    TURNS_POSTED = 4  # Of one loop. Tasks that need nothing would else fill the memory ahead of it.
    PARTITIONS_MAX = 65_536
    KEY_DEPTH_MAX = 10_000  # Links in a row, well within a thread's stack.
    BATCH_BYTES = 48 << 10  # For one sender. It takes about as long as waking another does.

cdef int64_t ADDRESSES = <int64_t>1 << 62

cdef enum Fault:  # Why a board is broken, where a recovery would not help.
    NO_FAULT, BOARD_FULL, ARENA_FULL, MALFORMED


cdef struct Node:  # The first field of whatever can be in a `List`.
    Node *next


cdef struct List:  # First in, first out. All zeros is empty.
    Node *first
    Node *last


cdef struct Bell:
    Node node
    Futex futex
    bint due


cdef struct Extent:  # A run of the arena's bytes. Without users it is free.
    Node node
    Extent *below  # Its neighbours in the arena.
    Extent *above
    Extent *newer  # Its neighbours in a bin of free extents.
    Extent *older
    int64_t start, nbytes, users
    int64_t filled  # How much of it a task has returned.


cdef struct Zone:
    int64_t start, end
    Extent *highest
    Extent *bins[BINS]
    uint64_t stocked[3]  # A bit for each bin.


cdef struct Arena:
    int64_t used, limit, size  # Bytes in use, the most that tasks may take, and the file's.
    int64_t peak, refused  # The most that was in use, and that a task asked for in vain.
    int64_t trimmed  # Of `used`: free bytes whose pages are being returned.
    char *small_bytes  # Where the agent has mapped the small zone, or NULL.
    Zone small, large  # A small block in the gap of a large one would keep that from being reused.


cdef struct Allowance:
    int64_t nbytes, given_bytes


cdef struct Pile:  # The live blocks that one kind has made, or one stream has brought, in one step.
    int64_t users, nbytes
    int64_t given_bytes  # Of those for other partitions.
    int64_t largest  # What one task or message has added.
    int64_t excess  # Its part of the state's.
    int64_t key, family  # Piles of one family share their allowance.
    int64_t giver  # Its partition, plus one. 0 until that is known, and -1 if it may be several.
    int64_t visit
    Allowance allowed


cdef struct Block:  # A `Blob`. The bytes of its form and of its digest follow it.
    Extent *extent
    int64_t users, rows, offset, nbytes
    int form_bytes, digest_bytes
    Place *maker  # Its core has the bytes in its cache. NULL if no row has made it.
    Block *whole  # Of which it is a view, and a user.
    Pile *pile
    bint given  # To another partition.


cdef struct Cell:  # Where a block will be. It goes with its last user, and takes the block along.
    Block *block
    int64_t users
    int64_t key  # If another partition fills it: its address, plus one.
    List edges, links


cdef struct Edge:  # A task waits for a cell.
    Node node
    Cell *cell
    Task *task


cdef struct Label:  # Names a block between partitions.
    int64_t side, step, address
    int64_t turn  # Below 0, it acknowledges so many bytes as received.
    int64_t pile  # Its key at the sender.


cdef struct Link:  # A cell's block goes on to another cell, or else to another node.
    Node node
    Cell *target
    int64_t index, count  # Only this run of its rows, unless `count` is 0.
    Outbox *outbox
    Label label
    Block *block  # While it is in the outbox.
    double since  # When it got there.


cdef struct Sleeper:  # A link's thread, while it has nothing to do.
    Sleeper *next
    Bell bell
    bint called


cdef struct Outbox:  # The blocks for one other node.
    Node node
    List links
    int64_t nbytes, unacknowledged
    Sleeper *sleepers  # The latest first.
    int called  # How many senders have been woken, and have yet to take their batch.
    bint announced  # The agent has been told of it, and has a link opened.


cdef struct Box:  # One address in one turn of a loop. Without a cell it is free.
    Cell *cell
    int64_t turn, opened
    bint supplied


cdef struct Stream:  # One pile's blocks between this node and another, in one step.
    Mail *mail
    Outbox *outbox
    int64_t key  # The pile's, at the sender.
    int64_t unacknowledged  # These two are the sender's, and the rest is the receiver's.
    List waiting
    int64_t owed
    Pile *pile
    Stream *next_owing


cdef struct Address:
    int64_t key  # The address, plus one. 0 marks a free place.
    int64_t readers  # How many imports of this node's graphs open it in each turn.
    Box *boxes  # By their turn modulo `room`, which doubles until no two collide.
    int64_t room, count
    Stream *stream  # This and the next are under keys from `key_of`.
    Allowance allowed


cdef struct Mail:  # The blocks that the graphs of one step pass to each other.
    Mail *next
    int64_t side, step
    int64_t in_flight  # Blocks sent to other nodes, less those received.
    Address *table  # Open addressing, and at most half full.
    size_t count, room
    bint sealed


cdef struct Kind:  # One partition's tasks of one name.
    bint short, is_limited
    bint is_awaited  # The next that is ready goes to the agent, however short it is.
    Pile *pile
    double predicted_s
    int64_t shippable_bytes  # Inputs up to this size are worth shipping.
    int64_t count, output_bytes  # Of those that workers took, since the agent last asked.
    double wall_s, cost_s, useful_s
    double awaited_s  # Idle time that their ends have ended.


cdef struct Route:  # Where a group of partitions is.
    bint here
    int64_t count
    Outbox **outboxes


cdef struct Part:  # One partition's graph.
    Node node
    int64_t step, partition, left
    int64_t tail  # Added to each task's order.
    int64_t kind_count, route_count, word_count, text_bytes
    int side
    Kind *kinds
    Route *routes
    int64_t *words  # See `packing.pxi`.
    char *text
    Task *oldest  # Those that are posted and have not ended, as they were declared.
    Task *newest
    List loops
    bint is_limited
    Part *next_limited


cdef struct Loop:  # Each turn is posted when a task of the turn before ends.
    Node node
    int64_t turn, times, order_step
    int64_t begin, end  # The body's words.
    int64_t slots, carried
    int64_t unfinished[TURNS_POSTED]  # Tasks, by their turn modulo that.
    bint due  # A task of the newest turn has ended.
    Part *part
    Task *newest  # Its next turn follows this one in the part's list.
    int64_t *ends
    Cell **cells  # The body's slots, of which the first `carried` are set between turns.
    Cell **handed  # Those, on their way from one turn to the next.
    Cell **finals
    Address **addresses  # Those that a turn opens, in order.
    int64_t address_count
    size_t resolved_in  # They hold for as long as the mail's table has this much room.
    Cell **awaited  # The cells that it starts from, or NULL for those that were seen filled.


cdef struct Task:  # Its edges and outputs follow it.
    Node node
    Task *older
    Task *newer
    Part *part
    Kind *kind
    Loop *loop
    int64_t order, turn, output_bytes
    int missing, edge_count, input_count, output_count, hashed_count, call_bytes, name_bytes
    bint builtin, wide, agents_only, sums, is_bundled
    bint is_held, is_let_go  # By flow control.
    Edge *edges  # Its inputs, then its control-only dependences.
    Cell **outputs
    int64_t *hashed
    char *call
    char *name


cdef struct Entry:  # A ready task, with all that a queue needs of it.
    int64_t step, order, serial
    double predicted_s
    bint shippable
    Task *task
    Place *home


cdef struct Ready:  # One program's short ready tasks, and the terms on which workers take them.
    Entry *heap
    int64_t count, room, serial, shippable
    double ready_s
    int seated, idle
    int keep, want, low, rivals, share
    Entry rival
    double linger_s


cdef struct Cache:  # What a row has freed is in its core's cache, so it gets that first.
    Node *unused[CACHED_CLASSES]
    int counts[CACHED_CLASSES]


cdef struct Place:  # A row of the core table.
    State *state
    Ready *ready  # NULL unless its worker serves itself.
    Task *task
    int64_t serial  # Changes with its task.
    List extents  # What its task may write to.
    Extent *spares[SPARES]  # Only its worker touches them, for as long as it has the row.
    int64_t spare_bytes[SPARES]
    Ready *known  # Where the agent thinks it is.
    Bell bell
    bint idle
    double absent_from  # Unless it is 0: from then on, another thread seems to have the core.
    double idle_s
    double since  # When it got its task.
    Cache cache


cdef struct Times:  # Core-seconds of the rows that take short tasks, by program.
    double busy_s[SIDES]
    double off_cpu_s[SIDES]  # These three are parts of it.
    double blocked_s[SIDES]
    double overhead_s[SIDES]


cdef struct Notes:  # Of finished tasks. See `notes.pxi`.
    int64_t bytes_max, nbytes, board_bytes
    double cost_min_s, bytes_a_second
    int64_t consults_before[SIDES]
    List items


cdef struct State:  # Its places follow it.
    Lock lock
    bint broken
    Fault fault
    bint nudged  # The agent has been told to collect.
    bint lending  # A row goes to the run's other program without the agent.
    double brief_s
    List bells
    List handed, outboxes, done  # For the agent: tasks, outboxes and parts.
    List sums  # Ready tasks for `add_sums`.
    Ready ready[SIDES]
    Mail *mail
    int64_t excess  # Bytes by which piles exceed what they may always take.
    bint is_short  # Of memory, for that excess.
    bint is_thrifty  # An earlier attempt has run out of memory.
    bint is_strict  # So has a thrifty one. What one pile has needed is then allowed no other.
    bint recalls  # The agent may have tasks that are now to be held.
    Part *limited
    int64_t limited_count, visit
    Stream *owing  # Those whose acknowledgement is held back.
    Mail widened  # Only its table, of allowances.
    int64_t closed[SIDES]  # Steps up to here take no more mail.
    void *clock  # A Python function, in a simulation.
    double now  # When the lock was last taken.
    double attended_until  # Until then, a worker without a task looks out for blocks that arrive.
    int cores, queued, watched  # See `Board.watch`.
    int idle  # Until `now`, so many of `cores` had no task to take.
    bint readied  # Since `now`, the watched program has got something new to do.
    double unexplained_s, unserved_s
    Times times
    Notes notes
    Arena arena
    int rows
    Place *places
    Cache *cache  # Of the row that holds the lock, or NULL.
    char *top
    char *end
    Node *unused[SIZE_CLASSES]


cdef inline void append(List *items, void *item) noexcept nogil:
    cdef Node *node = <Node *>item
    node.next = NULL
    if items.first:
        items.last.next = node
    else:
        items.first = node
    items.last = node


cdef inline void *shift(List *items) noexcept nogil:
    """Takes the first item, or NULL."""
    cdef Node *node = items.first
    if node:
        items.first = node.next
    return node
