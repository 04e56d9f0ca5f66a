# A task's inputs and outputs. Plain arrays cost no Python code here. For all other values, and for
# each new form, `lockstep.worker.values` says what to do.

cdef enum:
    FORMS_KEPT = 16
    DIMENSIONS_MAX = 64
    # A block keeps its whole extent alive. So it shares one only if that is small, or not much larger.
    SHARED_BYTES = 64 << 10
    SHARED_FACTOR = 32

cdef bytes NONE = FORM_NONE


cdef struct Output:
    Block block  # But for its users.
    char *form
    char *digest
    char *source  # Where an array's bytes are, until it has its place.


@cython.final
cdef class Outputs:
    cdef Output *items
    cdef Py_ssize_t count
    cdef list owners  # Of the forms and digests.

    def __cinit__(self, Py_ssize_t count):
        self.items, self.owners = <Output *>PyMem_Calloc(count + 1, sizeof(Output)), []
        if not self.items:
            raise MemoryError
        self.count = count

    def __dealloc__(self):
        PyMem_Free(self.items)

    def __len__(self):
        return self.count

    def blobs(self):
        return [self.blob(at) for at in range(self.count)]

    def blob(self, Py_ssize_t at):
        cdef Output *output = self.item(at)
        return blob_from(&output.block, output.form, output.digest, None)

    def set_digest(self, Py_ssize_t at, bytes digest not None):
        self.owners.append(digest)
        self.item(at).digest, self.item(at).block.digest_bytes = digest, len(digest)

    cdef Output *item(self, Py_ssize_t at) except NULL:
        if not 0 <= at < self.count:
            raise IndexError(f"there is no output {at}")
        return &self.items[at]

    cdef int describe(self, Py_ssize_t at, bytes form, int64_t rows, int64_t nbytes) except -1:
        cdef Output *output = &self.items[at]
        self.owners.append(form)
        output.form, output.digest, output.block.form_bytes = form, form, len(form)
        output.block.rows, output.block.nbytes = rows, nbytes
        return 0


@cython.final
cdef class Form:
    """Of an array that its rows describe."""

    cdef bytes text
    cdef object dtype
    cdef object twin  # An equal dtype. Numba's arrays have objects of their own.
    cdef bint builtin
    cdef int ndim
    cdef int64_t row_bytes
    cdef Py_ssize_t shape[DIMENSIONS_MAX]

    def __init__(self, bytes text, dtype, tuple tail):
        self.text, self.dtype = text, dtype
        self.builtin = dtype.isbuiltin == 1 and dtype.char not in "gG"  # Those have padding.
        self.ndim, self.row_bytes = 1 + len(tail), lay_out(self.shape, (1, *tail), dtype)

    cdef inline bint fits(self, Array *array) except -1:
        if not self.builtin or array.ndim != self.ndim:
            return False
        if memcmp(array.shape + 1, self.shape + 1, (self.ndim - 1) * sizeof(Py_ssize_t)):
            return False
        dtype = <object>array.dtype
        if dtype is not self.dtype and dtype is not self.twin:
            if type(dtype) is not type(self.dtype) or dtype != self.dtype or dtype.metadata:
                return False
            self.twin = dtype
        return True


cdef object lay_out(Py_ssize_t *shape, tuple sizes, dtype):
    """Returns the bytes of a row."""
    if len(sizes) > DIMENSIONS_MAX:
        raise ValueError(f"an array has at most {DIMENSIONS_MAX} dimensions")
    nbytes = dtype.itemsize
    for at in range(len(sizes)):
        shape[at] = sizes[at]
        nbytes *= shape[at] if at else 1
    return nbytes


cdef class Values:
    cdef readonly Window inputs
    cdef Window outputs
    cdef public WorkerHandle seat
    cdef public int64_t copied_below
    cdef list forms  # The one that was used last comes first.
    cdef readonly Arrays arrays

    def __init__(self, bytes path, numpy_capsule):
        use_numpy(numpy_capsule)
        self.inputs, self.outputs = Window(path, False), Window(path, True)
        self.forms, self.arrays = [], Arrays()

    cdef list read_given(self):
        # The task is this worker's alone and its inputs never change, so this needs no lock.
        cdef Task *task = self.seat.task
        cdef Block *block
        cdef int at, count = task.input_count
        for at in range(count):
            prefetch(task.edges[at].cell)
        for at in range(count):
            prefetch(task.edges[at].cell.block)
            prefetch(<char *>task.edges[at].cell.block + LINE_BYTES)
        values = []
        for at in range(count):
            block = task.edges[at].cell.block
            values.append(self.value(block, form_of(block)))
        return values

    def read(self, blob):
        cdef Block block
        cdef bytes form = blob.form
        block.rows, block.offset, block.nbytes = blob.rows, blob.offset, blob.nbytes
        block.form_bytes = len(form)
        return self.value(&block, form)

    def shared_array(self, tuple sizes, dtype):
        cdef Py_ssize_t shape[DIMENSIONS_MAX]
        row_bytes = lay_out(shape, sizes, dtype)
        nbytes = row_bytes * shape[0] if sizes else row_bytes
        if self.seat is None or nbytes < self.copied_below or not dtype.itemsize:
            return None
        if len(self.arrays.lent_out) >= (ARRAYS_MAX if nbytes > PRIVATE_BYTES else PRIVATE_ARRAYS_MAX):
            return None
        cdef Span span
        if nbytes <= PRIVATE_BYTES:
            span = self.arrays.private(nbytes, sizes)
        else:
            extent = self.seat.take(nbytes + -nbytes % PAGE + PAGE)
            span = self.arrays.shared(self.outputs.fd, extent, nbytes, sizes)
        cdef char *start = span.mapping.guard.start + span.loan.offset
        return array_over(start, span, dtype, len(sizes), shape, True)

    cdef bint end_plainly(self) except -1:
        """False if the task has kept or harmed an array, which the subclass's `end` deals with."""
        self.seat = None
        if self.inputs.is_touched() or self.arrays.is_lent() or self.arrays.overrun() is not None:
            return False
        self.arrays.take_back()
        return True

    def write(self, values):
        cdef list contents = list(values), copies = []
        cdef Outputs outputs = Outputs(len(contents))
        cdef Py_ssize_t at
        for at in range(outputs.count):
            contents[at] = self.describe(outputs, at, contents[at])
        cdef Extents own = extents_taken(self.seat.place), given = None
        cdef Output *output
        cdef int64_t offset
        for at in range(outputs.count):
            output = &outputs.items[at]
            if (offset := self.arrays.offset_of(output.source)) >= 0:
                shares(&output.block, own, offset)
            elif (offset := self.inputs.offset_of(output.source)) >= 0 and self.seat.task:
                given = given or extents_given(self.seat.task)
                shares(&output.block, given, offset)
            if output.block.nbytes and not output.block.extent:
                copies.append(at)
        self.place_copies(outputs, copies)
        for at in copies:
            self.copy_in(&outputs.items[at], contents[at])
        return outputs

    cdef object value(self, Block *block, char *text):
        if block.form_bytes == 1 and text[0] == (<char *>NONE)[0]:
            return None
        cdef Span span = self.inputs.span(block.offset, block.nbytes)
        cdef Form form
        if block.nbytes < self.copied_below:
            return self.decode(text[: block.form_bytes], block.rows, bytes(span))
        if block.rows >= 0:
            form = self.form_of(text, block.form_bytes)
            if form.row_bytes and block.rows <= block.nbytes // form.row_bytes:
                form.shape[0], text = block.rows, span.mapping.guard.start + block.offset
                return array_over(text, span, form.dtype, form.ndim, form.shape, False)
        return self.decode(text[: block.form_bytes], block.rows, span)

    cdef Form form_of(self, char *text, int nbytes):
        cdef Form form
        for form in self.forms:
            if len(form.text) == nbytes and not memcmp(<char *>form.text, text, nbytes):
                return self.used(form)
        form = Form(text[:nbytes], *self.parse(text[:nbytes]))
        self.forms = [form, *self.forms[: FORMS_KEPT - 1]]
        return form

    cdef inline Form used(self, Form form):
        if self.forms[0] is not form:
            self.forms.remove(form)
            self.forms.insert(0, form)
        return form

    cdef object describe(self, Outputs outputs, Py_ssize_t at, value):
        """Returns what has the bytes: a contiguous array, or a list of buffers."""
        cdef Array *array = contiguous_array(value)
        cdef Form form
        if value is None:
            outputs.describe(at, NONE, -1, 0)
            return None
        if array:
            for form in self.forms:
                if form.fits(array):
                    self.used(form)
                    outputs.describe(at, form.text, array.shape[0], array.shape[0] * form.row_bytes)
                    outputs.items[at].source = array.data
                    return value
        text, rows, nbytes, content = self.encode(value)
        outputs.describe(at, text, rows, nbytes)
        if (array := contiguous_array(content)) != NULL:
            outputs.items[at].source = array.data
            self.form_of(text, len(text))
        return content

    cdef int place_copies(self, Outputs outputs, list copies) except -1:
        """Small ones share extents."""
        cdef Py_ssize_t first = 0, end, at
        cdef int64_t nbytes, more
        cdef Extent *extent
        cdef Block *block
        while first < len(copies):
            nbytes, end = 0, first
            while end < len(copies):
                more = aligned(outputs.items[<Py_ssize_t>copies[end]].block.nbytes)
                if nbytes and nbytes + more > SHARED_BYTES:
                    break
                nbytes, end = nbytes + more, end + 1
            extent = self.seat.take(nbytes)
            for at in range(first, end):
                block = &outputs.items[<Py_ssize_t>copies[at]].block
                block.extent, block.offset = extent, extent.start + extent.filled
                extent.filled += aligned(block.nbytes)
            first = end
        return 0

    cdef int copy_in(self, Output *output, content) except -1:
        cdef size_t count, at = output.block.offset, end = at + output.block.nbytes
        cdef char *start = self.outputs.reach(end).guard.start
        cdef Py_buffer part
        prefault(start, at, end - at)
        if output.source:
            memcpy(start + at, output.source, end - at)
            return 0
        for each in content:
            PyObject_GetBuffer(each, &part, PyBUF_SIMPLE)
            count = min(<size_t>part.len, end - at)
            memcpy(start + at, part.buf, count)
            PyBuffer_Release(&part)
            at, count = at + count, min(aligned(count) - count, end - at - count)
            memset(start + at, 0, count)  # The gap is part of the checksum.
            at += count
        return 0


cdef void shares(Block *block, Extents extents, int64_t offset) noexcept:
    """Leaves an output where it is, if it may. Every output begins aligned, as on any other node."""
    cdef Extent *extent = extents.find(offset, block.nbytes)
    if not extent or offset % ALIGNMENT:
        return
    cdef bint is_cut_to_size = extents.own and <size_t>offset == whole_pages(extent.start)
    if is_cut_to_size or extent.nbytes <= max(SHARED_BYTES, SHARED_FACTOR * block.nbytes):
        block.extent, block.offset = extents.returned(offset, block.nbytes), offset
