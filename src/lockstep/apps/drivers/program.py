"""Makes a program of a driver's function."""

import importlib.util
import os
import re
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path
from typing import Any

import lockstep
from lockstep import ProgramError
from lockstep.apps.drivers import set_up, with_lammps
from lockstep.apps.drivers.loop import Driver
from lockstep.apps.drivers.sights import Analyses
from lockstep.apps.drivers.with_lammps import LammpsDriver
from lockstep.apps.kernels import compiling
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import columns
from lockstep.apps.lammps.system import per_atom
from lockstep.apps.md import remedies

Files = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]
_THREADS_MAX = 1024  # Or all of a node's.
_REMEDIES = remedies.FOR_ANY_RUN_FILE | {
    "step": "let each turn of the loop do {n} times as many timesteps",
    "analysis": "in `analysis`, raise frame_every, lower width and height, or measure less",
    "wide": "",
}


def for_ase(
    main: Callable[[Driver], object],
    *,
    steps: int,
    files: Files = (),
    analysis: Mapping[str, Any] | None = None,
    arrays: Collection[str] = (),
    threads: int | None = None,
    keep_every: int = 0,
) -> lockstep.Program:
    """`arrays` are those of `atoms.arrays` that the analysis may name."""
    if not importlib.util.find_spec("ase"):
        raise ProgramError("this program needs ASE: pip install ase")
    if _numbers_of(found := importlib.import_module("ase").__version__) < (3, 23):
        raise ProgramError(f"a driver needs ASE 3.23 or later, not {found}: pip install -U ase")
    from lockstep.apps.drivers.with_ase import Ase

    _inputs(files)
    analyses = Analyses(analysis or {}, [arrays] if isinstance(arrays, str) else [*arrays])

    def drive(rank: lockstep.Rank) -> None:
        Driver(Ase(rank, threads), analyses, steps).run(main)

    gang = lockstep.Gang(drive, mpi=False, threads=_THREADS_MAX if threads is None else threads)
    readout = {"temperature": "K", "total_energy": "eV", "time": "ps"}
    return _program(main, gang, analyses, "ASE", 1, steps, keep_every, readout)


def for_lammps(
    main: Callable[[LammpsDriver], object],
    *,
    steps: int,
    files: Files = (),
    analysis: Mapping[str, Any] | None = None,
    ranks: int = 1,
    keep_every: int = 0,
) -> lockstep.Program:
    """Each of the `ranks` calls `main`, as under `mpiexec`."""
    image.prepare()
    if ranks != 1 and not image.has_mpi():
        raise ProgramError("this LAMMPS was built without MPI: remove `ranks`")
    inputs, analyses = _inputs(files), Analyses(analysis or {}, per_atom.AnyName())

    def drive(rank: lockstep.Rank) -> None:
        with_lammps.drive(rank, main, inputs, analyses, steps)

    gang, readout = lockstep.Gang(drive, mpi=ranks != 1), columns.readout("")
    return _program(main, gang, analyses, "LAMMPS", ranks, steps, keep_every, readout)


def _program(
    main: Callable[..., object],
    gang: lockstep.Gang,
    analyses: Analyses,
    engine: str,
    ranks: int,
    steps: int,
    keep_every: int,
    readout: Mapping[str, str],
) -> lockstep.Program:
    return lockstep.Program(
        simulate=gang,
        analyse=analyses.declare,
        check_steering=analyses.check_steering,
        warm_up=compiling.for_nodes(analyses.warm_up),
        partitions=ranks,
        steps=steps,
        keep_every=keep_every,
        keep_last=True,
        readout=readout,
        remedies=_REMEDIES,
        identity={"drivers format": "1", "engine": engine, **set_up.identity(main)},
    )


def _numbers_of(version: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", version)))


def _inputs(files: Files) -> dict[str, Path]:
    found: dict[str, Path] = {}
    for pattern in map(str, [files] if isinstance(files, str | os.PathLike) else files):
        is_pattern = bool({"*", "?"} & {*pattern})
        if not (names := lockstep.input_names(pattern) if is_pattern else [pattern]):
            raise ProgramError(f"no file matches {pattern!r}")
        found |= {name: lockstep.input_file(name) for name in names}
    return found
