"""Runs a script in plain LAMMPS and in Lockstep, and lists every difference.

Lockstep's steps alternate between two processes that were started separately. So whatever a
snapshot lacks is missing, and an address outside it is wrong, as on another machine.
"""

import ctypes
import dataclasses
import gzip
import math
import multiprocessing
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

import lockstep
from lockstep.apps.lammps import build, library
from lockstep.apps.lammps.driver import columns, interpreter, outputs
from lockstep.errors import Ended

_M_PERTURB = -6
_TIMING = columns.TIMINGS
_NUMBER = re.compile(rb"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?")
_THERMO = re.compile(
    rb"^Per MPI rank memory[^\n]*\n(.*?)^Loop time", flags=re.DOTALL | re.MULTILINE
)
_SECONDS = re.compile(rb"CPU = *\S+")


class Outcome(NamedTuple):
    thermo: dict[str, Any]  # The last line.
    files: dict[str, bytes]  # By their published names.


def unbroken(script: Path, seconds: float = 300) -> Outcome:
    """Raises `TimeoutError`, or `RuntimeError` with LAMMPS's message."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = copy_of(script.parent, Path(scratch))
        ours, theirs = multiprocessing.Pipe()
        fork = multiprocessing.get_context("fork")
        child = fork.Process(target=_run_plain, args=(folder / script.name, theirs))
        library.load()
        child.start()
        theirs.close()
        try:
            if not ours.poll(seconds):
                raise TimeoutError
            thermo = ours.recv()
        except EOFError:
            thermo = "LAMMPS quit or crashed"
        finally:
            child.kill()
            child.join()
        if isinstance(thermo, str):
            raise RuntimeError(thermo)
        return Outcome(thermo, written_in(folder))


def copy_of(inputs: Path, scratch: Path) -> Path:
    """Its files are as old as can be, so that `written_in` can tell the new ones."""
    folder = Path(shutil.copytree(inputs, scratch / "run"))
    for path in folder.rglob("*"):
        os.utime(path, (0, 0))
    return folder


def written_in(folder: Path) -> dict[str, bytes]:
    written = [path for path in folder.rglob("*") if path.is_file() and path.stat().st_mtime]
    names = outputs.published_names(sorted(str(each.relative_to(folder)) for each in written))
    files = {name: (folder / path).read_bytes() for path, (name, _) in names.items()}
    return {name: data for name, data in files.items() if data}


def _run_plain(script: Path, answer: Any) -> None:
    os.chdir(script.parent)
    # Without it LAMMPS takes one thread. With it, as many as OpenMP chose when it was loaded.
    os.environ.pop("OMP_NUM_THREADS", None)
    os.environ["LAMMPS_POTENTIALS"] = str(library.shared_folder() / "potentials")
    # A few styles read memory that they have not set. In Lockstep it is zero, so it is here too.
    ctypes.CDLL(None).mallopt(_M_PERTURB, 255)
    with library.starting_mpi():
        lammps = library.load().lammps(cmdargs=["-screen", "none", "-nocite"])
    try:
        lammps.file(script.name)
        thermo, timestep = lammps.last_thermo() or {}, lammps.extract_global("ntimestep")
        if thermo and lammps.last_thermo_step < timestep and lammps.eval("is_timeout()"):
            thermo = {"timestep": timestep}  # `fix halt` has ended the run between two lines.
        lammps.close()
        answer.send(thermo)
    except Exception as error:
        answer.send(str(error))


class Machines:
    """Two processes that take Lockstep's steps in turn."""

    def __init__(self) -> None:
        self._pools: list[ProcessPoolExecutor] = []

    def close(self) -> None:
        while self._pools:
            self._pools.pop().shutdown()

    def results(self, program: lockstep.Program) -> Iterator[dict[str, Any]]:
        """Of a script on one rank."""
        self.snapshots: list[dict[str, Any]] = []

        def simulate(step: lockstep.SimulationStep) -> None:
            before = self.snapshots[-1] if step.number else {}
            blocks = self.call(_take_step, program.simulate.main, step.number, before)
            self.snapshots.append(blocks)
            for name, block in blocks.items():
                step.save(name, block)

        return lockstep.run_inline(dataclasses.replace(program, simulate=simulate, identity={}))

    def run(self, script: Path, **settings: Any) -> list[dict[str, Any]]:
        table = {"input": str(script), "ranks": 1, "analysis": {"frame_every": 0}} | settings
        return list(self.results(build(table)))

    def call(self, *given: Any) -> Any:
        while len(self._pools) < 2:
            self._pools.append(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        self._pools.reverse()
        try:
            return self._pools[0].submit(*given).result()
        except BrokenExecutor:
            self.close()
            raise


class ThisProcess(Machines):
    """Takes each step here, where a test can watch it, from the snapshot of the one before."""

    def call(self, *given: Any) -> Any:
        return given[0](*given[1:])


def _take_step(main: Any, number: int, before: dict[str, Any]) -> dict[str, Any]:
    """A rank's whole life, if it is killed after one step."""
    blocks: dict[str, Any] = {}

    def save(name: str, block: Any, checked: bool = True) -> None:
        blocks[name] = block

    def steps() -> Iterator[Any]:
        rank.all_are_idle = rank.is_idle
        flags = {"wants_state": True, "is_replay": False}
        yield SimpleNamespace(number=number, save=save, save_state=save, **flags)

    rank = SimpleNamespace(number=0, count=1, first_step=number, restored=before, steps=steps)
    rank.scratch, rank.is_retry = tempfile.gettempdir(), False
    main(rank)
    if not blocks:
        raise Ended
    return blocks


def joined(results: list[dict[str, Any]]) -> Outcome:
    """Puts the pieces of each file together, as docs/reference/lammps.md says."""
    files: dict[str, bytes] = {}
    for result in results:
        for name, value in result.items():
            if isinstance(value, bytes) and name != "frame":
                before = files.get(name, b"") * (name in result[outputs.CONTINUED])
                void = result.get(outputs.TAKEN_BACK, {}).get(name, 0)
                files[name] = before[: len(before) - void] + value
                head = bytes.fromhex(result.get(outputs.HEADS, {}).get(name, ""))
                files[name] = head + files[name][len(head) :]
    return Outcome(results[-1], {name: data for name, data in files.items() if data})


def differences(expected: Outcome, found: Outcome, tolerance: float = 0) -> list[str]:
    """Without a tolerance, numbers must be equal to the last bit, and files byte for byte."""
    wrong = [
        f"{name} is {found.thermo.get(name)}, not {value}"
        for name, value in expected.thermo.items()
        if name not in _TIMING
        and not (name not in found.thermo and value in found.thermo.values())  # By `colname`.
        and not _is_close(found.thermo.get(name), value, tolerance)
    ]
    wrong += [f"{name} is missing" for name in expected.files.keys() - found.files.keys()]
    further = found.files.keys() - expected.files.keys() - {interpreter.SCREEN}
    wrong += [f"{name} is too many" for name in further]
    for name in expected.files.keys() & found.files.keys():
        pair = [comparable(name, each.files[name]) for each in (expected, found)]
        if name.endswith(".xtc"):  # Plain LAMMPS drops what is left in this file's buffer.
            pair[1] = pair[1][: max(len(pair[0]), len(pair[1]) - 4096)]
        if pair[0] != pair[1] and not (tolerance and _are_close(*pair, tolerance)):
            wrong.append(f"{name} differs")
    return wrong


def comparable(name: str, data: bytes) -> bytes:
    """Of a log: every thermo line, without the timings."""
    if name.endswith(".dcd"):
        return re.sub(rb"(?s)REMARKS Created .{64}", b"", data, count=1)
    if name.endswith(".gz"):
        return gzip.decompress(data)
    if not name.startswith("log") and not name.endswith(".log") and not _THERMO.search(data):
        return data
    rows = []
    for table in _THERMO.findall(data):
        lines = [line.split() for line in _SECONDS.sub(b"", table).splitlines()]
        header = next((line for line in lines if line and line[0] != b"WARNING:"), [])
        timed = [at for at, word in enumerate(header) if word.decode() in _TIMING]
        for line in lines:
            if line[:1] not in ([b"run"], [b"minimize"]):  # LAMMPS echoes it for each step.
                rows.append(b" ".join(word for at, word in enumerate(line) if at not in timed))
    return b"\n".join(rows)


def _are_close(expected: bytes, found: bytes, tolerance: float) -> bool:
    if b"\0" in expected:  # Binary: `tolerance` cannot be applied.
        return len(expected) == len(found)
    numbers = [list(map(float, _NUMBER.findall(each))) for each in (expected, found)]
    printed = max(tolerance, 2e-5)  # Files have six digits.
    return len(numbers[0]) == len(numbers[1]) and all(
        _is_close(*pair, printed) for pair in zip(*numbers, strict=True)
    )


def _is_close(found: float | None, expected: float, tolerance: float) -> bool:
    if found is None:
        return not math.isfinite(expected)  # A result has null for those.
    return math.isclose(found, expected, rel_tol=tolerance, abs_tol=tolerance)
