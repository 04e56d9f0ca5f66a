"""Keeps the outputs of costly tasks until their step is safe, so a recovery need not redo them.

They are used only for the same call on the same bytes. So nothing depends on what the recovery
decides, nor on whether the tasks that it does repeat come out the same.
See journal/lab-scale.md and journal/cheaper-recovery.md.
"""

import weakref
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import xxhash

from lockstep.board import Board, TaskNotes, board_of, bytes_of
from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, ReadyQueue
from lockstep.node.core.scheduling.steps import Pipeline
from lockstep.protocol.graph import START, Blob, Side
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Call, Called, Usage

_COST_MIN_S = 0.005
_COST_MIN_A_CORE_S = 0.0005  # The agent alone looks tasks up, and must be faster than all cores.
_EVERY_STEP = 1 << 62
_BYTES_A_SECOND = 20e6  # Of the task's cost. The agent alone reads them, for all the node's cores.
_MEMORY_SHARE = 1 / 16
_TURN_BYTES, _TURN_TASKS = 16 << 20, 32  # Some 30 ms of hashing and copying.


@dataclass(slots=True)
class Finished:
    side: Side
    step: int
    partition: int
    kind: str
    call: Call | bytes  # After a recovery only its digest, so that its inputs are freed.
    outputs: list[Blob]
    usage: Usage
    nbytes: int


class Memo:
    """For one run on one node, across its attempts. Until one ends, it only holds blocks."""

    def __init__(self, memory_bytes: int) -> None:
        self.spared_s = 0.0  # The cost of the tasks that this attempt did not have to run.
        self._bytes_max = int(memory_bytes * _MEMORY_SHARE)
        self._held_bytes = 0  # Outside the notes.
        self._cost_min_s = _COST_MIN_S
        self._notes: TaskNotes | None = None  # Of the tasks that did not pass the agent.
        self._notes_left: list[TaskNotes] = []  # By earlier attempts.
        self._boards: weakref.WeakSet[Board] = weakref.WeakSet()  # Of those attempts.
        self._latest = 0  # The address of the last one.
        self._own: list[Finished] = []
        self._left: deque[Finished] = deque()  # By earlier attempts, in their arenas.
        self._inherited: dict[tuple[Side, int], dict[bytes, list[Finished]]] = {}
        self._unchecked: deque[OwnTask] = deque()  # Ready, and out of their queues meanwhile.
        self._seen: set[Item] = set()

    @property
    def nbytes(self) -> int:
        return self._held_bytes + sum(each.nbytes for each in self._all_notes())

    def begin_attempt(self, board: Board, cores: int) -> None:
        self._cost_min_s = max(_COST_MIN_S, _COST_MIN_A_CORE_S * cores)
        if board not in self._boards:
            self._notes = TaskNotes(board, self._cost_min_s, _BYTES_A_SECOND)
        self._boards.add(board)
        self._left += self._own
        for by_call in self._inherited.values():
            self._left += (finished for each in by_call.values() for finished in each)
        self._latest, self._own, self._inherited = board.address, [], {}
        self.spared_s, self._unchecked, self._seen = 0.0, deque(), set()
        self._steer_notes()

    def end_attempt(self) -> None:
        """Notes keep their board, with all its memory."""
        self._notes_left, self._notes = [each for each in self._all_notes() if each.nbytes], None

    def keep(self, task: OwnTask, outputs: list[Blob], usage: Usage) -> None:
        """Before the task's job is finished, or after its attempt has ended."""
        job, board = task.job, task.lane.board
        if usage.cost_s < self._cost_min_s or job.builtin or board not in self._boards:
            return
        if len(outputs) != job.outputs:
            return
        nbytes = job.input_bytes + sum(blob.nbytes for blob in outputs)
        if nbytes >= min(usage.cost_s * _BYTES_A_SECOND, self._bytes_max - self.nbytes):
            return
        where = (task.lane.side, task.step, task.part.partition)
        finished = Finished(*where, job.kind, job.call(), outputs, usage, nbytes)
        if not board.broken:
            self._held_bytes += nbytes
            (self._own if board.address == self._latest else self._left).append(finished)
            self._steer_notes()

    def inherit_some(self, lanes: Sequence[ReadyQueue]) -> None:
        """Takes over some of what earlier attempts have left."""
        if not (self._left or self._notes_left):
            return
        self._read_notes()
        room = _TURN_BYTES
        while self._left and room > 0:
            finished = self._left.popleft()
            lane = lanes[finished.side]
            room -= max(finished.nbytes, _TURN_BYTES // _TURN_TASKS)
            if isinstance(finished.call, Call):
                finished.call = _digest(finished.partition, finished.call)
            lane.board.adopt(finished.outputs)
            if lane.board.broken:
                self.give_up()
                break
            by_call = self._inherited.setdefault((finished.side, finished.step), {})
            by_call.setdefault(finished.call, []).append(finished)
            # Or it would pass for a short task, which a worker takes without asking.
            nbytes = sum(blob.nbytes for blob in finished.outputs)
            lane.predictor.learn(finished.kind, finished.partition, finished.usage.cost_s, nbytes)
        self._steer_notes()

    def finish_some(
        self, pipelines: Sequence[Pipeline], admits: Callable[[OwnTask, Called], bool]
    ) -> bool:
        """Ends ready tasks whose outputs it has. Returns whether it needs another turn."""
        for lane in (each.lane for each in pipelines) if self._inherited else ():
            if any(self._may_have(item) for *_, item in lane.heap):
                for item in [lane.pop() for _ in range(len(lane.heap))]:
                    if isinstance(item, OwnTask) and self._may_have(item):
                        self._unchecked.append(item)
                    else:
                        lane.push(item)
        if self._left or self._notes_left:
            return True
        count = min(len(self._unchecked), _TURN_TASKS)
        for task in [self._unchecked.popleft() for _ in range(count)]:
            finished = self._recall(task)
            if finished and admits(task, Called(finished.outputs, finished.usage)):
                self.spared_s += finished.usage.cost_s
                self.keep(task, finished.outputs, finished.usage)  # Another fault may follow.
                pipelines[finished.side].finish(task, finished.outputs, finished.usage)
            else:
                self._seen.add(task)
                task.lane.push(task)
        return count > 0

    def follow(self, record: RunRecord) -> None:
        safe = (record.saved, record.published)  # By side.
        self._own = [each for each in self._own if each.step > safe[each.side]]
        self._left = deque(each for each in self._left if each.step > safe[each.side])
        self._inherited = {at: each for at, each in self._inherited.items() if at[1] > safe[at[0]]}
        if not self._inherited:
            self._seen.clear()
        lists = (each for by_call in self._inherited.values() for each in by_call.values())
        held = (self._own, self._left, *lists)
        self._held_bytes = sum(one.nbytes for each in held for one in each)
        for notes in self._all_notes():
            notes.drop_through(*safe)
        self._notes_left = [each for each in self._notes_left if each.nbytes]
        self._steer_notes()

    def give_up(self) -> None:
        """The memory is needed, or in doubt."""
        self._held_bytes = self._bytes_max = 0
        self._own, self._left, self._inherited, self._notes_left = [], deque(), {}, []
        self._steer_notes()
        if self._notes:
            self._notes.drop_through(_EVERY_STEP, _EVERY_STEP)

    def _all_notes(self) -> list[TaskNotes]:
        return [*self._notes_left, *filter(None, [self._notes])]

    def _read_notes(self) -> None:
        while self._notes_left and len(self._left) < _TURN_TASKS:
            if note := self._notes_left[0].take():
                side, step, partition, kind, call, outputs, times, nbytes = note
                where = (Side(side), step, partition)
                self._left.append(Finished(*where, kind, call, outputs, Usage(*times), nbytes))
                self._held_bytes += nbytes
            else:
                del self._notes_left[0]

    def _steer_notes(self) -> None:
        if notes := self._notes:
            notes.limit(max(0, self._bytes_max - self._held_bytes))
            ends = [_EVERY_STEP if self._left or self._notes_left else START] * len(Side)
            for side, step in self._inherited:
                ends[side] = max(ends[side], step + 1)
            notes.consult_before(*ends)

    def _may_have(self, item: Item) -> bool:
        is_new = isinstance(item, OwnTask) and item not in self._seen
        return is_new and (item.lane.side, item.step) in self._inherited

    def _recall(self, task: OwnTask) -> Finished | None:
        by_call = self._inherited.get((task.lane.side, task.step))
        found = by_call.get(_digest(task.part.partition, task.job.call())) if by_call else None
        if not found:
            return None
        self._held_bytes -= found[-1].nbytes
        return found.pop()


def _digest(partition: int, call: Call) -> bytes:
    state = xxhash.xxh3_128(b"%d %d %a %a" % (partition, call.turn, call.hashed, call.call))
    return hash_blobs(state, call.inputs)


def hash_blobs(state: xxhash.xxh3_128, blobs: Iterable[Blob]) -> bytes:
    for blob in blobs:
        state.update(b"|%a %d %d|" % (blob.form, blob.rows, blob.nbytes))
        if board_of(blob):  # Or else the form is all that there is.
            state.update(bytes_of(blob))
    return state.digest()
