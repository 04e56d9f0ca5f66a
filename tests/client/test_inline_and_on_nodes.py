"""A program gives the same values inline and on nodes, and a script hears how its run ended."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import lockstep
from tests.bundle.test_same_program_everywhere import on_a_node, python

SHAPE = {"nodes": 2, "cores": 1, "virtual_cores": True}
PROGRAM = """
import subprocess, lockstep
{top}
@lockstep.task
def values(n): return {values}
def simulate(step): step.save("n", step.number)
def analyse(step): step.publish_all(values(step.reduce(max, step.snapshot("n"))))
program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=2)
"""


def write(path, top, values):
    path.write_text(PROGRAM.format(top=top, values=values))
    return path


@pytest.fixture(scope="module")
def both(tmp_path_factory):
    folder = tmp_path_factory.mktemp("both")
    (folder / "~.txt").write_text("tilde")
    (folder / "T300.txt").touch()
    (folder / "latest.txt").symlink_to("T300.txt")
    (folder / "tool.sh").write_text("#!/bin/sh\necho 7\n")
    (folder / "tool.sh").chmod(0o755)
    top = 'A, B, C = map(lockstep.input_file, ["~.txt", "latest.txt", "tool.sh"])'
    values = """{
        "tilde": A.read_text(), "link": B.name, "tool": int(subprocess.check_output([C])),
        "file": b"x", "text": "files/file-000000.bin" if n else ""}"""
    path, shape = write(folder / "both.py", top, values), SHAPE | {"nodes": np.int64(2)}
    return list(lockstep.run_inline(path))[1], list(lockstep.run(path, out=folder / "o", **shape))[
        1
    ]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("tilde", "tilde"),
        ("link", "latest.txt"),
        ("tool", 7),
        ("file", b"x"),
        ("text", "files/file-000000.bin"),
    ],
)
def test_a_value_is_the_same(both, name, value):
    assert [each[name] for each in both] == [value, value]


@pytest.mark.parametrize("asks", [False, True])
def test_a_failure_that_nobody_asked_for_is_printed(tmp_path, asks):
    path = write(tmp_path / "failing.py", "", '{"a": 1 / n}')
    script = f"""
import contextlib, threading, lockstep
run = lockstep.run({str(path)!r}, out={str(tmp_path / "out")!r}, **{SHAPE})
[each.join() for each in threading.enumerate() if each.name == "lockstep"]
with contextlib.suppress(lockstep.RunFailed):
    {asks} and run.wait()
"""
    done = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, text=True, check=True
    )
    assert ("RunFailed" in done.stderr) != asks


@pytest.mark.parametrize("name", ["caf\udce9.py", "caf\udce9/a.txt"])
def test_a_name_that_is_not_utf_8_is_refused(tmp_path, name):
    (tmp_path / "caf\udce9").mkdir()
    (tmp_path / name).touch()
    path = tmp_path / (name if name.endswith(".py") else "plain.py")
    write(path, f"lockstep.input_file({name!r})", "{}")
    with pytest.raises(lockstep.ProgramError, match="is not UTF-8"):
        lockstep.run(path, out=tmp_path / "out", **SHAPE)


def test_a_program_objects_linked_input_has_the_name_that_nodes_know(tmp_path):
    (tmp_path / "T300.txt").write_text("300")
    (link := tmp_path / "latest.txt").symlink_to("T300.txt")
    top = 'LINK = lockstep.input_file("latest.txt"); TARGET = LINK.resolve()'
    path = write(tmp_path / "main.py", top, '{"name": LINK.name, "text": TARGET.read_text()}')
    script = """
import zipfile; from lockstep.client.packing import pack
zipfile.ZipFile((made := pack(program)).file).extractall("node")
print(next(lockstep.run_inline(program)))
"""
    inline = python(tmp_path, "-c", path.read_text() + script)
    link.unlink(), (tmp_path / "T300.txt").unlink()
    result = {"step": 0, "name": "latest.txt", "text": "300"}
    assert on_a_node(tmp_path / "node") == result == eval(inline)


def test_a_script_keeps_the_file_that_a_link_had_when_it_was_named(tmp_path):
    script = """
import lockstep, os, pathlib
paths = []
for heat in "300", "400":
    pathlib.Path(heat).write_text(heat); os.symlink(heat, "new"); os.replace("new", "latest")
    paths.append(lockstep.input_file("latest"))
print(*(each.read_text() for each in paths))
"""
    assert python(tmp_path, "-c", script) == "300 400\n"


def test_inline_runs_in_two_threads_keep_their_own_values():
    def last(seed):
        kick = lockstep.task(lambda random, x: x + random.integers(9))
        program = lockstep.Program(
            start=lambda step: step.save("x", 1000 * seed),
            simulate=lambda step: step.save("x", kick(generator(seed), step.previous("x"))),
            analyse=lambda step: step.publish("x", step.snapshot("x")),
            partitions=1,
            steps=20,
        )
        return [*lockstep.run_inline(program)][-1]

    with ThreadPoolExecutor(2) as pool:
        assert [*pool.map(last, range(4))] == [*map(last, range(4))]


def generator(seed):
    time.sleep(0.001)  # Another thread gets to run while the step unfolds.
    return np.random.default_rng(seed)
