# Notes of the tasks that workers have finished by themselves, so that a recovery need not repeat
# them. The agent's `Memo` says which are worth it, and reads them only after a fault.

cdef enum:
    NOTES_BYTES_MAX = 32 << 20  # Of the board itself. To drop so many takes about 10 ms.
    NOTES_SHARE = 16


cdef struct Note:  # Its blocks, the indices of its hashed outputs, its call and its name follow it.
    Node node
    int64_t side, step, partition, turn
    int64_t nbytes, board_bytes
    double wall_s, cost_s, useful_s
    int input_count, block_count, hashed_count, call_bytes, name_bytes


cdef inline Block **blocks_of(Note *note) noexcept nogil:
    return <Block **>(note + 1)


cdef inline int64_t *hashed_of(Note *note) noexcept nogil:
    return <int64_t *>(blocks_of(note) + note.block_count)


cdef inline char *text_of(Note *note) noexcept nogil:
    return <char *>(hashed_of(note) + note.hashed_count)


cdef inline Block *block_at(Task *task, int index) noexcept nogil:
    """Its inputs, and then its outputs."""
    if index < task.input_count:
        return task.edges[index].cell.block
    return task.outputs[index - task.input_count].block


cdef inline bint may_be_noted(State *state, Task *task) noexcept nogil:
    """By an earlier attempt, so that the agent should see the task first."""
    if task.part.step >= state.notes.consults_before[task.part.side]:
        return False
    return task.kind.predicted_s >= state.notes.cost_min_s > 0


cdef int note_task(State *state, Task *task, Spent *spent) except -1 nogil:
    cdef Notes *notes = &state.notes
    if spent.cost_s < notes.cost_min_s or task.builtin or not notes.bytes_max:
        return 0
    cdef int index, count = task.input_count + task.output_count
    cdef int64_t size = sizeof(Note) + 8 * (count + task.hashed_count)
    size += task.call_bytes + task.name_bytes
    cdef int64_t nbytes = size, board_bytes = size
    cdef Block *block
    for index in range(count):
        block = block_at(task, index)
        nbytes += (block.whole if block.whole else block).nbytes
        board_bytes += sizeof(Block) + block.form_bytes + block.digest_bytes
    if nbytes >= min(spent.cost_s * notes.bytes_a_second, notes.bytes_max - notes.nbytes):
        return 0
    if notes.board_bytes + board_bytes > min(NOTES_BYTES_MAX, (state.end - state.top) // NOTES_SHARE):
        return 0
    cdef Note *note = <Note *>allocate(state, size)
    note.side, note.step, note.partition = task.part.side, task.part.step, task.part.partition
    note.turn, note.nbytes, note.board_bytes = task.turn, nbytes, board_bytes
    note.wall_s, note.cost_s, note.useful_s = spent.wall_s, spent.cost_s, spent.useful_s
    note.input_count, note.block_count = task.input_count, count
    note.hashed_count, note.call_bytes = task.hashed_count, task.call_bytes
    note.name_bytes = task.name_bytes
    memcpy(hashed_of(note), task.hashed, 8 * task.hashed_count)
    memcpy(text_of(note), task.call, task.call_bytes)
    memcpy(text_of(note) + task.call_bytes, task.name, task.name_bytes)
    for index in range(count):  # Blocks of its own over the same bytes, which are on no pile.
        block = block_at(task, index)
        block = block_from(state, block, form_of(block), form_of(block) + block.form_bytes)
        blocks_of(note)[index] = block
    append(&notes.items, note)
    notes.nbytes += nbytes
    notes.board_bytes += board_bytes
    return 0


cdef void drop_note(State *state, Note *note) noexcept nogil:
    for index in range(note.block_count):
        drop_block(state, blocks_of(note)[index])
    state.notes.nbytes -= note.nbytes
    state.notes.board_bytes -= note.board_bytes
    free(state, note)


@cython.final
cdef class TaskNotes:
    cdef Board board
    cdef Notes *notes

    def __init__(self, Board board not None, double cost_min_s, double bytes_a_second):
        self.board, self.notes = board, &board.state.notes
        self.notes.cost_min_s, self.notes.bytes_a_second = cost_min_s, bytes_a_second

    @property
    def nbytes(self):
        return self.notes.nbytes

    def limit(self, int64_t nbytes):
        self.notes.bytes_max = nbytes

    def consult_before(self, int64_t simulation_step, int64_t analysis_step):
        self.notes.consults_before = [simulation_step, analysis_step]

    def drop_through(self, int64_t simulation_step, int64_t analysis_step):
        cdef List items
        cdef Note *note
        if not (self.notes.items.first and self.board.lock()):
            return
        items, self.notes.items = self.notes.items, List(NULL, NULL)
        while items.first:
            note = <Note *>shift(&items)
            if note.step <= (analysis_step if note.side else simulation_step):
                drop_note(self.board.state, note)
            else:
                append(&self.notes.items, note)
        unlock(self.board.state)

    def take(self):
        if not (self.notes.items.first and self.board.lock()):
            return None
        cdef Note *note = <Note *>shift(&self.notes.items)
        cdef char *name = text_of(note) + note.call_bytes
        try:
            blobs = [self.board.blob(blocks_of(note)[at]) for at in range(note.block_count)]
            hashed = [hashed_of(note)[at] for at in range(note.hashed_count)]
            return (
                note.side,
                note.step,
                note.partition,
                name[: note.name_bytes].decode(errors="replace"),
                Call(text_of(note)[: note.call_bytes], blobs[: note.input_count], note.turn, hashed),
                blobs[note.input_count :],
                (note.wall_s, note.cost_s, note.useful_s),
                note.nbytes,
            )
        finally:
            drop_note(self.board.state, note)
            unlock(self.board.state)
