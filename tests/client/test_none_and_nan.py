"""An output folder tells `None` from NaN and infinity, and its lines stay strict JSON."""

import csv
import json
import math

import msgspec
import numpy as np
import pytest

import lockstep
from lockstep.client.inline import write_inline
from lockstep.model.publishing import pack_result
from lockstep.protocol import not_finite, result

PROGRAM = """
import lockstep

@lockstep.task
def measure(n):
    return [None, float("nan"), float("-inf"), 1.5][n]

def analyse(step):
    step.publish("x", measure(step.number))

program = lockstep.Program(
    simulate=lambda step: step.save("n", 0), analyse=analyse, partitions=1, steps=4
)
"""


def line_of(**values):
    return result.unpack(pack_result(0, b"", None, [(None, values)])[0]).line


@pytest.mark.parametrize(
    ("value", "read"),
    [
        (np.float32("nan"), math.nan),
        (np.longdouble("inf"), math.inf),
        (np.array([[1, np.nan], [-np.inf, 2]]), [[1.0, math.nan], [-math.inf, 2.0]]),
        ((None, math.nan), [None, math.nan]),
        ({3: math.inf, "null": None}, {"3": math.inf, "null": None}),
    ],
)
def test_each_number_returns_to_its_place(value, read):
    values = msgspec.json.decode(line_of(none=None, value=value))
    assert repr(not_finite.restored(values)) == repr({"step": 0, "none": None, "value": read})


def test_finite_lines_have_no_marks_and_no_program_can_forge_them():
    assert line_of(x=None, y="null") == b'{"step":0,"x":null,"y":"null"}'
    with pytest.raises(lockstep.ProgramError, match="already has a value"):
        line_of(**{not_finite.NAME: {"x": "nan"}})


def test_the_folder_keeps_them_apart(tmp_path):
    (tmp_path / "nulls.py").write_text(PROGRAM)
    list(write_inline(tmp_path / "nulls.py", out := tmp_path / "out"))
    lines = [*map(json.loads, (out / "results.jsonl").read_text().splitlines())]
    assert [line["x"] for line in lines] == [None, None, None, 1.5]
    assert [line.get("$not_finite") for line in lines] == [None, {"x": "nan"}, {"x": "-inf"}, None]
    rows = csv.DictReader((out / "values.csv").read_text().splitlines())
    assert [row["x"] for row in rows] == ["", "nan", "-inf", "1.5"]
    assert lockstep.verify(out).problems == []


def test_a_local_run_yields_what_an_inline_run_does(tmp_path):
    (program := tmp_path / "nulls.py").write_text(PROGRAM)
    run = lockstep.run(program, nodes=2, cores=1, virtual_cores=True, out=tmp_path / "out")
    assert repr([*run]) == repr([*lockstep.run_inline(program)])
