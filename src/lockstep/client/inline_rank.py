"""Runs a gang's only rank as a thread, so that breakpoints work and its errors reach the caller."""

import contextlib
import os
import queue
import secrets
import threading
from collections.abc import Callable, Collection, Generator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

from lockstep.board import Board, WorkerHandle
from lockstep.errors import Ended, ProgramError
from lockstep.model.gang import Gang, Rank, RankLink, RankStep
from lockstep.model.program import Program
from lockstep.protocol import work
from lockstep.protocol.gang import Piece
from lockstep.worker.gang.scratch import Scratch
from lockstep.worker.values import Heap


class _Over(BaseException):
    """Unwinds the rank's thread."""


def snapshots(
    program: Program, board: Board, seat: WorkerHandle, is_last: Callable[[int], bool]
) -> Generator[dict[int, Piece], None, None]:
    """Each step's pieces. The rank and the caller never run at once."""
    with contextlib.ExitStack() as stack:
        stack.callback((scratch := Scratch(secrets.token_hex(8))).remove)
        rank = _RankThread(program, board, seat, scratch.path)
        threading.Thread(target=rank.run, name="rank 0", daemon=True).start()
        try:
            for step in range(-1, program.steps):
                rank.is_last = step >= 0 and is_last(step)
                rank.orders.put(True)
                if isinstance(made := rank.made.get(), BaseException):
                    made.add_note(f"in the gang's step {max(step, 0)}")
                    raise made
                if step >= 0:
                    board.claim(0, [blob for piece in made.values() for blob in piece.values()])
                    yield made
        finally:
            rank.orders.put(False)


class _RankThread(Rank):
    def __init__(self, program: Program, board: Board, seat: WorkerHandle, scratch: Path) -> None:
        self.number, self.count, self.first_step, self.scratch = 0, 1, 0, scratch
        self.beside, self.nodes = (0,), ((0,),)
        self.partitions = self.partitions_beside = tuple(range(program.partitions))
        self.pieces = {each: {} for each in self.partitions}
        self.orders = queue.SimpleQueue[bool]()  # Whether to go on.
        self.made = queue.SimpleQueue[dict[int, Piece] | BaseException]()
        self._program, self._seat, self._heap = program, seat, Heap(board.source)
        self._board = board  # It must stay mapped while an interrupted run's step goes on.
        self._step: RankStep | None = None
        self._saved: dict[int, Piece] = {}
        self._ended, self.is_last = 0, False

    def run(self) -> None:
        gang = self._program.simulate
        assert isinstance(gang, Gang)
        ending: BaseException = Ended(work.LEFT_AT_ONCE)
        try:
            if self.orders.get():
                gang.main(self)
        except _Over:
            return
        except BaseException as error:
            if not isinstance(error, SystemExit) or error.code:
                ending = error
        if self._saved and self._step is None:
            self.made.put(self._saved)
        self.made.put(ending)

    def finish(self, rest: Callable[[], object]) -> NoReturn:
        rest()
        raise Ended(work.LEFT_AT_ONCE)

    def partitions_of(self, rank: int) -> tuple[int, ...]:
        return self.partitions

    def begin_step(self) -> RankStep | None:
        if self._step is not None:
            raise ProgramError(f"step {self._step.number} has not ended: call end_step() first")
        if self.is_last or self._ended == self._program.steps:
            return None
        self.made.put(self._saved)
        self._saved = {each: {} for each in self.partitions}
        if not self.orders.get():
            raise _Over
        self.all_are_idle = self.is_idle
        self._heap.begin(self._seat)
        self._step = RankStep(self._ended, True, False, (0,), self, self._keep)
        return self._step

    def end_step(self) -> None:
        if self._step is None:
            raise ProgramError("no step has begun: call begin_step() first")
        self._step._keep, self._step, self._ended = None, None, self._ended + 1
        self._heap.end()

    def connect(self, peers: Collection[int]) -> Mapping[int, RankLink]:
        for peer in peers:
            raise ProgramError(f"rank 0 cannot connect to {peer!r}")
        return {}

    def execute(self, command: Sequence[str | os.PathLike[str]]) -> None:
        raise ProgramError("a gang with ranks_max cannot execute() a program")

    def keep_open(self, path: str | os.PathLike[str] | int) -> None:
        """The caller's own process is never killed."""

    def _keep(self, partition: int, name: str, value: Any, checked: bool) -> None:
        blob = self._saved[partition][name] = self._heap.write([value]).blob(0)
        blob.digest = self._heap.checksum(blob)
