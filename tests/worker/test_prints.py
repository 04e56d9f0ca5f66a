import re
import subprocess
import sys
from pathlib import Path

import pytest

import lockstep

PROGRAM = """
import lockstep

@lockstep.task
def talk(partition):
    for line in range(500):
        print("partition", partition, "line", line)

program = lockstep.Program(
    simulate=lambda step: step.save("x", talk(step.partition)),
    analyse=lambda step: print("no end", end="") if step.partition == 0 else None,
    partitions=16,
    steps=1,
)
"""


def printed_by(program, folder):
    (folder / "program.py").write_text(program)
    options = {"nodes": 2, "cores": 4, "virtual_cores": True}
    list(lockstep.run(folder / "program.py", out=folder / "out", **options))
    return "".join(path.read_text() for path in folder.glob("out/.lockstep/logs/output/*"))


def test_lines_that_tasks_print_at_once_stay_whole(tmp_path):
    logs = printed_by(PROGRAM, tmp_path)
    assert logs.count("no end") == 1
    expected = {f"partition {p} line {line}" for p in range(16) for line in range(500)}
    assert set(re.sub("no end\n?", "", logs).splitlines()) == expected


def test_printing_on_a_full_disk_raises_nothing():
    script = "from lockstep.worker import prints; prints.take_over(); print('x' * 20_000); print(1)"
    with Path("/dev/full").open("wb") as full:
        assert subprocess.run([sys.executable, "-c", script], stdout=full).returncode == 0


def test_lines_that_a_full_pipe_would_split_stay_whole(tmp_path):
    program = PROGRAM.replace("500", "50").replace('"line", line', 'f"{partition:x}" * 7000')
    lines = re.sub("no end\n?", "", printed_by(program, tmp_path)).splitlines()
    assert {*lines} == {f"partition {p} " + f"{p:x}" * 7000 for p in range(16)}


def test_opening_a_standard_stream_by_name_erases_no_line(tmp_path):
    program = PROGRAM.replace("500", "3").replace("line)", 'line, file=open("/dev/stdout", "w"))')
    lines = re.sub("no end\n?", "", printed_by(program, tmp_path)).splitlines()
    assert {*lines} == {f"partition {p} line {line}" for p in range(16) for line in range(3)}


@pytest.mark.parametrize(
    "stream",
    [
        "sys.stdout.buffer",
        pytest.param(
            "sys.stdout",
            marks=pytest.mark.xfail(strict=True, raises=lockstep.RunFailed, reason="it is a pipe"),
        ),
    ],
)
def test_a_task_can_treat_its_standard_output_as_a_file(tmp_path, stream):
    talk = f"""import os, sys, numpy as np
    before = sys.stdout.tell()
    print("line", flush=True), os.fsync(sys.stdout), os.fdatasync(2)
    assert sys.stdout.tell() == before + 5
    np.arange(3).tofile({stream}, sep="-"), np.array([b"bytes"]).tofile(sys.stdout.buffer)
"""
    program = re.sub(r"for line.*\n.*\n", lambda _: talk, PROGRAM).replace("=16", "=1")
    assert printed_by(program, tmp_path).replace("no end", "").split() == ["line", "0-1-2bytes"]


def test_a_thread_s_long_lines_stay_whole_beside_a_subprocess(tmp_path):
    talk = """import subprocess, threading
    (thread := threading.Thread(target=lambda: [print("x" * 9000) for _ in range(300)])).start()
    subprocess.run("for n in `seq 9000`; do echo y; done", shell=True), thread.join()
"""
    program = re.sub(r"for line.*\n.*\n", lambda _: talk, PROGRAM).replace("=16", "=4")
    assert {*re.sub("no end\n?", "", printed_by(program, tmp_path)).split()} == {"x" * 9000, "y"}
