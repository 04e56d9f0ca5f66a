"""A program's file gets its own modules as they are now, whatever was imported before."""

import os
import subprocess
import sys

import pytest

MODEL = """
import lockstep
from params import RATE

program = lockstep.Program(
    simulate=lambda step: step.save("x", RATE),
    analyse=lambda step: step.publish("x", step.reduce(max, step.snapshot("x"))),
    partitions=1,
    steps=1,
)
"""
CALLER = """
import os, sys
from pathlib import Path
import lockstep

def run(folder, rate):
    Path(folder).mkdir(exist_ok=True)
    texts = dict(model={model!r}, params="from base import RATE", base=f"RATE = {{rate}}")
    for name, text in texts.items():
        Path(folder, f"{{name}}.py").write_text(text)
        os.utime(Path(folder, f"{{name}}.py"), (1e9, 1e9))  # As within one second.
    print(next(lockstep.run_inline(f"{{folder}}/model.py"))["x"])

Path("params.py").write_text("RATE = 9")
import params
{tracer}
run("a", 1), run("a", 2), run("b", 3), run("a", 4)
"""


@pytest.mark.parametrize("tracer", ["", "sys.settrace(lambda *_: None)"], ids=["plain", "debugger"])
def test_a_sweep_that_rewrites_a_module_gets_each_value(tmp_path, tracer):
    script = CALLER.format(model=MODEL, tracer=tracer)
    environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "", "PYTHONPYCACHEPREFIX": ""}
    said = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment)
    assert said.split() == [b"1", b"2", b"3", b"4"]


def test_programs_that_take_turns_under_a_debugger_keep_their_own_tasks_and_modules(tmp_path):
    model = MODEL.replace('"x", RATE)', '"x", [rate(), TIMES[1]()])').replace("steps=1", "steps=3")
    tasks = (
        "TIMES = [lockstep.task(lambda n=n: n * RATE) for n in (2, 3)]\n"
        "@lockstep.task\ndef rate(): import params; return params.RATE\n"
    )
    for rate in "12":
        (tmp_path / rate).mkdir()
        (tmp_path / rate / "model.py").write_text(model + tasks)
        (tmp_path / rate / "params.py").write_text(f"RATE = {rate}")
    script = (
        "import sys, lockstep; sys.settrace(lambda *_: None)\n"
        "for a, b in zip(*(lockstep.run_inline(f'{n}/model.py') for n in '12')):\n"
        "    print(a['x'], b['x'])"
    )
    said = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True)
    assert said.splitlines() == ["[1, 3] [2, 6]"] * 3
