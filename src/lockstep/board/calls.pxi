# Calls tasks and times them. A task leaves the caches cold, and then each line of Python costs a
# microsecond. So only what is unusual is left to the subclass, `lockstep.worker.execute.Runner`.

cdef enum:
    TEMPLATES_MAX = 512
    TEMPLATE_BYTES_MAX = 1 << 16
    DELAY_FACTOR_MAX = 20  # A task that hardly computes waits for a core only to wake up.


cdef class Caller:
    cdef readonly Values heap
    cdef readonly bint in_task
    cdef readonly object receipt, unfiled
    cdef public bint is_marking
    cdef public int cores
    cdef public double slept_s, marked_at, marked_away_s
    cdef bint timers
    cdef dict templates  # By call.
    cdef Spent spent

    def __init__(self, Values heap not None, bint timers=False):
        self.heap, self.timers, self.cores, self.templates = heap, timers, 1, {}

    def serve(self, WorkerHandle seat not None, list spans):
        cdef Task *task
        while (task := seat.await_task(True)) != NULL:
            hashed = [task.hashed[at] for at in range(task.hashed_count)] if task.hashed_count else ()
            made = self.run(seat, None, task.call[: task.call_bytes], task.turn)
            for index in hashed:
                self.hash(made, index)
            if spans is not None and (where := seat.where()):
                spans.append(Traced(*where, seconds_now(), self.spent.wall_s))
            if seat.end_task(made, &self.spent):
                return True
            if seat.is_relieved:
                self.unfiled = made.blobs(), Usage(**<object>self.spent)
        return False

    def call(self, WorkerHandle seat not None, call):
        made = self.run(seat, call.inputs, call.call, call.turn)
        for index in call.hashed:
            self.hash(made, index)
        return made, Usage(**<object>self.spent)

    cdef object hash(self, made, index):
        cdef double began = seconds_now() - guest_suspended_s()
        made.set_digest(index, self.heap.checksum(made.blob(index)))
        cdef double took_s = max(0.0, seconds_now() - guest_suspended_s() - began)
        self.spent.wall_s += took_s
        self.spent.cost_s += took_s

    cdef object run(self, WorkerHandle seat, list blobs, bytes call, int64_t turn):
        cdef TaskClock clock = seat.clock
        cdef Spent *spent = &self.spent
        cdef double cpu_began = clock.cpu_s(), began = seconds_now()
        cdef int64_t waits = clock.waits
        cdef double delay_s = clock.delay_s, suspended_s = guest_suspended_s()
        self.slept_s, self.marked_at, self.in_task, self.heap.seat = 0, began, True, seat
        self.marked_away_s = suspended_s
        try:
            made = self.compute(clock, blobs, call, turn)
        except BaseException as error:
            if self.heap.seat is None:
                self.end_child(error)
            raise
        finally:
            self.in_task = False
            if self.is_marking:
                self.await_marks()
            if not self.heap.end_plainly():
                self.heap.end()
        spent.cost_s = max(spent.useful_s, clock.cpu_s() - cpu_began) + self.slept_s
        spent.useful_s += self.slept_s
        spent.owed_s, spent.blocked_s = self.slept_s * self.timers, 0
        began += guest_suspended_s() - suspended_s
        spent.wall_s = spent.cost_s if self.timers else max(0.0, seconds_now() - began) * self.cores
        if clock.waits > waits and not self.slept_s:
            # It waited for something of its own, so the core is to blame only for the delay.
            delay_s = min((clock.delay_s - delay_s) * self.cores, DELAY_FACTOR_MAX * spent.cost_s)
            spent.blocked_s = max(0.0, spent.wall_s - spent.cost_s - delay_s)
            spent.cost_s = min(spent.wall_s, spent.cost_s + spent.blocked_s)
        return made

    cdef object compute(self, TaskClock clock, list blobs, bytes call, int64_t turn):
        """The task's arrays are gone with this frame, unless it has kept them."""
        inputs = self.heap.read_given() if blobs is None else [*map(self.heap.read, blobs)]
        function, args, kwargs, count = self.opened(call, inputs, turn)
        inputs = None
        cdef double began = clock.cpu_s()
        try:
            value = function(*args, **kwargs)
        except ValueError as error:
            self.explain(error)
            raise
        self.spent.useful_s = max(0.0, clock.cpu_s() - began)
        if self.heap.seat is None:  # As in every process that a task forks.
            self.end_child(None)
        if count is None:
            value = (value,)
        elif not isinstance(value, (tuple, list)) or len(value) != count:
            raise self.miscounted(value, count)
        self.receipt = value[-1] if type(value[-1]) is Receipt else None
        return self.heap.write(value)

    cdef tuple opened(self, bytes call, list inputs, int64_t turn):
        """The call of a loop's task is unpickled once, with holes for the inputs and the turn."""
        if not turn or len(call) > TEMPLATE_BYTES_MAX:
            return self.open(call, inputs, turn)
        if (template := self.templates.get(call)) is None:
            if len(self.templates) == TEMPLATES_MAX:
                self.templates.clear()
            holes = [Hole(at) for at in range(len(inputs))]
            template = self.templates[call] = self.template(call, holes, Hole(-1)) or ()
        if not template:
            return self.open(call, inputs, turn)
        inputs.append(turn)
        return fill_holes(template, inputs)


@cython.final
cdef class Hole:
    cdef Py_ssize_t index

    def __init__(self, Py_ssize_t index):
        self.index = index


cdef object fill_holes(template, list values):
    """A copy of nested lists, tuples and dicts, with each `Hole`'s value in its place."""
    cdef list items
    if type(template) is Hole:
        return values[(<Hole>template).index]
    if type(template) is list or type(template) is tuple:
        items = [fill_holes(each, values) for each in template]
        return items if type(template) is list else tuple(items)
    if type(template) is dict:
        return {key: fill_holes(each, values) for key, each in (<dict>template).items()}
    return template
