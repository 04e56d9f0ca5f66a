"""The manual's own functions, through real nodes, a mistake and a resume."""

import re
from pathlib import Path

import pytest

import lockstep

MANUAL = Path(__file__).parents[3] / "docs/reference" / "analysis.md"
RUN_FILE = """
app = "md"
steps = 6
timesteps_per_step = 40
initial_temperature = 1.5
lattice = { cells = 5, density = 0.3 }
grid = [2, 2, 3]

[analysis]
colour = "cluster"
dump_every = 2
measure = ["mine.py:gyration", "mine.py:fragile"]
total = ["mine.py:density_profile", "mine.py:surface_atoms"]
reach = 1.3
"""


def test_a_mended_function_resumes_to_the_output_of_one_process(tmp_path):
    example = "".join(re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL))
    run_file, out = tmp_path / "run.toml", tmp_path / "out"
    run_file.write_text(RUN_FILE)
    cluster = {"out": out, "nodes": 3, "cores": 2, "virtual_cores": True}

    (tmp_path / "mine.py").write_text(example + "def fragile(step):\n return 0 // (step - 3)")
    with pytest.raises(lockstep.RunFailed, match=r"(?s)mine\.py.*ZeroDivisionError"):
        lockstep.run(run_file, **cluster).wait()
    assert len((out / "results.jsonl").read_text().splitlines()) <= 3

    (tmp_path / "mine.py").write_text(example + "def fragile(step):\n return 0")
    with lockstep.run(run_file, **cluster) as run:
        results = list(run)
    assert results == list(lockstep.run_inline(run_file))
    assert results[-1]["msd"] > results[2]["msd"] > 0
    assert sum(results[-1]["density_profile"]) == 500
    assert 0 < results[-1]["surface_atoms"] <= 500
    assert results[-1]["gyration"] > 1
