"""Counts which inputs in a folder, such as LAMMPS's examples, can run across nodes.

    python -m benchmarks.lammps.spreading FOLDER OUT.jsonl --jobs 8

Only scripts count that LAMMPS can set up, and that run timesteps of point atoms in three dimensions
with a short-range potential, without bonds or charges. Their size is ignored. With `--compare`,
those that spread and have no random thermostat are shortened, and compared with an unbroken LAMMPS.
"""

import argparse
import contextlib
import gzip
import io
import json
import multiprocessing
import re
import shutil
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import lockstep
from benchmarks.lammps import differential
from benchmarks.lammps.examples import REACHES_OUT, shortened
from lockstep.apps.lammps.spread import translator
from lockstep.apps.lammps.start import rehearsal
from lockstep.apps.md.forces.pair_style import styles
from lockstep.bundle import loading

_NUMBER = re.compile(rb"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?")
_ROWS = re.compile(rb"(ITEM: ATOMS id .*\n)((?:\d.*\n)+)")
_RUN = re.compile(rb"^(?=[ \t]*run\s)", re.MULTILINE)
_EVERY_PAIR = b"neigh_modify every 1 delay 0 check no\n"
_BONDED = {f"{kind}_style" for kind in ("bond", "angle", "dihedral", "improper", "kspace")}


def differences(script: Path, program: lockstep.Program) -> list[str]:
    """From an unbroken LAMMPS, which should rebuild its lists in every timestep."""
    expected = differential.unbroken(script)
    found = differential.joined(list(lockstep.run_inline(program)))
    outcomes = [
        differential.Outcome(each.thermo, {n: _sorted(n, data) for n, data in each.files.items()})
        for each in (expected, found)
    ]
    wrong = differential.differences(*outcomes, tolerance=1e-8)
    texts = [{n: _words(n, data) for n, data in each.files.items()} for each in outcomes]
    return wrong + [f"{n} has other words" for n in texts[0] if texts[0][n] != texts[1].get(n)]


def _sorted(name: str, data: bytes) -> bytes:
    """LAMMPS writes atoms in its own order."""
    if name.endswith(".gz"):
        return gzip.compress(_sorted(name.removesuffix(".gz"), gzip.decompress(data)), 1)
    if data.startswith(b"ITEM:"):
        return _ROWS.sub(lambda m: m[1] + b"".join(sorted(m[2].splitlines(True), key=_id)), data)
    if not name.endswith(".data"):
        return data
    head, atoms, velocities = re.split(rb"\n(?:Atoms # atomic|Velocities)\n\n", data)
    rows = (sorted(each.splitlines(), key=_id) for each in (atoms, velocities))
    return b"\n".join([head, *(row for each in rows for row in each)])


def _id(row: bytes) -> float:
    return float(row.split()[0])


def _words(name: str, data: bytes) -> list[bytes]:
    return _NUMBER.sub(b"", differential.comparable(name, data)).split()


def judge(script: Path, compares: bool) -> dict[str, Any]:
    if any(REACHES_OUT.search(path.read_bytes()) for path in _scripts_beside(script)):
        return {"verdict": "not counted", "why": "it opens a socket or a shell"}
    try:
        request = rehearsal.Request(str(script), 100, None, [])
        [survey], _ = rehearsal.survey_all(request, [{}])
    except lockstep.LockstepError as error:
        return {"verdict": "not counted", "why": str(error)[:200]}
    used = [feature.split() for feature in survey.features]
    pair = [style[0] for name, *style in used if name == "pair_style"]
    is_plain = all(
        each[0] not in _BONDED and each[1:] in ([], ["atomic"])
        for each in used
        if each[0] in (*_BONDED, "atom_style")
    )
    if not (survey.steps and pair and is_plain) or styles.refusal(pair):
        return {"verdict": "not counted", "why": "it is of another kind"}
    with mock.patch.object(translator, "ATOMS_MIN", 0), contextlib.redirect_stderr(io.StringIO()):
        why = loading.load(script).description.partition(" stays on one node: ")[2]
        if "two dimensions" in why:
            return {"verdict": "not counted", "why": why}
        row = {"verdict": "stays on one node" if why else "runs across nodes", "why": why}
        if compares and not why and not {"fix langevin", "fix temp/csvr"} & {*survey.features}:
            row["differences"] = _compared(script)
    return row | {"atoms": survey.atoms}


def _compared(original: Path) -> list[str]:
    with tempfile.TemporaryDirectory() as scratch:
        script = Path(shutil.copytree(original.parent, Path(scratch, "example")), original.name)
        script.write_bytes(_RUN.sub(_EVERY_PAIR, shortened(script.read_bytes())))
        try:
            return differences(script, loading.load(script))
        except (lockstep.LockstepError, RuntimeError) as error:
            return [repr(error)[:200]]


def _scripts_beside(script: Path) -> list[Path]:
    """The script, and the files that it names."""
    named = (
        script.parent / word
        for word in script.read_text(errors="replace").split()
        if len(word) < 99 and "\0" not in word
    )
    return [script, *filter(Path.is_file, named)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path, help="Scripts that it lists already are skipped.")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--compare", action="store_true")
    given = parser.parse_args()
    given.out.touch()
    rows = [json.loads(line) for line in given.out.read_text().splitlines()]
    found = {*given.folder.resolve().rglob("in.*"), *given.folder.resolve().rglob("*.in")}
    scripts = sorted(set(filter(Path.is_file, found)) - {Path(row["script"]) for row in rows})
    with ProcessPoolExecutor(
        given.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1
    ) as pool:
        judged = pool.map(judge, scripts, [given.compare] * len(scripts))
        for script, row in zip(scripts, judged, strict=True):
            rows.append({"script": str(script)} | row)
            given.out.write_text("".join(json.dumps(row) + "\n" for row in rows))
    for verdict, count in Counter(row["verdict"] for row in rows).most_common():
        print(f"{count:4} {verdict}")
    for row in (row for row in rows if row.get("differences")):
        print(f"{row['script']} differs: {row['differences']}")
    print(f"{sum(row.get('differences') == [] for row in rows):4} equal")
    reasons = Counter(_kind_of(row["why"]) for row in rows if row["verdict"] == "stays on one node")
    for reason, count in reasons.most_common(12):
        print(f"{count:4} {reason}")


def _kind_of(why: str) -> str:
    found = re.search(r"line \d+ \((.*?)\): (.*)", why)
    if not found:
        return why
    words = found[1].split()
    style = words[3:4] if words[0] in ("fix", "compute", "dump") else []
    return f"{' '.join([words[0], *style])}: {found[2][:70]}"


if __name__ == "__main__":
    main()
