"""LAMMPS under MPI, with the analysis of a run file inline on all ranks after every step.

    mpiexec -n 24 python -m benchmarks.md.on_lammps RUN.toml SETUP.lmp OUT

It saves no snapshot and syncs nothing. Its clock starts when LAMMPS is set up. Atoms go to the
analysis's regular partitions in one all-to-all, which also spreads dense regions over the ranks.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np
from lammps import LMP_STYLE_ATOM, LMP_TYPE_VECTOR, lammps

from benchmarks.md.inline_analysis import WORLD, InlineAnalysis
from lockstep.apps.atoms import snapshot
from lockstep.bundle import loading
from lockstep.protocol.result import unpack

_IMAGE_BITS = 10


def _pieces(
    engine: lammps, shape: list[int], partitions: range
) -> dict[int, dict[str, np.ndarray]]:
    count, (low, high, *_) = engine.extract_setting("nlocal"), engine.extract_box()
    rows = np.empty((count, 12))
    if count:
        x, v, ids, types, image = (
            engine.numpy.extract_atom(name)[:count] for name in ("x", "v", "id", "type", "image")
        )
        energies = engine.numpy.extract_compute("energy", LMP_STYLE_ATOM, LMP_TYPE_VECTOR)[:count]
        flags = (
            image[:, None] >> np.arange(3) * _IMAGE_BITS
        ) % 2**_IMAGE_BITS - 2**_IMAGE_BITS // 2
        laps = np.floor((x - low) / np.subtract(high, low))
        rows[:] = np.column_stack(
            [x - laps * np.subtract(high, low), v, flags + laps, ids, types, energies]
        )
    cells = ((rows[:, :3] - low) / np.subtract(high, low) * shape).astype(int)
    owners = np.ravel_multi_index(cells.T, shape, mode="clip")
    order = np.argsort(owners.astype(np.int16), kind="stable")
    parcels = np.split(rows[order], np.searchsorted(owners[order], range(1, np.prod(shape))))
    arrived = WORLD.alltoall([parcels[rank :: WORLD.size] for rank in range(WORLD.size)])
    return {
        partition: _piece(np.concatenate([parcel[at] for parcel in arrived]))
        for at, partition in enumerate(partitions)
    }


def _piece(rows: np.ndarray) -> dict[str, np.ndarray]:
    kinetic = (rows[:, 3:6] ** 2).sum() / 2  # As in reduced units; no other is compared.
    return {
        snapshot.POSITIONS: rows[:, :3].copy(),
        snapshot.VELOCITIES: rows[:, 3:6].copy(),
        snapshot.IMAGES: rows[:, 6:9].astype(np.int32),
        snapshot.IDS: rows[:, 9].astype(np.int64),
        snapshot.TYPES: rows[:, 10].astype(np.int32),
        snapshot.ENERGIES: rows[:, 11].copy(),
        snapshot.SUMS: np.array([len(rows), rows[:, 11].sum(), kinetic, 0]),  # No pressure.
    }


def main(run_file: Path, setup: Path, out: Path) -> None:
    program = loading.load(run_file)
    program.warm_up()
    analysis, timesteps = InlineAnalysis(program), int(program.identity["timesteps_per_step"])
    engine = lammps(cmdargs=["-sf", "opt", "-log", "none", "-screen", "none"])
    engine.file(str(setup))
    engine.commands_string(
        """compute energy all pe/atom
        compute sum all reduce sum c_energy
        thermo_style custom step c_sum
        run 0 post no"""
    )
    WORLD.barrier()
    began, simulating_s, visible_s = time.monotonic(), 0.0, []
    for step in range(program.steps):
        before = time.monotonic()
        engine.command(f"run {timesteps} pre no post no")
        simulating_s += time.monotonic() - before
        packed = analysis.run(step, _pieces(engine, program.neighbours.shape, analysis.partitions))
        if packed is not None:
            _publish(out, packed)
            visible_s.append(time.monotonic() - began)
    if WORLD.rank == 0:
        summary = {"wall_s": time.monotonic() - began, "simulating_s": simulating_s}
        (out / "summary.json").write_text(json.dumps(summary | {"visible_s": visible_s}))


def _publish(out: Path, packed: bytes) -> None:
    result = unpack(packed)
    (out / "frames").mkdir(parents=True, exist_ok=True)
    for name, data in result.files.items():
        (out / name).write_bytes(data)
    with (out / "results.jsonl").open("ab") as file:
        file.write(result.line + b"\n")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
