"""Compares Lockstep with an unbroken LAMMPS on a folder of inputs, such as LAMMPS's examples.

    python -m benchmarks.lammps.examples FOLDER OUT.jsonl --jobs 8

A script that takes plain LAMMPS longer than `--seconds` has its runs shortened, on both sides.
With `--on-trust`, untested styles run too, and those of equal scripts are listed for tested.toml.
"""

import argparse
import contextlib
import json
import multiprocessing
import re
import shutil
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Any
from unittest import mock

from benchmarks.lammps import differential
from lockstep import ProgramError
from lockstep.apps.lammps import build, commands, program

_SHORT = 30
_STEPS = 5
_RUN = re.compile(rb"^([ \t]*run[ \t]+)(?!0\s)(?:\$\([^\n]*\)|\S+)([ \t]+upto)?", re.MULTILINE)
_MINIMIZE = re.compile(rb"^([ \t]*minimize[ \t]+\S+[ \t]+\S+[ \t]+)\S+", re.MULTILINE)
REACHES_OUT = re.compile(rb"(?m)^\s*(fix\s+\S+\s+\S+\s+(imd|ipi)|geturl|mdi|shell\s+(?!mkdir))")
_machines = differential.Machines()


def _unbroken(script: Path, seconds: float) -> differential.Outcome:
    """Beside Lockstep's copy of LAMMPS, the plain one's long-range solvers round otherwise."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(differential.unbroken, script, seconds).result()


def shortened(script: bytes) -> bytes:
    return _MINIMIZE.sub(rb"\g<1>10", _RUN.sub(rb"\g<1>%d" % _SHORT, script))


def judge(original: Path, seconds: float, on_trust: bool) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "example")
        shutil.copytree(original.parent, folder, ignore_dangling_symlinks=True)
        script, is_shortened = folder / original.name, False
        if REACHES_OUT.search(script.read_bytes()):  # Plain LAMMPS would open sockets or shells.
            return _compare(script, differential.Outcome({}, {}), on_trust)
        try:
            try:
                expected = _unbroken(script, seconds)
            except TimeoutError:
                is_shortened = True
                script.write_bytes(shortened(script.read_bytes()))
                expected = _unbroken(script, 10 * seconds)
        except TimeoutError:
            return {"verdict": "too slow to compare"}
        except RuntimeError as error:
            return {"verdict": "fails in plain LAMMPS", "why": str(error)[:200]}
        return {"shortened": is_shortened} | _compare(script, expected, on_trust)


def _compare(script: Path, expected: differential.Outcome, on_trust: bool) -> dict[str, Any]:
    timesteps = [
        int(each) for each in re.findall(rb"for (\d+) steps", b"".join(expected.files.values()))
    ]
    table = {"input": str(script), "timesteps_per_step": max(7, sum(timesteps) // _STEPS + 1)}
    table["analysis"] = {"width": 64, "height": 48}
    trust = mock.patch.object(commands, "listed", lambda *_: _Everything())
    surveys = []

    def survey_all(*arguments: Any, real: Any = program.survey_all) -> Any:
        surveys.extend(real(*arguments))
        return surveys

    try:
        with trust if on_trust else contextlib.nullcontext():
            with mock.patch.object(program, "survey_all", survey_all):
                build(table)
            features = sorted(surveys[0].features)
            made = build(table | {"allow": features * on_trust, "threads": 1})
    except ProgramError as error:
        return {"verdict": "refused at the start", "why": str(error)}
    try:
        found = differential.joined(list(_machines.results(made)))
    except Exception as error:
        return {"verdict": "stopped midway", "why": repr(error)[:400], "features": features}
    wrong = differential.differences(expected, found)
    return {"verdict": "wrong" if wrong else "equal", "why": wrong[:5], "features": features}


class _Everything(frozenset):
    def __contains__(self, _: object) -> bool:
        return True


def _judge_some(scripts: list[Path], seconds: float, on_trust: bool) -> list[dict[str, Any]]:
    try:
        return [{"script": str(each)} | judge(each, seconds, on_trust) for each in scripts]
    finally:
        _machines.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path, help="Scripts that it lists already are skipped.")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--on-trust", action="store_true")
    given = parser.parse_args()
    given.out.touch()
    rows = [json.loads(line) for line in given.out.read_text().splitlines()]
    found = {*given.folder.resolve().rglob("in.*"), *given.folder.resolve().rglob("*.in")}
    scripts = sorted(set(filter(Path.is_file, found)) - {Path(row["script"]) for row in rows})
    with ProcessPoolExecutor(given.jobs, multiprocessing.get_context("spawn")) as pool:
        size = 8 if len(scripts) > 100 else 1
        batches = [scripts[at : at + size] for at in range(0, len(scripts), size)]
        work = [pool.submit(_judge_some, each, given.seconds, given.on_trust) for each in batches]
        for done in as_completed(work):
            rows += done.result()
            given.out.write_text("".join(json.dumps(row) + "\n" for row in rows))
    for verdict, count in Counter(row["verdict"] for row in rows).most_common():
        print(f"{count:4} {verdict}")
    equal = {name for row in rows if row["verdict"] == "equal" for name in row["features"]}
    print("Equal, and not in tested.toml:", ", ".join(sorted(equal - commands.listed())))


if __name__ == "__main__":
    main()
