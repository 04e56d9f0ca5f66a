"""Runs a gang's ranks as children of the calling process, for an inline run."""

import contextlib
import secrets
from collections.abc import Callable, Generator

from lockstep.board import Board
from lockstep.client import rank_count
from lockstep.errors import Ended, ProgramError
from lockstep.model.program import Program
from lockstep.protocol import work
from lockstep.protocol.gang import Launch, Piece, joined
from lockstep.protocol.layout import pack_indices
from lockstep.worker.gang.launcher import Launcher
from lockstep.worker.gang.mpi.pmix import Pmix


def snapshots(
    program: Program, board: Board, is_last: Callable[[int], bool]
) -> Generator[dict[int, Piece], None, None]:
    """Each step's pieces. The board has a row for each rank."""
    name, ranks = secrets.token_hex(8), [*range(rank_count.inline(program))]
    states: list[Piece] = [{}] * program.partitions
    owners, partitions = (pack_indices([0] * len(each)) for each in (ranks, states))
    launch = Launch(owners, ["localhost"], 0, 0, states, partitions)
    turn = work.Turn(name, 0, True, False, launch, ranks, [*map(board.seat, ranks)])
    attach = work.Attach(board.source, 0, -1)
    with contextlib.ExitStack() as stack:
        stack.callback(Pmix.end)
        launcher = Launcher(lambda: program, attach, turn, bytes)
        stack.callback(launcher.close)
        for turn.step in range(-1, program.steps):
            turn.is_last = is_last(turn.step)
            if isinstance(reply := launcher.turn(turn), work.Raised):
                raise ProgramError(f"the gang failed in step {max(turn.step, 0)}:\n{reply.error}")
            turn.all_are_idle = all(each.is_idle for each in reply.reports)
            if turn.launch:
                turn.launch = None
                continue
            pieces = {
                r: each.pieces for r, each in enumerate(reply.reports) if each.pieces is not None
            }
            if not pieces:
                raise Ended(work.LEFT_AT_ONCE)
            if left := sorted({*ranks} - pieces.keys()):
                raise ProgramError(work.LEFT_ALONE.format(left[-1]))
            for rank, its in pieces.items():
                board.claim(rank, [blob for piece in its.values() for blob in piece.values()])
            yield joined(reply.reports, range(program.partitions))
