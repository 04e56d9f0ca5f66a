"""One step of one replica: a wide task that starts LAMMPS, runs it, and keeps its restart file."""

import re
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import atoms, commands, library
from lockstep.apps.lammps.interpreter import Cursor, Interpreter, Run, blamed_on
from lockstep.apps.lammps.script import words_of

FORMAT = 1
BLOCKS = ("restart", "cursor", "report", "outputs", *atoms.BLOCKS)

_RESTART = Path("lockstep.restart")
_ENERGY_TOLERANCE = 2e-3
"""A restart changes the energy a little: long-range solvers retune, and constraints are reset."""
_TIMING_COLUMNS = frozenset({"CPU", "T/CPU", "S/CPU", "CPULeft", "%CPU"})


class Replica(Struct, frozen=True):
    script: str
    variables: dict[str, str]
    files: dict[str, Path]
    timesteps_per_step: int
    steps: int
    may_stop_early: bool


class Report(Struct, frozen=True):
    box: atoms.Box
    timestep: int
    values: dict[str, Any]


class _Saved(Struct):
    cursor: Cursor
    energy: float
    energy_scale: float


def take_step(
    replica: Replica, step: int, restart: NDArray[np.uint8] | None, cursor: bytes | None
) -> list[Any]:
    """The blocks in `BLOCKS`."""
    threads = lockstep.cores()
    with library.instance(replica.variables, threads) as lammps:
        if restart is None or cursor is None:
            interpreter = Interpreter.at_start(lammps, replica.script, replica.files.get)
        else:
            interpreter = _restore(lammps, replica, step, restart, cursor)
        run = interpreter.cursor.run
        if run is None or interpreter.timestep >= run.end:
            run = interpreter.advance()
            if run:
                with blamed_on(run.line):
                    _set_up(lammps, run)
        if run is None:
            raise ProgramError(f"{replica.script} has ended after {step} steps: set steps = {step}")
        with blamed_on(run.line):
            _run(interpreter, run, min(replica.timesteps_per_step, run.end - interpreter.timestep))
            box = atoms.read_box(lammps)
            arrays = atoms.read_atoms(lammps, box)
            saved = _Saved(interpreter.cursor, _energy(lammps), float(np.abs(arrays[-1]).sum()))
            thermo = {k: v for k, v in lammps.last_thermo().items() if k not in _TIMING_COLUMNS}
            values = {"timestep": interpreter.timestep, "atoms": len(arrays[0]), **thermo}
            values["threads"] = threads if lammps.has_package("OPENMP") else 1
            report = Report(box, interpreter.timestep, values)
            lammps.command(f"write_restart {_RESTART}")
        cursor = msgspec.msgpack.encode(saved)
        restart = np.fromfile(_RESTART, np.uint8)
        _RESTART.unlink()
        if step == replica.steps - 1:
            _finish(interpreter, replica, run)
        lammps.close()
        library.SCREEN.unlink()
        return [restart, cursor, report, _outputs(), *arrays]


def _restore(
    lammps: Any, replica: Replica, step: int, restart: NDArray[np.uint8], cursor: bytes
) -> Interpreter:
    saved = msgspec.msgpack.decode(cursor, type=_Saved)
    run = saved.cursor.run
    assert run is not None
    interpreter = Interpreter(lammps, saved.cursor, replica.files.get)
    restart.tofile(_RESTART)
    interpreter.restore(_RESTART, step)
    with blamed_on(run.line, "after a restart, "):
        _set_up(lammps, run)
        lammps.flush_buffers()
        screen = library.SCREEN.read_text(errors="replace")
        if unused := re.search(r"Unused restart file.*\s+(.*)", screen):
            raise ProgramError(f"LAMMPS did not restore the state of {unused[1]}")
        energy = _energy(lammps)
        differs = abs(energy - saved.energy) > _ENERGY_TOLERANCE * (
            saved.energy_scale + abs(energy)
        )
        journal = (words_of(line.text) for line in saved.cursor.journal)
        if differs and not any(map(commands.moves_atoms_after_forces, journal)):
            raise ProgramError(
                f"the potential energy is {energy:.9g}, not {saved.energy:.9g}: the script has "
                "state that a restart file lacks, or its neighbour lists miss pairs"
            )
    return interpreter


def _set_up(lammps: Any, run: Run) -> None:
    if not lammps.has_id("compute", atoms.ENERGY_COMPUTE):
        lammps.command(f"compute {atoms.ENERGY_COMPUTE} all pe/atom")
    lammps.addstep_compute_all(lammps.extract_global("ntimestep"))
    lammps.command(f"run 0 start {run.start} stop {run.stop} post no")


def _run(interpreter: Interpreter, run: Run, timesteps: int) -> None:
    end = interpreter.timestep + timesteps
    interpreter.lammps.addstep_compute_all(end)  # Energies are only tallied when asked for.
    interpreter.lammps.command(f"run {timesteps} start {run.start} stop {run.stop} pre no post no")
    if interpreter.timestep < end:
        raise ProgramError(
            f"the run was halted at timestep {interpreter.timestep}; `fix halt` and "
            "`timer timeout` are not supported"
        )


def _energy(lammps: Any) -> float:
    module = library.load()
    return float(
        lammps.extract_compute("thermo_pe", module.LMP_STYLE_GLOBAL, module.LMP_TYPE_SCALAR)
    )


def _finish(interpreter: Interpreter, replica: Replica, run: Run) -> None:
    """Executes what follows the last run, such as `write_data`."""
    is_cut_short = interpreter.timestep < run.end or interpreter.advance() is not None
    if is_cut_short and not replica.may_stop_early:
        raise ProgramError(
            f"{replica.script} goes on beyond the {replica.steps} steps that it seemed to have, "
            "because its length depends on its results: set `steps`"
        )


def _outputs() -> dict[str, lockstep.File]:
    """What the script wrote during this step, its log included."""
    files = {}
    for path in sorted(Path().rglob("*")):
        if path.is_file() and path.stat().st_size:
            suffix = path.suffix if re.fullmatch(r"\.\w{1,16}", path.suffix) else ".txt"
            name = re.sub(r"^\W|[^\w .-]", "_", str(path))[-80:]
            name += "" if "." in name else suffix
            while name in files:  # They differed only in what was replaced or cut.
                name = f"_{name}"
            files[name] = lockstep.File(path.read_bytes(), suffix)
    return files
