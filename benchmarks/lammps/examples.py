"""Compares Lockstep with an unbroken LAMMPS on a folder of inputs, such as LAMMPS's examples.

    python -m benchmarks.lammps.examples FOLDER OUT.jsonl --jobs 8

Each runs with LAMMPS's own pair styles, and then with the kernels, as it does by default.
A script that takes plain LAMMPS longer than `--seconds` has its runs shortened, on both sides.
With `--ranks`, a gang that is killed twice is compared with mpiexec.
"""

import argparse
import json
import multiprocessing
import re
import shutil
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Any

from benchmarks.lammps import differential, on_ranks
from lockstep import ProgramError
from lockstep.apps.lammps import build
from lockstep.apps.lammps.driver import failures

_SHORT = 30
_STEPS = 5
_RUN = re.compile(rb"^([ \t]*run[ \t]+)(?!0\s)(?:\$\([^\n]*\)|\S+)([ \t]+upto)?", re.MULTILINE)
_MINIMIZE = re.compile(rb"^([ \t]*minimize[ \t]+\S+[ \t]+\S+[ \t]+)\S+", re.MULTILINE)
REACHES_OUT = re.compile(
    rb"(?m)^\s*(fix\s+\S+\s+\S+\s+(imd|ipi)|geturl|mdi|message|server|python|shell\s+(?!mkdir))"
)
_machines = differential.Machines()


def _unbroken(script: Path, ranks: int, seconds: float) -> differential.Outcome:
    """Beside Lockstep's copy of LAMMPS, the plain one's long-range solvers round otherwise."""
    if ranks:
        return on_ranks.unbroken(script, ranks, seconds)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(differential.unbroken, script, seconds).result()


def shortened(script: bytes) -> bytes:
    return _MINIMIZE.sub(rb"\g<1>10", _RUN.sub(rb"\g<1>%d" % _SHORT, script))


def judge(original: Path, seconds: float, ranks: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "example")
        shutil.copytree(original.parent, folder, ignore_dangling_symlinks=True)
        script, is_shortened = folder / original.name, False
        beside = (each for each in folder.iterdir() if each.is_file() and each.stat().st_size < 1e5)
        if any(REACHES_OUT.search(each.read_bytes()) for each in beside):
            return {"verdict": "not compared, since it may open a socket or a shell"}
        try:
            try:
                expected = _unbroken(script, ranks, seconds)
            except TimeoutError:
                is_shortened = True
                script.write_bytes(shortened(script.read_bytes()))
                expected = _unbroken(script, ranks, 10 * seconds)
        except TimeoutError:
            return {"verdict": "too slow to compare"}
        except RuntimeError as error:
            return {"verdict": "fails in plain LAMMPS", "why": str(error)[:200]}
        own, default = (_compare(script, expected, ranks, each) for each in (False, True))
        return {"shortened": is_shortened, "with kernels": default} | own


def _compare(
    script: Path, expected: differential.Outcome, ranks: int, vectorised: bool
) -> dict[str, Any]:
    timesteps = [
        int(each) for each in re.findall(rb"for (\d+) steps", b"".join(expected.files.values()))
    ]
    table = {"input": str(script), "timesteps_per_step": max(7, sum(timesteps) // _STEPS + 1)}
    table |= {"analysis": {"width": 64, "height": 48}, "vectorised": vectorised}
    try:
        made = build(table | {"ranks": 1})
    except ProgramError as error:
        return {"verdict": "refused at the start", "why": str(error)}
    try:
        results = on_ranks.run(script, ranks, 2, **table) if ranks else [*_machines.results(made)]
    except Exception as error:
        results = [{failures.RUN_FAILED: repr(error)}]
    if why := results[-1].get(failures.RUN_FAILED):
        return {"verdict": "stopped midway", "why": why[-400:]}
    if why := results[-1].get("not_vectorised"):
        return {"verdict": "a kernel has failed its check", "why": why}
    wrong = differential.differences(expected, differential.joined(results))
    if wrong and not differential.differences(expected, differential.joined(results), 1e-9):
        return {"verdict": "equal to rounding", "why": wrong[:5]}
    return {"verdict": "wrong" if wrong else "equal", "why": wrong[:5]}


def _judge_some(scripts: list[Path], seconds: float, ranks: int) -> list[dict[str, Any]]:
    try:
        return [{"script": str(each)} | judge(each, seconds, ranks) for each in scripts]
    finally:
        _machines.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path, help="Scripts that it lists already are skipped.")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--ranks", type=int, default=0)
    given = parser.parse_args()
    given.out.touch()
    rows = [json.loads(line) for line in given.out.read_text().splitlines()]
    found = {*given.folder.resolve().rglob("in.*"), *given.folder.resolve().rglob("*.in")}
    scripts = sorted(set(filter(Path.is_file, found)) - {Path(row["script"]) for row in rows})
    with ProcessPoolExecutor(given.jobs, multiprocessing.get_context("spawn")) as pool:
        size = 8 if len(scripts) > 100 else 1
        batches = [scripts[at : at + size] for at in range(0, len(scripts), size)]
        work = [pool.submit(_judge_some, each, given.seconds, given.ranks) for each in batches]
        for done in as_completed(work):
            rows += done.result()
            given.out.write_text("".join(json.dumps(row) + "\n" for row in rows))
    verdicts = Counter((e["verdict"], e.get("with kernels", e)["verdict"]) for e in rows)
    for (own, default), count in verdicts.most_common():
        print(f"{count:4} {own}; with the kernels: {default}")


if __name__ == "__main__":
    main()
