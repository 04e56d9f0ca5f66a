"""An input file goes bad on a real node, while tasks are reading it."""

import json
import os
import shutil
from pathlib import Path

import pytest

from tests.faults.test_errors_and_exits import lines, run

pytestmark = pytest.mark.sandboxed


def test_no_result_comes_from_an_input_that_went_bad(tmp_path):
    program = shutil.copy(Path(__file__).parent / "programs" / "rotting.py", tmp_path)
    (tmp_path / "one.txt").write_text("1")
    os.environ["ROTTING_MARK"] = str(mark := tmp_path / "struck")
    status, stderr = run(program, out := tmp_path / "out")
    assert status == 0 and mark.exists(), stderr
    assert [json.loads(line)["totals"] for line in lines(out)] == [[n] * 3 for n in range(1, 10)]
