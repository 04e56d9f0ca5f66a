# Turns a graph into the words that a board posts from. A worker does this, so that what an agent
# does in Python for a graph does not grow with the number of its tasks.
#
#   IMPORT  slot, address, label, count, sources...
#   EXPORT  slot, address, an index into `Packed.targets`
#   VIEW    slot, parent, index, count
#   TASK    kind, name, call, order, flags, output, outputs,
#           and how many inputs, control dependences and hashed outputs follow
#   LOOP    times, order step, slots, carried, first final slot, words in the body,
#           initial slots..., ends..., the body
#
# A label, name or call is two words: where it lies in the text, and its length.

cdef enum Operation:
    IMPORT, EXPORT, VIEW, TASK, LOOP

cdef enum:
    BUILTIN = 1
    WIDE = 2
    AGENTS_ONLY = 4
    SUMS = 8
    BUNDLED = 16
    KINDS_MAX = 1024  # Tasks with further names share one prediction.


def pack(graph):
    packer = Packer(graph)
    packer.add(graph, 1, 0)
    return Packed(
        packer.words.tobytes(),
        bytes(packer.text),
        graph.slots,
        packer.counts,
        packer.rounds,
        [graph.groups[group] for group in packer.targets],
        graph.given,
        graph.carried,
        graph.kept,
        graph.result,
        graph.validity,
        graph.width,
    )


@cython.final
cdef class Packer:
    cdef object graph, words
    cdef bytearray text
    cdef dict places, kinds, counts, targets
    cdef int64_t rounds

    def __init__(self, graph):
        self.graph, self.words, self.text = graph, array("q"), bytearray()
        self.places, self.kinds, self.counts, self.targets = {}, {}, {}, {}

    cdef int add(self, graph, int64_t times, int64_t ranks) except -1:
        cdef list words = []
        cdef list groups = self.graph.groups
        for each in graph.imports:
            sources = groups[each.sources]
            words += (IMPORT, each.slot, each.address, *self.place(each.label), len(sources))
            words += sources
        for each in graph.exports:
            targets = self.targets.setdefault(each.targets, len(self.targets))
            words += (EXPORT, each.slot, each.address, targets)
        for each in graph.views:
            words += (VIEW, each.slot, each.parent, each.index, each.count)
        if graph.tasks:
            self.rounds += len({each.rank for each in graph.tasks}) + (times - 1) * ranks
        self.words.fromlist(words)
        position = 0
        for loop in graph.loops:  # Flow control needs the order in which all was declared.
            self.add_tasks(graph.tasks[position : loop.position], graph.result, times)
            position = loop.position
            sizes = [loop.body.slots, len(loop.initial), loop.finals, 0]
            self.words.fromlist([LOOP, loop.times, loop.ranks << RANK_SHIFT, *sizes])
            at = len(self.words)
            self.words.fromlist(loop.initial + loop.ends)
            self.add(loop.body, loop.times, loop.ranks)
            self.words[at - 1] = len(self.words) - at - 2 * len(loop.initial)
        return self.add_tasks(graph.tasks[position:], graph.result, times)

    cdef int add_tasks(self, list tasks, result, int64_t times) except -1:
        cdef list words = []
        for each in tasks:
            self.add_task(words, each, result, times)
        self.words.fromlist(words)
        return 0

    cdef int add_task(self, list words, task, result, int64_t times) except -1:
        name = task.name
        kind = name if name in self.kinds or len(self.kinds) < KINDS_MAX else "other tasks"
        self.counts[kind] = self.counts.get(kind, 0) + times
        cdef int flags = BUILTIN * task.builtin + WIDE * task.wide + SUMS * task.sums
        flags += BUNDLED * task.is_bundled
        if self.graph.is_bundled and not task.is_bundled:  # Shifts at such graphs get suspended.
            flags |= AGENTS_ONLY
        # The one needs more rows, and the other's receipt must reach the agent.
        if task.wide or (result is not None and 0 <= result - task.output < task.outputs):
            flags |= AGENTS_ONLY
        words += (TASK, self.kinds.setdefault(kind, len(self.kinds)))
        words += self.place(name)
        words += self.place(task.call)
        words += (order_of(task), flags, task.output, task.outputs)
        words += (len(task.inputs), len(task.after), len(task.hashed))
        words += task.inputs
        words += task.after
        words += task.hashed
        return 0

    cdef tuple place(self, text):
        found = self.places.get(text)
        if found is None:
            data = text if isinstance(text, bytes) else text.encode(errors="replace")
            found = self.places[text] = (len(self.text), len(data))
            self.text += data
        return found
