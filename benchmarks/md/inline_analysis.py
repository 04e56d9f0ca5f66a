"""Runs a program's analysis graph on MPI ranks, which own its partitions in turn.

This gives LAMMPS the very same analysis, without Lockstep's runtime: ranks call the tasks directly
and send each other plain messages.
"""

from collections import defaultdict
from typing import Any

import numpy as np
from mpi4py import MPI

import lockstep
from lockstep.model.builder import open_call
from lockstep.model.unfold import unfold
from lockstep.protocol.graph import COUNTER, DIGEST, DIGEST_MODULUS, Graph, Side

WORLD = MPI.COMM_WORLD


class InlineAnalysis:
    def __init__(self, program: lockstep.Program) -> None:
        self._program = program
        self.partitions = range(WORLD.rank, program.partitions, WORLD.size)
        self._carried: dict[int, dict[str, Any]] = defaultdict(dict)

    def run(self, step: int, pieces: dict[int, dict[str, Any]]) -> bytes | None:
        """Rank 0 gets the packed result."""
        mail, digest = _Mail(step), bytes(DIGEST_MODULUS.bit_length() // 8)
        parts = {}
        for number, piece in pieces.items():
            readers = {name: lambda value=value: value for name, value in piece.items()}
            graph = unfold(self._program, Side.ANALYSIS, step, number, readers)
            given = piece | {COUNTER: step, DIGEST: digest}
            parts[number] = _Part(graph, given, self._carried[number])
        while unfinished := [part for part in parts.values() if not part.is_done()]:
            ready = [(task, part) for part in unfinished for task in part.exchange(mail)]
            if ready:
                task, part = min(ready, key=lambda each: (not each[0].urgent, each[0].rank))
                part.execute(task)
            mail.collect()
        mail.flush()
        for number, part in parts.items():
            self._carried[number] = {k: part.values[slot] for k, slot in part.graph.kept.items()}
        return parts[0].values[parts[0].graph.result] if 0 in parts else None


class _Mail:
    def __init__(self, step: int) -> None:
        self.arrived: dict[int, Any] = {}
        self._tag, self._sending = step, []

    def send(self, address: int, value: Any, partitions: list[int]) -> None:
        self.arrived[address] = value
        for rank in {partition % WORLD.size for partition in partitions} - {WORLD.rank}:
            self._sending.append(WORLD.isend((address, value), rank, self._tag))

    def collect(self) -> None:
        while (message := WORLD.improbe(tag=self._tag)) is not None:
            address, value = message.recv()
            self.arrived[address] = value

    def flush(self) -> None:
        while not MPI.Request.Testall(self._sending):
            self.collect()


class _Part:
    def __init__(self, graph: Graph, piece: dict[str, Any], carried: dict[str, Any]) -> None:
        assert not graph.views, "the MD analysis splits no block"
        self.graph = graph
        self.values = {slot: piece[name] for name, slot in graph.given.items()}
        self.values |= {slot: carried.get(name) for name, slot in graph.carried.items()}
        self._tasks, self._exports = list(graph.tasks), list(graph.exports)
        self._imports = {
            each.slot + at: each.address + source
            for each in graph.imports
            for at, source in enumerate(graph.groups[each.sources])
        }

    def is_done(self) -> bool:
        return not (self._tasks or self._exports or self._imports)

    def exchange(self, mail: _Mail) -> list[Any]:
        """Takes in and gives out what it can, and returns the tasks that are ready."""
        for slot in [slot for slot, address in self._imports.items() if address in mail.arrived]:
            self.values[slot] = mail.arrived[self._imports.pop(slot)]
        for export in [each for each in self._exports if each.slot in self.values]:
            self._exports.remove(export)
            mail.send(export.address, self.values[export.slot], self.graph.groups[export.targets])
        return [t for t in self._tasks if all(s in self.values for s in t.inputs + t.after)]

    def execute(self, task: Any) -> None:
        self._tasks.remove(task)
        inputs = [_frozen(self.values[slot]) for slot in task.inputs]
        function, args, kwargs, outputs = open_call(task.call, inputs, turn=0)
        result = function(*args, **kwargs)
        self.values.update(enumerate([result] if outputs is None else result, task.output))


def _frozen(value: Any) -> Any:
    """As a task gets a block, so that numba finds the kernels that it has compiled."""
    if isinstance(value, np.ndarray):
        value = np.require(value, requirements="C").view()
        value.flags.writeable = False
    return value
