# Dependences: a block fills a cell, which readies the tasks and fills the cells that wait for it.
# All of it runs under the lock.

cdef Block *new_block(
    State *state, Extent *extent, int form_bytes, int digest_bytes
) except NULL nogil:
    cdef Block *block = <Block *>allocate(state, sizeof(Block) + form_bytes + digest_bytes)
    block.users, block.rows, block.extent = 1, -1, extent
    block.form_bytes, block.digest_bytes = form_bytes, digest_bytes
    if extent:
        extent.users += 1
    return block


cdef inline char *form_of(Block *block) noexcept nogil:
    return <char *>(block + 1)


cdef Block *block_from(State *state, Block *like, char *form, char *digest) except NULL nogil:
    cdef Block *block = new_block(state, like.extent, like.form_bytes, like.digest_bytes)
    memcpy(form_of(block), form, like.form_bytes)
    memcpy(form_of(block) + like.form_bytes, digest, like.digest_bytes)
    block.rows, block.offset, block.nbytes = like.rows, like.offset, like.nbytes
    block.maker = like.maker
    return block


cdef Block *block_of(State *state, blob, Extent *extent) except NULL:
    cdef bytes form = blob.form, digest = blob.digest
    cdef Block like
    like.extent, like.rows, like.offset, like.nbytes = extent, blob.rows, blob.offset, blob.nbytes
    like.form_bytes, like.digest_bytes, like.maker = len(form), len(digest), NULL
    return block_from(state, &like, form, digest)


cdef object blob_from(Block *block, char *form, char *digest, hold):
    where = block.rows, block.offset, block.nbytes
    return Blob(form[: block.form_bytes], *where, digest[: block.digest_bytes], hold)


cdef object blob_of(Block *block, hold):
    return blob_from(block, form_of(block), form_of(block) + block.form_bytes, hold)


cdef Block *view_of(State *state, Block *whole, int64_t index, int64_t count) except NULL nogil:
    """One of `count` nearly equal runs of rows, in the same memory."""
    cdef char prefix[48]
    # Where the rows do not lie one after the other, the reader gets them all and picks its own.
    cdef int extra = 0 if whole.rows >= 0 else snprintf(prefix, 48, "/%ld %ld ", index, count)
    cdef Block *view = new_block(state, whole.extent, extra + whole.form_bytes, 0)
    memcpy(form_of(view), prefix, extra)
    memcpy(form_of(view) + extra, form_of(whole), whole.form_bytes)
    view.offset, view.nbytes = whole.offset, whole.nbytes
    view.whole = whole.whole if whole.whole else whole
    view.whole.users += 1
    cdef int64_t first, row_bytes
    if whole.rows >= 0:
        first = share(whole.rows, index, count)
        row_bytes = whole.nbytes // whole.rows if whole.rows else 0
        view.rows = share(whole.rows, index + 1, count) - first
        view.offset, view.nbytes = whole.offset + first * row_bytes, view.rows * row_bytes
    return view


cdef inline int64_t share(int64_t rows, int64_t index, int64_t count) noexcept nogil:
    """`rows * index // count`, without overflow."""
    return rows // count * index + rows % count * index // count


cdef void drop_block(State *state, Block *block) noexcept nogil:
    block.users -= 1
    if not block.users:
        if block.extent:
            drop_extent(state, block.extent)
        if block.whole:
            drop_block(state, block.whole)
        if block.pile:
            take_off_pile(state, block)
        free(state, block)


cdef Cell *new_cell(State *state) except NULL nogil:
    return use(<Cell *>allocate(state, sizeof(Cell)))


cdef inline Cell *use(Cell *cell) noexcept nogil:
    cell.users += 1
    return cell


cdef void drop_cell(State *state, Cell *cell) noexcept nogil:
    cell.users -= 1
    if cell.users:
        return
    if cell.block:
        drop_block(state, cell.block)
    cdef Link *link
    while cell.links.first:
        link = <Link *>shift(&cell.links)
        if link.target:
            drop_cell(state, link.target)
        free(state, link)
    free(state, cell)


cdef int fill(State *state, Cell *cell, Block *block) except -1 nogil:
    """Takes over the caller's use of the block. The caller is a user of the cell."""
    cdef List due = List(NULL, NULL)  # No recursion, since a chain of links can be of any length.
    cdef Link *link
    fill_one(state, cell, block, &due)
    while due.first:
        link = <Link *>shift(&due)
        fill_one(state, link.target, link.block, &due)
        drop_cell(state, link.target)
        free(state, link)
    return 0


cdef int fill_one(State *state, Cell *cell, Block *block, List *due) except -1 nogil:
    if cell.block:
        drop_block(state, block)
        return 0
    cell.block = block
    if cell.key:
        give_out(block)
    cdef Edge *edge
    cdef Task *task
    cdef Link *link
    while cell.edges.first:
        edge = <Edge *>shift(&cell.edges)
        task = edge.task
        if edge - task.edges >= task.input_count:  # It waited for the block, and will not read it.
            edge.cell, cell.users = NULL, cell.users - 1
        task.missing -= 1
        if not task.missing:
            make_ready(state, task)
    while cell.links.first:
        link = <Link *>shift(&cell.links)
        link.block = passed_on(state, block, link.index, link.count)
        if link.target:
            append(due, link)
        else:
            send(state, link)
    return 0


cdef Block *passed_on(State *state, Block *block, int64_t index, int64_t count) except NULL nogil:
    if count:
        return view_of(state, block, index, count)
    block.users += 1
    return block


cdef int forward(
    State *state, Cell *cell, Cell *target, int64_t index, int64_t count
) except -1 nogil:
    """Has a cell's block, or with a `count` some of its rows, fill another."""
    if cell.block:
        return fill(state, target, passed_on(state, cell.block, index, count))
    cdef Link *link = <Link *>allocate(state, sizeof(Link))
    link.target, link.index, link.count = use(target), index, count
    pass_key_on(target, cell.key, KEY_DEPTH_MAX)
    append(&cell.links, link)
    return 0


cdef void pass_key_on(Cell *cell, int64_t key, int depth) noexcept nogil:
    """Cells may be linked to a loop's result long before its last turn says where it comes from."""
    if cell.key or not key or not depth:
        return
    cell.key = key
    cdef Link *link = <Link *>cell.links.first
    while link:
        if link.target:
            pass_key_on(link.target, key, depth - 1)
        link = <Link *>link.node.next


cdef int send_off(State *state, Cell *cell, Outbox *outbox, Label label) except -1 nogil:
    cdef Link *link = <Link *>allocate(state, sizeof(Link))
    link.outbox, link.label = outbox, label
    if cell.block:
        link.block = passed_on(state, cell.block, 0, 0)
        send(state, link)
    else:
        append(&cell.links, link)
    return 0


cdef int retire(State *state, Task *task) except -1 nogil:
    """Ends a task whose outputs are filled."""
    cdef Kind *kind = task.kind
    remove_task(state, task)
    follow_up(state)
    kind.awaited_s += explained(state)
    return 0


cdef inline int follow_up(State *state) except -1 nogil:
    """Ends every change that may have readied a task, or freed a block."""
    add_sums(state)
    return regulate(state)


cdef int remove_task(State *state, Task *task) except -1 nogil:
    cdef Part *part = task.part
    cdef int index
    if task.loop:
        count_turn_down(state, part, task.loop, task.turn)
        if task.loop.newest == task:
            task.loop.newest = task.older
    for index in range(task.output_count):
        drop_cell(state, task.outputs[index])
    for index in range(task.input_count):
        drop_cell(state, task.edges[index].cell)
    (&task.older.newer if task.older else &part.oldest)[0] = task.newer
    (&task.newer.older if task.newer else &part.newest)[0] = task.older
    count_down(state, part)
    free(state, task)
    return 0


cdef void count_down(State *state, Part *part) noexcept nogil:
    part.left -= 1
    if not part.left:
        append(&state.done, part)
        state.readied |= part.side == state.watched


cdef int check_outputs(Task *task, Py_ssize_t count) except -1:
    if count != task.output_count:
        raise ValueError(f"a task with {task.output_count} outputs gave {count}")
    return 0


cdef object call_of(Task *task, list inputs):
    hashed = [task.hashed[at] for at in range(task.hashed_count)]
    return Call(task.call[: task.call_bytes], inputs, task.turn, hashed, is_bundled=task.is_bundled)
