# Dependences: a block fills a cell, which readies the tasks and fills the cells that wait for it.
# All of it runs under the lock.

cdef Block *new_block(State *state, bytes form, bytes digest, Hold *hold) except NULL:
    cdef Block *block = <Block *>allocate(state, sizeof(Block) + len(form) + len(digest))
    block.users, block.rows, block.hold = 1, -1, hold
    block.form_bytes, block.digest_bytes = len(form), len(digest)
    memcpy(block + 1, <char *>form, len(form))
    memcpy(<char *>(block + 1) + len(form), <char *>digest, len(digest))
    if hold:
        hold.users += 1
    return block


cdef Block *block_of(State *state, blob, Hold *hold) except NULL:
    cdef Block *block = new_block(state, blob.form, blob.digest, hold)
    block.rows, block.offset, block.nbytes = blob.rows, blob.offset, blob.nbytes
    return block


cdef object blob_of(Block *block, hold):
    cdef char *form = <char *>(block + 1)
    digest = (form + block.form_bytes)[: block.digest_bytes]
    return Blob(form[: block.form_bytes], block.rows, block.offset, block.nbytes, digest, hold)


cdef Block *view_of(State *state, Block *whole, int64_t index, int64_t count) except NULL:
    """One of `count` nearly equal runs of rows, in the same memory."""
    if whole.rows < 0:
        return new_block(state, NOT_AN_ARRAY, b"", NULL)
    cdef Block *view = new_block(state, (<char *>(whole + 1))[: whole.form_bytes], b"", whole.hold)
    cdef int64_t first = share(whole.rows, index, count)
    cdef int64_t row_bytes = whole.nbytes // whole.rows if whole.rows else 0
    view.rows = share(whole.rows, index + 1, count) - first
    view.offset, view.nbytes = whole.offset + first * row_bytes, view.rows * row_bytes
    return view


cdef inline int64_t share(int64_t rows, int64_t index, int64_t count) noexcept:
    """`rows * index // count`, without overflow."""
    return rows // count * index + rows % count * index // count


cdef void drop_hold(State *state, Hold *hold) noexcept:
    hold.users -= 1
    if not hold.users:
        append(&state.released, hold)


cdef void drop_block(State *state, Block *block) noexcept:
    block.users -= 1
    if not block.users:
        if block.hold:
            drop_hold(state, block.hold)
        free(state, block)


cdef Cell *new_cell(State *state) except NULL:
    return use(<Cell *>allocate(state, sizeof(Cell)))


cdef inline Cell *use(Cell *cell) noexcept:
    cell.users += 1
    return cell


cdef void drop_cell(State *state, Cell *cell) noexcept:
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


cdef int fill(State *state, Cell *cell, Block *block) except -1:
    """Takes over the caller's use of the block. The caller is a user of the cell."""
    if cell.block:
        drop_block(state, block)
        return 0
    cell.block = block
    cdef Edge *edge
    cdef Task *task
    while cell.edges.first:
        edge = <Edge *>shift(&cell.edges)
        task = edge.task
        if edge - task.edges >= task.input_count:  # It waited for the block, and will not read it.
            edge.cell, cell.users = NULL, cell.users - 1
        task.missing -= 1
        if not task.missing:
            make_ready(state, task)
    while cell.links.first:
        follow(state, <Link *>shift(&cell.links), block)
    return 0


cdef int attach(State *state, Cell *cell, Link link) except -1:
    cdef Link *kept = <Link *>allocate(state, sizeof(Link))
    kept[0] = link
    if link.target:
        use(link.target)
    if cell.block:
        return follow(state, kept, cell.block)
    append(&cell.links, kept)
    return 0


cdef int follow(State *state, Link *link, Block *block) except -1:
    if link.count:
        block = view_of(state, block, link.index, link.count)
    else:
        block.users += 1
    if link.target:
        fill(state, link.target, block)
        drop_cell(state, link.target)
        free(state, link)
    else:
        link.block = block
        append(&state.outbox, link)
    return 0


cdef void retire(State *state, Task *task) noexcept:
    """Ends a task whose outputs are filled."""
    cdef int index
    for index in range(task.output_count):
        drop_cell(state, task.outputs[index])
    for index in range(task.input_count):
        drop_cell(state, task.edges[index].cell)
    task.part.tasks[task.index] = NULL
    count_down(state, task.part)
    free(state, task)


cdef void count_down(State *state, Part *part) noexcept:
    part.left -= 1
    if not part.left:
        append(&state.done, part)


cdef int check_outputs(Task *task, list outputs) except -1:
    if len(outputs) != task.output_count:
        raise ValueError(f"a task with {task.output_count} outputs gave {len(outputs)}")
    return 0
