"""A program means the same where it is submitted, on a node, inline, and after a resume."""

import io
import json
import os
import subprocess
import sys
import zipfile

import pytest

from lockstep.bundle.imports import Imports
from lockstep.client.packing import pack

WALK = """
import dataclasses, enum, sys, lockstep

class Phase(enum.Enum):
    SOLID = 1

@dataclasses.dataclass
class State:
    x: int
    phase: Phase = Phase.SOLID

    def advanced(self):
        return dataclasses.replace(self, x=self.x + STRIDE * (self.phase is Phase.SOLID))

advance = lockstep.task(lambda state: state.advanced())
x_of = lockstep.task(lambda state: state.x)
program = lockstep.Program(
    start=lambda step: step.save("state", State(0)),
    simulate=lambda step: step.save("state", advance(step.previous("state"))),
    analyse=lambda step: step.publish("x", step.reduce(max, x_of(step.snapshot("state")))),
    partitions=2, steps=STEPS, keep_every=1,
)
if __name__ == "__main__":
    lockstep.run(program, nodes=2, cores=1, virtual_cores=True, out="out").wait()
"""
THREADS = """
import lockstep, numpy, threadpoolctl
threads = {each["num_threads"] for each in threadpoolctl.threadpool_info()}
analyse = lambda step: step.publish("threads", sorted(threads))
program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
"""


def python(folder, *words, **options):
    command = [sys.executable, "-B", *words]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stderr
    return done.stdout


def write_walk(folder, stride, steps):
    (folder / "walk.py").write_text(WALK.replace("STRIDE", stride).replace("STEPS", steps))


def unpack(path, folder):
    zipfile.ZipFile(io.BytesIO(b"".join(pack(path).chunks()))).extractall(folder)


def on_a_node(folder):
    """The first result of an unpacked bundle, in a process that has not loaded the program."""
    code = (
        "import json, pathlib, lockstep; from lockstep.bundle import bundle; "
        "print(json.dumps(next(lockstep.run_inline(bundle.load(pathlib.Path.cwd())))))"
    )
    return json.loads(python(folder, "-c", code))


def test_a_resumed_program_object_gives_its_state_the_mended_class(tmp_path):
    for stride, steps in ("1", "2"), ("100", "4"):
        write_walk(tmp_path, stride, steps)
        python(tmp_path, "walk.py")
    lines = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [json.loads(line)["x"] for line in lines] == [1, 2, 102, 202]
    state = "lockstep.read_snapshot('out', trusted=True).piece(0)['state']"
    read = f"import lockstep; print({state}.advanced().x)"
    assert python(tmp_path, "-c", read) == "302\n"


@pytest.mark.parametrize(
    ("state", "expected"),
    [
        ("State(0)", 100),
        ("[State(5, Phase.SOLID)][0]", 105),
        ("type('State', (), {'x': 7, 'y': 0})()", 7),
        ("made()", 8),
    ],
)
def test_a_block_of_an_earlier_release_gets_the_mended_class(tmp_path, state, expected):
    write_walk(tmp_path, "1", "1")
    define = "exec(open('walk.py').read().partition('if __name__')[0]); import cloudpickle\n"
    made = (
        "def made():\n class State:\n  x = 8\n  def advanced(self): return self\n return State()\n"
    )
    python(tmp_path, "-c", f"{define}{made}open('block', 'wb').write(cloudpickle.dumps({state}))")
    write_walk(tmp_path, "100", "1")
    python(tmp_path, "-c", define + "cloudpickle.dump(program, open('program.pickle', 'wb'))")
    read = (
        "import pathlib; from lockstep.bundle import loading, sealing, stored as c\n"
        "c.symbols.table = sealing.table_of(loading.load(pathlib.Path('program.pickle')))\n"
        "s = c.loads(open('block', 'rb').read()); print(getattr(s, 'advanced', lambda: s)().x)"
    )
    assert python(tmp_path, "-c", read) == f"{expected}\n"


def test_a_class_that_a_task_makes_is_refused(tmp_path):
    write_walk(tmp_path, "1", "1")
    text = (tmp_path / "walk.py").read_text()
    other = "lambda state: type('State', (), {'x': 7})()"
    (tmp_path / "walk.py").write_text(text.replace("lambda state: state.advanced()", other))
    with pytest.raises(AssertionError, match="State was made after the program had loaded"):
        python(tmp_path, "walk.py")


def test_a_kept_block_of_the_programs_own_class_is_read(tmp_path):
    write_walk(tmp_path, "1", "2")
    python(tmp_path, "-m", "lockstep", "run", "walk.py", "--inline", "--out", "out")
    read = "lockstep.read_snapshot('out', trusted=True).piece(0)['state']"
    assert (
        python(tmp_path, "-c", f"import lockstep, walk; print({read} == walk.State(2))") == "True\n"
    )
    with pytest.raises(AssertionError, match="exactly one imported program must define"):
        python(tmp_path, "-c", f"import lockstep; {read}")


@pytest.mark.parametrize(
    ("pattern", "folder", "expected"),
    [
        ("'data/*.txt'", "''", ["data/1.txt", "data/2.txt"]),
        ("'./data/*.txt'", "''", ["./data/1.txt", "./data/2.txt"]),
        ("'*.txt'", "HERE / 'data'", ["1.txt", "2.txt"]),
        ("'*.txt'", "''", ["3.txt"]),
        ("'*/*.txt'", "''", ["data/1.txt", "data/2.txt", "tables/t.txt"]),
        ("'*.txt'", "'../apart'", ["4.txt"]),
        ("'*.txt'", "'{top}/apart'", ["4.txt"]),
        ("'{top}/*/4.txt'", "''", ["{top}/apart/4.txt"]),
    ],
)
def test_a_node_lists_the_files_that_the_submitter_did(tmp_path, pattern, folder, expected):
    top = tmp_path / "home"
    for name in ["study/data/1", "study/data/2", "study/3", "study/tables/t", "apart/4"]:
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / f"{name}.txt").write_text(name)
    (path := top / "study/main.py").write_text(
        "from pathlib import Path; import lockstep; HERE = Path(__file__).parent\n"
        "lockstep.input_file('tables/t.txt'), lockstep.input_file('./tables/t.txt')\n"
        f"names = lockstep.input_names({pattern}, folder := {folder})\n".format(top=top)
        + "paths = [lockstep.input_file(Path(folder, name)) for name in names]\n"
        "analyse = lambda step: step.publish('names', names)\n"
        "program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)\n"
    )
    unpack(path, tmp_path / "node")
    assert on_a_node(tmp_path / "node")["names"] == [n.format(top=top) for n in expected]


@pytest.mark.parametrize("call", ["importlib.import_module('psutil')", "__import__('psutil')"])
def test_a_package_that_is_imported_by_its_name_is_required(call):
    imports = Imports()
    code = f"def fit():\n    print('pytest')\n    return {call}"
    imports.add_code(compile(code, "main.py", "exec"), "")
    assert [*imports.packages()] == ["psutil"]


def test_a_file_loads_inline_with_a_workers_one_thread(tmp_path):
    (tmp_path / "main.py").write_text(THREADS)
    code = "import json, lockstep; print(json.dumps(*lockstep.run_inline('main.py')))"
    many = os.environ | {"OPENBLAS_NUM_THREADS": "2", "PYTHONHASHSEED": "0"}
    assert json.loads(python(tmp_path, "-c", code, env=many))["threads"] == [1]


def test_a_record_array_names_numpys_class(tmp_path):
    code = (
        "import numpy as np; from lockstep.worker import encoding; "
        "_, parts = encoding.parts_of(np.zeros(1, [('x', 'f8')]).view(np.recarray)); "
        "print(b'cloudpickle' in bytes(parts[0]))"
    )
    assert python(tmp_path, "-c", code) == "False\n"


def test_an_inline_run_ends_quietly_although_a_task_has_kept_an_array(tmp_path):
    (tmp_path / "main.py").write_text(
        "import lockstep\nKEPT = []\n"
        "keep = lockstep.task(lambda: KEPT.append(lockstep.empty(300_000)))\n"
        "simulate = lambda step: step.save('x', keep())\n"
        "program = lockstep.Program(simulate=simulate, analyse=id, partitions=1, steps=1)\n"
    )
    command = [sys.executable, "-m", "lockstep", "run", "main.py", "--inline"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert "Error" not in done.stderr
