"""A small coupled program on a ring: halos, carried state, and a reduction to one result.

A block's value is pickled in its blob's `form`, as is a task's `Code` in its call. The cores
look at neither. Every value is a hash of its inputs, so a stale or mixed block changes the output.
"""

import pickle
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from lockstep.protocol import result as results
from lockstep.protocol.graph import (
    DIGEST,
    FORM_LITERAL,
    FORM_NONE,
    START,
    WRITTEN,
    Blob,
    Export,
    Graph,
    Imports,
    Side,
    Task,
    add_digests,
)
from tests.promises.history import Line

_FAN_IN = 8
_MASK = (1 << 64) - 1


class Code(NamedTuple):
    function: Callable
    cost_s: float
    constant: object = None
    flaw: str = ""


def _task(name, code, *args, **options):
    return Task(name, pickle.dumps(code), *args, **options)


def code_of(call):
    return pickle.loads(call.call)


def miscomputed(call):
    """What a faulty processor makes of a call."""
    extra = [Blob(pickle.dumps(1), -1, 0, 0)] * (code_of(call).function is _mix)
    return msgspec.structs.replace(call, inputs=[*call.inputs, *extra])


def _load(blob):
    if blob.form.startswith(FORM_LITERAL):
        return blob.form.removeprefix(FORM_LITERAL)
    return 0 if blob.form == FORM_NONE else pickle.loads(blob.form)


def value_of(blob):
    value = _load(blob)
    return value.line if isinstance(value, Packed) else value


def receipt_of(blob):
    return results.receipt_of(_load(blob).data)


def extents_of(blob):
    """Those that a result names."""
    return (results.unpack(_load(blob).data).joined or {}).get("g", [])


class Packed(NamedTuple):
    """A result, and its bytes."""

    line: object
    data: bytes


class Sums(NamedTuple):
    """What the analysis reduces. `state` of one step is `parent` of the next."""

    state: int
    parent: int
    snapshot: bytes
    extents: tuple = ()


@dataclass(frozen=True)
class Program:
    partitions: int
    steps: int
    cost_s: Callable[[Side, int, int], float]  # Of a side, step and partition.
    tasks: int = 2
    piece_bytes: int = 1000
    stored_bytes: int = 500  # What a vault really gets of each block. The cores see `piece_bytes`.
    deterministic: bool = True
    wide: bool = False
    all_wide: bool = False  # Not just the brief last task of each partition's simulation.
    flaw: str = ""  # "crashes", "raises" or "stalls", in partition 0 of `flawed_step`.
    flawed_step: int = 2
    has_threads: bool = False  # So its tasks cannot be suspended.
    is_bundled: bool = True  # Or else its tasks are a user's, which a suspension spoils.
    after_freeze: str = "errs"  # The fate of a user's task that was frozen.
    malleable: bool = False  # Only a gang can be this, or the next.
    lasting: bool = False
    writes: Callable[[int], bool] = lambda step: False  # Whether a step has written copies.

    @property
    def identity(self):
        return {}

    def unfold(self, request):
        graph = self._declare(request)
        for each in (graph, *graph.tasks):
            each.is_bundled = self.is_bundled
        return graph

    def _declare(self, request):
        if request.side is Side.ANALYSIS:
            return self._analyse(request.step, request.partition)
        if request.step == START:
            task = _task("start", Code(_mix, 0.001, request.partition), [], 0, 1, 0)
            return Graph(1, [task], kept={"state": 0})
        return self._simulate(request.step, request.partition)

    def call(self, call, random):
        """The outputs of a task, and its receipt if it packed a result."""
        code, inputs = code_of(call), [*map(value_of, call.inputs)]
        if code.function is _mix and not self.deterministic:
            inputs.append(random.getrandbits(60))
        values = code.function(code.constant, inputs)
        blobs = [self._blob(value, index in call.hashed) for index, value in enumerate(values)]
        return blobs, values[1] if code.function is _pack else None

    def content(self, form):
        """The bytes of a block that goes to disk."""
        if isinstance(value := pickle.loads(form), Packed):
            return value.data
        return _filled(form, self.stored_bytes)

    def expected(self):
        """Each step's content, worked out in one loop with none of the runtime."""
        ring = range(self.partitions)
        states, carries, contents = [_mix(p, [])[0] for p in ring], [0 for _ in ring], []
        for _ in range(self.steps):
            halos = [[states[p], *(states[q] for q in self._around(p))] for p in ring]
            states = [_mix(0, self._chunks(each))[0] for each in halos]
            carries = [_mix(0, [carries[p], *self._chunks([states[p]])])[0] for p in ring]
            contents.append(str(sum(states) + sum(carries)))
        return contents

    def _chunks(self, inputs):
        return [_mix(index, inputs)[0] for index in range(self.tasks)]

    def _around(self, partition):
        return sorted({(partition + by) % self.partitions for by in (-1, 1)} - {partition})

    def _blob(self, value, hashed):
        if not hashed:
            return Blob(pickle.dumps(value), -1, 0, 100)
        form = pickle.dumps(value)
        return Blob(form, -1, 0, self.piece_bytes // 2, results.hash_of(self.content(form)))

    def _chunk_tasks(self, side, step, partition, inputs, slot):
        cost_s = self.cost_s(side, step, partition) / self.tasks
        flaw = self.flaw * ((side, step, partition) == (Side.SIMULATION, self.flawed_step, 0))
        wide = self.all_wide and side is Side.SIMULATION
        return [
            _task("chunk", Code(_mix, cost_s, index, flaw), inputs, slot + index, 1, 1, wide=wide)
            for index in range(self.tasks)
        ]

    def _simulate(self, step, partition):
        around = self._around(partition)
        halos = list(range(3, 3 + len(around)))
        first = 3 + len(around)
        tasks = self._chunk_tasks(Side.SIMULATION, step, partition, [0, *halos], first)
        chunks = [task.output for task in tasks]
        merge = Code(_merge, 0.001)
        tasks.append(_task("merge", merge, [0, *chunks], 1, 2, 1, hashed=[0, 1], wide=self.wide))
        silent = self.flaw == "stalls" and (step, partition) == (self.flawed_step, 0)
        return Graph(
            first + self.tasks,
            tasks,
            imports=[Imports(3, 0, 0, "the halo")],
            exports=[] if silent else [Export(0, partition, 0)],
            groups=[around],
            given={"state": 0},
            kept={"state": 1, "parent": 2},
        )

    def _analyse(self, step, partition):
        first = partition * _FAN_IN + 1
        children = list(range(first, min(first + _FAN_IN, self.partitions)))
        state, parent, digest, carried, carry, sums, receipt, result, _, imported = range(10)
        first = imported + len(children)
        tasks = self._chunk_tasks(Side.ANALYSIS, step, partition, [state], first)
        inputs = [carried, *(task.output for task in tasks)]
        tasks.append(_task("tally", Code(_tally, 0.001), inputs, carry, 1, 1, hashed=[0]))
        inputs = [state, parent, digest, carry, carried, *range(imported, first)]
        tasks.append(_task("reduce", Code(_reduce, 0.0005), inputs, sums, 1, 2, urgent=True))
        graph = Graph(
            first + self.tasks,
            tasks,
            imports=[Imports(imported, 0, 0, "the sums")],
            groups=[children, [(partition - 1) // _FAN_IN]],
            given={"state": state, "parent": parent, DIGEST: digest},
            carried={"carry": carried},
            kept={"carry": carry},
        )
        if self.writes(step):
            self._write(graph, partition, carry)
        if partition:
            graph.exports.append(Export(sums, partition, 1))
        else:
            code = Code(_pack, 0.001, (step, 2 * self.stored_bytes))
            tasks.append(
                _task("pack", code, [sums, receipt], result, 2, 3, hashed=[0, 1], builtin=True)
            )
            graph.carried["receipt"], graph.kept["receipt"] = receipt, result + 1
            graph.result = result
        return graph

    def _write(self, graph, partition, carry):
        """A file of what each partition carries. The reduction names its parts."""
        reduce, (block, extent) = graph.tasks.pop(), (graph.slots, graph.slots + 1)
        code = Code(_store, 0.001, (partition, self.stored_bytes))
        graph.tasks += [
            _task("store", code, [carry], block, 2, 1, hashed=[0], builtin=True),
            reduce,
        ]
        reduce.inputs.append(extent)
        graph.slots += 2
        graph.kept |= {WRITTEN: block, WRITTEN + "0": block}


def _filled(form, nbytes):
    return (form * (nbytes // len(form) + 1))[:nbytes]


def _store(constant, inputs):
    (partition, nbytes), [carry] = constant, inputs
    digest = results.hash_of(_filled(pickle.dumps(carry), nbytes))
    return [carry, Sums(0, 0, b"", (results.Extent(partition, "0", 0, nbytes, digest),))]


def _mix(salt, inputs):
    return [hash((salt, *inputs)) & _MASK]


def _merge(_, inputs):
    return [*_mix(0, inputs[1:]), inputs[0]]


def _tally(_, inputs):
    return _mix(0, inputs)


def _reduce(_, inputs):
    state, parent, digest, carry, carried, *children = inputs
    parts = [Sums(state + carry, parent + carried, digest), *children]
    snapshot = add_digests(*(each.snapshot for each in parts))
    extents = tuple(each for part in parts for each in part.extents)
    return [Sums(sum(p.state for p in parts), sum(p.parent for p in parts), snapshot, extents)]


def _pack(constant, inputs):
    (step, nbytes), (sums, before) = constant, inputs
    state = str(sums.state)
    line = Line(step, state, sums.snapshot.hex(), state, str(sums.parent))
    heading = step, sums.snapshot, before.hash if before else b""
    joined = (results.RESULT_FORMAT, {"g": [*sums.extents]}) if sums.extents else ()
    files = {"f": bytes(nbytes)}
    data = results.pack(results.Result(*heading, msgspec.json.encode(line), files, *joined))
    return [Packed(line, data), results.receipt_of(data)]
