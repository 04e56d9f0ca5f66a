"""Runs a script under plain `mpiexec` and as a gang, for `differential.differences` to compare.

The gang's ranks are killed after each step. New ones load a state, which only every other step
has, and replay what follows it.
"""

import contextlib
import os
import secrets
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build, library
from lockstep.apps.lammps.driver import failures
from lockstep.client import inline_gang
from lockstep.protocol import gang, work
from lockstep.protocol.layout import pack_indices
from lockstep.worker.gang.launcher import Launcher
from lockstep.worker.gang.mpi import mpi_library

_BIN = Path(sys.executable).parent


def mpiexec(folder: Path, script: str, ranks: int, *options: str, **variables: str) -> None:
    """LAMMPS's own program, with nothing of Lockstep. Raises `RuntimeError` with its message."""
    program = Path(library.load().__file__).with_name("lmp")
    environment = os.environ | {
        "LD_LIBRARY_PATH": str(_BIN.parent / "lib"),
        "LAMMPS_POTENTIALS": str(library.potentials_folder()),
        "OMP_NUM_THREADS": "1",
        "UCX_TLS": "self,sm",
    }
    command = [_BIN / "mpiexec", "-n", str(ranks), *options, program, "-nocite", "-in", script]
    done = subprocess.run(
        command, cwd=folder, env=environment | variables, capture_output=True, input=b""
    )
    if b"TIMED OUT" in (said := done.stdout + done.stderr):  # Its exit code is then sometimes 0.
        raise TimeoutError
    if done.returncode:
        raise RuntimeError(said[-500:].decode(errors="replace"))


def unbroken(script: Path, ranks: int, seconds: float = 300) -> differential.Outcome:
    """With a gang's order of sums, and as there with memory that begins as zeros."""
    settings = mpi_library.settings(["localhost"], "localhost") | {"MALLOC_PERTURB_": "255"}
    with tempfile.TemporaryDirectory() as scratch:
        folder = differential.copy_of(script.parent, Path(scratch))
        mpiexec(folder, script.name, ranks, MPIEXEC_TIMEOUT=str(round(seconds)), **settings)
        return differential.Outcome({}, differential.written_in(folder))


def run(script: Path, ranks: int, restarts: int = 4, **settings: Any) -> list[dict[str, Any]]:
    """Also those of a run that fails. No LAMMPS may have run in this process, for ranks fork."""
    table = {"input": str(script), "ranks": ranks, "analysis": {"frame_every": 0}} | settings
    results: list[dict[str, Any]] = []
    with mock.patch.object(
        inline_gang, "snapshots", lambda *given: _snapshots(*given[:2], restarts)
    ):
        try:
            results += lockstep.run_inline(build(table))
        except lockstep.LockstepError:
            if not (results and failures.RUN_FAILED in results[-1]):
                raise
    return results


def _snapshots(program: lockstep.Program, board: Any, restarts: int) -> Iterator[dict[int, Any]]:
    ranks, digests = [*range(program.partitions)], []
    first, states = 0, [{} for _ in ranks]
    while True:
        owners = pack_indices(0 for _ in ranks)
        launch = gang.Launch(owners, ["localhost"], 0, first, states, owners)
        seats = [*map(board.seat, ranks)]
        turn = work.Turn(secrets.token_hex(8), first, True, False, launch, ranks, seats)
        attach = work.Attach(board.source, 0, -1)
        with contextlib.closing(Launcher(lambda: program, attach, turn, bytes)) as launcher:
            reports = _reports(launcher, turn, board)
            turn.launch = None
            for step in range(first, program.steps):
                turn.step, turn.is_replay = step, step < len(digests)
                turn.all_are_idle = not turn.is_replay and all(each.is_idle for each in reports)
                turn.wants_state = step % 2 == 0 or step == program.steps - 1
                reports = _reports(launcher, turn, board)
                if turn.is_replay:
                    is_exact = [each.digest for each in reports] == digests[step]
                    assert is_exact or reports[0].may_differ, "the replay differs"
                    continue
                if not (pieces := [p for each in reports for p in (each.pieces or {}).values()]):
                    raise lockstep.errors.Ended
                digests.append([each.digest for each in reports])
                if turn.wants_state:
                    first, states = step + 1, [*map(gang.state_of, pieces)]
                yield dict(enumerate(pieces))
                if step < restarts:
                    break


def _reports(launcher: Launcher, turn: work.Turn, board: Any) -> list[gang.RankReport]:
    if isinstance(reply := launcher.turn(turn), work.Raised):
        raise lockstep.ProgramError(reply.error)
    for rank, each in enumerate(reply.reports):
        board.claim(
            rank, [blob for piece in (each.pieces or {}).values() for blob in piece.values()]
        )
    return reply.reports
