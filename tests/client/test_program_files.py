"""An output folder shows the files that made it."""

import lockstep
from tests.client.test_shared_cluster import running
from tests.client.test_steering import MELT

RUN_FILE = """app = "lammps"
input = "../common/in.melt"
timesteps_per_step = 5
steps = {}
analysis = {{frame_every = 0, measure = "more/mine.py:count"}}
"""
OWN = """import lockstep, helper
lockstep.input_file("large.bin")
program = lockstep.Program(
    simulate=lambda step: step.save("x", 0), partitions=1, steps={},
    analyse=lambda step: step.publish("x", helper.X),
)
"""


def shown(folder):
    paths = (each for each in folder.rglob("*") if each.is_file() and each.name[0] != ".")
    return {str(each.relative_to(folder)): each.read_text() for each in paths}


def test_each_way_to_run_shows_the_run_file_the_script_and_the_functions(tmp_path, cli):
    files = {"run.toml": RUN_FILE.format(2), "more/mine.py": "def count(ids): return len(ids)"}
    for name, text in (files | {"../common/in.melt": MELT}).items():
        (path := tmp_path / "job" / name).resolve().parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    cli("run", file := tmp_path / "job/run.toml", "--inline", "--out", tmp_path / "inline")
    with running(tmp_path / "state", 2):
        lockstep.connect().submit(file).fetch(tmp_path / "fetched", follow=True)
    for out in "inline", "fetched":
        found = shown(tmp_path / out / "program")
        [script] = found.keys() - files.keys()
        assert script.endswith("common/in.melt") and found == files | {script: MELT}


def test_earlier_versions_and_the_users_own_files_stay(tmp_path, cli):
    file, out = tmp_path / "own.py", tmp_path / "out"
    (tmp_path / "large.bin").write_bytes(bytes(1 << 20))

    def run(steps, out=out):
        file.write_text(OWN.format(steps))
        (tmp_path / "helper.py").write_text(f"X = {steps}")
        cli("run", file, "--out", out, "--virtual-cores")
        return {"own.py": OWN.format(steps), "helper.py": f"X = {steps}"}

    first, second = run(2), run(3)
    assert shown(out / "program.before-step-2") == first and shown(out / "program") == second
    (out / "program/notes").write_text("mine")
    assert run(4) == shown(out / "program")
    assert shown(out / "program.edited") == second | {"notes": "mine"}
    assert lockstep.verify(out).problems == []
    (tmp_path / "taken/program").mkdir(parents=True)
    run(1, tmp_path / "taken")
    assert shown(tmp_path / "taken/program") == {}
