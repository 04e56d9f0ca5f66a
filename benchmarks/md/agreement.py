"""Checks `md` against LAMMPS, and its bytes on any division, over potentials, systems and stages.

python -m benchmarks.md.agreement --quick --save before.json
python -m benchmarks.md.agreement --quick --compare before.json   # on another commit
python -m benchmarks.md.agreement 'eam:*:npt' '*:thin:nve'        # POTENTIAL:SYSTEM:STAGE
"""

import contextlib
import fnmatch
import functools
import hashlib
import io
import itertools
import json
import multiprocessing
import os
import tempfile
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np

from benchmarks.md import agreement_cases as cases
from lockstep.protocol.environment import OF_TASKS
from tests.apps.md import harness

CREWS = [(3, 3), (3, 1), (5, 2), (8, 1)]
"""Ranks, and the most of them on one node."""
TOLERANCES = {"double": 1e-8, "mixed": 2e-3}

_TENSOR = ("xx", "yy", "zz", "xy", "xz", "yz")
_TOTALS = {"potential_energy": "pe", "kinetic_energy": "ke", "temperature": "temp", "time": "time"}
_THERMO = [*_TOTALS.values(), "lx", "ly", "lz", "press", *(f"p{each}" for each in _TENSOR)]
_MEASURING = """neigh_modify every 1 delay 0 check no
    compute e all pe/atom
    compute s all stress/atom NULL
    compute d all displace/atom
    compute sum all reduce sum c_e c_s[1]
    thermo_style custom step pe ke press pxx c_sum[*]
"""


def chosen(patterns: tuple[str, ...], quick: bool) -> list[str]:
    """Without patterns, every pair of a potential, a system and a stage; if quick, each of them."""
    axes = [*cases.POTENTIALS], [*cases.SYSTEMS], cases.STAGES
    names = []
    for places in itertools.product(*(range(len(axis)) for axis in axes)):
        name = ":".join(axis[at] for axis, at in zip(axes, places, strict=True))
        potential, system, stage = places
        if patterns:
            wanted = any(fnmatch.fnmatch(name, each) for each in patterns)
        elif quick:
            wanted = (system, stage) == (potential % len(axes[1]), 5 * potential % len(axes[2]))
        else:
            wanted = system == (potential + stage) % len(axes[1])
        if wanted and cases.is_possible(name):
            names.append(name)
    return names


def _digest(steps: list[SimpleNamespace]) -> str:
    digest = hashlib.sha256()
    for step in steps:
        for name, value in sorted(vars(step).items()):
            if name == "dump":  # The order of its rows is free to change with the code.
                value = sorted(value.splitlines())
            digest.update(value.tobytes() if name in harness.BLOCKS else repr(value).encode())
    return digest.hexdigest()[:16]


def _errors(folder: Path, script: str, keys: cases.Keys, last: SimpleNamespace) -> dict[str, float]:
    """How far the last step is from LAMMPS's, for each quantity."""
    run = f"run {cases.STEPS * cases.TIMESTEPS_PER_STEP}"
    harness.lmp(
        folder,
        f"""{script.replace("timestep", f"{_MEASURING}timestep", 1).replace("RUN", run)}
        print "{" ".join(f"$({each}:%.17g)" for each in _THERMO)}" file totals.txt
        write_dump all custom atoms.txt xu yu zu vx vy vz c_e c_d[4] fx fy fz c_s[*] &
            modify sort id format float %.17g
        """,
    )
    totals, lengths, pressures = np.split(np.loadtxt(folder / "totals.txt"), [4, 7])
    atoms = np.loadtxt(folder / "atoms.txt", skiprows=9)
    ours = [last.pressure, *getattr(last, "pressure_tensor", {}).values()]
    pairs = {name: (getattr(last, name), each) for name, each in zip(_TOTALS, totals, strict=True)}
    pairs |= {
        "pressure": (ours, pressures[: len(ours)]),
        "positions": (last.positions + last.images * lengths, atoms[:, :3]),
        "velocities": (last.velocities, atoms[:, 3:6]),
        "energies": (last.energies, atoms[:, 6]),
        "msd": (last.msd, np.square(atoms[:, 7]).mean()),
    }
    if hasattr(last, "dump"):
        rows = np.loadtxt(last.dump.splitlines()[9:])
        rows = rows[np.argsort(rows[:, 0]), 1:]
        pairs["stresses"] = rows[:, 3:], atoms[:, 11:]
        if "forces" not in keys:  # LAMMPS's forces have what its fixes add.
            pairs["forces"] = rows[:, :3], atoms[:, 8:11]
    return {name: harness.error(*pair) for name, pair in pairs.items()}


def _problems(name: str, quick: bool, folder: Path, found: dict[str, str]) -> Iterator[str]:
    (keys, script), draw = cases.write(folder, name), zlib.crc32(name.encode())
    keys["analysis"] = harness.NO_ANALYSIS | {"msd": True}
    if draw % 3 == 0 and "potential" not in keys:  # Stresses take another path through the kernels.
        columns = ["id", "fx", "fy", "fz", *(f"s{each}" for each in _TENSOR)]
        keys["analysis"] |= {"dump_every": 1, "dump_columns": columns}
    steps = harness.run(folder, (1, 1), **keys)
    found["digest"] = _digest(steps)
    if script:
        errors = _errors(folder, script, keys, steps[-1])
        found["error"] = f"{max(errors.values()):.0e}"
        for quantity, error in errors.items():
            if not error < TOLERANCES[keys.get("precision", "double")]:
                yield f"{quantity} off LAMMPS's by {error:.0e}"
    for crews in CREWS[2:3] if quick else CREWS:
        if _digest(harness.run(folder, crews, **keys)) != found["digest"]:
            yield "other bytes on {} ranks, {} a node".format(*crews)


def check(name: str, quick: bool) -> dict[str, str]:
    found, problems, began = {"digest": "", "error": "-"}, [], time.monotonic()
    with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stderr(io.StringIO()):
        try:
            problems.extend(_problems(name, quick, Path(folder), found))
        except Exception as error:  # One case's failure must not hide the others.
            problems.append(f"{type(error).__name__}: {str(error)[-600:]}")
    return found | {"problems": "; ".join(problems), "took": f"{time.monotonic() - began:.0f} s"}


@click.command()
@click.argument("patterns", nargs=-1)
@click.option("--quick", is_flag=True, help="Fewer cases, and one division of each.")
@click.option("--save", type=click.Path(path_type=Path), help="Writes each case's digest.")
@click.option("--compare", type=click.File(), help="Asks for the digests that --save wrote.")
def main(patterns, quick, save, compare) -> None:
    os.environ.update(OF_TASKS, LAMMPS_POTENTIALS=harness.potential_file(""))
    if not (names := chosen(patterns, quick)):
        raise click.UsageError("no case has such a name")
    before, digests, failures = json.load(compare) if compare else None, {}, 0
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), context) as pool:
        outcomes = pool.map(functools.partial(check, quick=quick), names)
        for name, found in zip(names, outcomes, strict=True):
            digests[name], problems = found["digest"], found["problems"]
            if before is not None and not problems and before.get(name) != digests[name]:
                problems = "other bytes than the saved ones" if name in before else "none saved"
            failures += bool(problems)
            verdict = f"FAILED: {problems}" if problems else "ok"
            click.echo(f"{name:34} {found['error']:>6} {found['took']:>6}  {verdict}")
    if save:
        save.write_text(json.dumps(digests, indent=0))
    if failures:
        raise click.ClickException(f"{failures} of {len(names)} cases failed")
    click.echo(f"All {len(names)} cases agree.")


if __name__ == "__main__":
    main()
