"""`lockstep render` against the frames of the run itself."""

import shutil
import subprocess
import sys

import pytest
from click.testing import CliRunner

import lockstep
from lockstep.cli import main
from lockstep.output import linked_files

RUN_FILE = """
app = "md"
steps = 3
timesteps_per_step = 20
keep_every = 1
initial_temperature = 1.0
lattice = { cells = 6, density = 0.9 }
grid = [2, 1, 2]
boundary = "p p s"
deform = { x = { rate = 3.0 } }
"""
VIEWS = """
[analysis]
width = 320
height = 200
camera = { azimuth = [[0, 0], [2, 60]] }
views.plain = {}
views.fast = { colour = "structure", show = "mine.py:fast", dump_every = 1 }
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("render")
    (folder / "mine.py").write_text(
        "def fast(velocities, step):\n return velocities[:, 0] > step / 9"
    )
    (folder / "run.toml").write_text(RUN_FILE + VIEWS)
    options = {"out": folder / "out", "nodes": 2, "cores": 1, "virtual_cores": True}
    lockstep.run(folder / "run.toml", **options).wait()
    return folder


def render(folder, table, *more):
    (folder / "try.toml").write_text(table)
    return CliRunner().invoke(
        main, [*map(str, ["render", folder / "out", folder / "try.toml", *more])]
    )


def test_dislocations_are_written_beside_their_frame(folder, tmp_path):
    table = '[analysis]\ndislocations = "fcc"\ngrains = true\nstrain = true\npartial_rdf = true'
    assert render(folder, table, "-o", tmp_path).exit_code == 0
    made = {each.name for each in tmp_path.iterdir()}
    assert made == {"dislocation_lines-000002.json", "frame-000002.png"}


def test_it_prints_what_it_measures_and_names_what_it_cannot(folder, tmp_path):
    (folder / "sums.py").write_text(
        "def count(ids): return {'counted': len(ids), 'raw': b'1'}\n"
        "def gone(displacement): return displacement.max()"
    )
    table = (
        '[analysis]\ngrains = true\nvacancies = true\nmeasure = ["sums.py:gone", "sums.py:count"]'
    )
    lines = render(folder, table, "-o", tmp_path).output.splitlines()
    said = dict(line.split(": ", 1) for line in lines if ": " in line)
    assert said["counted"] == "864" and (tmp_path / "raw-000002.bin").read_bytes() == b"1"
    assert {"grains", "gone_not_measured", "vacancies_not_measured"} <= said.keys()
    assert "vacancies" not in said


def test_a_kept_step_gives_the_files_of_the_run_even_where_none_were_due(folder, tmp_path):
    table = VIEWS.replace("dump_every = 1", "dump_every = 5, frame_every = 2")
    assert render(folder, table, "--step", 1, "-o", tmp_path).exit_code == 0
    made = list(tmp_path.iterdir())
    assert len(made) == 3
    for file in made:
        [original] = (folder / "out").glob(f"f*/{file.name}")
        assert file.read_bytes() == original.read_bytes()


def test_a_function_imports_what_lies_beside_the_file(folder, tmp_path):
    (tmp_path / "helper.py").write_text("AXIS = 2")
    function = "from helper import AXIS\ndef up(positions): return positions[:, AXIS]"
    (tmp_path / "own.py").write_text(function)
    (folder / "shared.toml").write_text('[analysis]\ncolour = "own.py:up"')
    (tmp_path / "view.toml").symlink_to(folder / "shared.toml")
    words = ["render", folder / "out", tmp_path / "view.toml", "-o", tmp_path / "made"]
    subprocess.run([sys.executable, "-m", "lockstep", *words], check=True)
    assert (tmp_path / "made/frame-000002.png").exists()


@pytest.mark.parametrize(
    ("table", "target", "message"),
    [
        ('[analysis]\ncolour = "displacement"', ".", "no displacement"),
        ('[analysis]\nstrain = true\ncolour = "d2min"', ".", "no d2min"),
        ('[analysis]\nvacancies = true\ncolour = "occupancy"', ".", "no occupancy"),
        ('[analysis]\ncolour = "von_mises"', ".", "no stresses"),
        ("[analysis]\nwidht = 3", ".", "did you mean 'width'"),
        ("", "out/frames", "the run's own results"),
    ],
)
def test_what_cannot_be_done_is_said(folder, table, target, message):
    done = render(folder, table, "-o", folder / target)
    assert done.exit_code == 1
    assert message in done.output


@pytest.mark.parametrize("linked", [False, True])
def test_a_snapshots_own_file_does_not_overwrite_the_runs_frames(folder, tmp_path, linked):
    out = shutil.copytree(folder / "out", tmp_path / "out", ignore=lambda *_: ["cluster", "data"])
    frames = out / "frames"
    if linked:
        frames = frames.rename(tmp_path / "other-disk")
        (out / "frames").symlink_to(frames)
        linked_files.claim(out)
    own = min((out / "snapshots").iterdir())
    (view := tmp_path / "view.toml").write_text("[analysis]\nwidth = 64")
    for source in (own, shutil.copy(own, tmp_path), folder / "out"):
        done = CliRunner().invoke(main, [*map(str, ["render", source, view, "-o", frames])])
        assert "the run's own results" in done.output
    assert lockstep.verify(out).problems == []
