"""A dump's frames are measured as the run that wrote them was."""

import numpy as np
import pytest
from click.testing import CliRunner

import lockstep
from lockstep.apps.dump import program
from lockstep.cli import main
from tests.apps.analysis.test_invariance import frame_of
from tests.client.test_steering import MELT

TABLE = "[analysis]\nwidth = 48\nheight = 48\nrdf_distance = 2.4\nneighbour_distance = 1.3\n"
FORMS = {"plain": "x y z ix iy iz", "scaled": "element xsu ysu zsu", "wrapped": "xs ys zs"}


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    """The folder of a sheared run with its dumps, and its results."""
    folder = tmp_path_factory.mktemp("live")
    lines = ["change_box all triclinic", "fix 2 all deform 1 xy erate -1 yz erate 0.5"]
    for name, columns in FORMS.items():
        lines.append(f"dump {name} all custom 5 {name}.dump id type {columns}")
        lines.append(f"dump_modify {name} format float %.17g delay 1")
    (folder / "in.melt").write_text(MELT.replace("run 25", "\n".join([*lines, "run 15"])))
    head = 'app = "lammps"\ninput = "in.melt"\nranks = 1\ntimesteps_per_step = 5\n'
    (folder / "live.toml").write_text(head + TABLE)
    results = list(lockstep.run_inline(folder / "live.toml"))
    for name in FORMS:
        (folder / f"{name}.dump").write_bytes(b"".join(each[f"{name}.dump"] for each in results))
    return folder, results


def measure(folder, name, more=""):
    file = folder / "again.toml"
    file.write_text(f'app = "dump"\ninput = "{name}.dump"\nunits = "lj"\n{TABLE}{more}')
    return list(lockstep.run_inline(file))


@pytest.mark.parametrize(("name", "atoms"), [("plain", 1000), ("scaled", 200), ("wrapped", 300)])
def test_a_tilted_dump_has_the_pairs_of_its_run_on_any_partitions(live, name, atoms, monkeypatch):
    monkeypatch.setattr(program, "_ATOMS_OF_A_PARTITION", atoms)
    again = measure(live[0], name)
    for ours, theirs in zip(again, live[1], strict=True):
        for key in ("timestep", "atoms", "mean_coordination", "clusters", "rdf"):
            assert ours[key] == pytest.approx(theirs[key], rel=1e-9)
    assert "msd" not in again[-1] if name == "wrapped" else 0 < again[-1]["msd"] < 0.2


@pytest.mark.parametrize(
    ("cut", "more", "reason"),
    [
        (lambda text: text[:-5], "", "cut off"),
        (lambda text: text[: text.rindex("\n", 0, -1) + 1], "", "499 lines for the 500 atoms"),
        (lambda text: text.replace("\n7 1 ", "\n8 1 "), "", "two atoms have the id 8"),
        (lambda text: text.replace("\n7 1 ", "\n7 x "), "", "bad line at timestep 5"),
        (lambda text: text[9:], "", "no frame"),
        (str, "msd = true", "need the columns"),
        (str, "colour = 'speed'", "needs velocities"),
    ],
)
def test_what_a_dump_cannot_give_is_refused(live, cut, more, reason):
    (live[0] / "bad.dump").write_text(cut((live[0] / "wrapped.dump").read_text()))
    with pytest.raises(lockstep.ProgramError, match=reason):
        measure(live[0], "bad", more)


def test_render_draws_one_frame_as_the_run_of_the_dump_does(live, tmp_path):
    folder, frame = live[0], measure(live[0], "plain")[1]["frame"]
    words = ["render", folder / "plain.dump", folder / "again.toml", "--step", 1, "-o", tmp_path]
    CliRunner().invoke(main, [*map(str, words)], catch_exceptions=False)
    assert (tmp_path / "frame-000001.png").read_bytes() == frame


def test_a_run_that_a_result_has_ended_can_go_on(tmp_path):
    (tmp_path / "a.dump").write_text(frame_of(np.eye(3), (9, 9, 9)) * 7)
    (tmp_path / "mine.py").write_text("def f(step): return {'run_ended': step == 0}")
    path, out = tmp_path / "run.toml", tmp_path / "out"
    head = "app = 'dump'\ninput = 'a.dump'\nunits = 'lj'\n"
    for more, steps in (("", 5), ("steps = 8\n", 7)):
        path.write_text(f"{head}{more}{TABLE}measure = 'mine.py:f'")
        lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True).wait()
        assert len((out / "results.jsonl").read_text().splitlines()) == steps


def test_fewer_steps_than_frames_take_the_first(live):
    file = live[0] / "first.toml"
    file.write_text(f'app = "dump"\ninput = "plain.dump"\nunits = "lj"\nsteps = 2\n{TABLE}')
    assert [each["msd"] for each in lockstep.run_inline(file)] == [
        each["msd"] for each in measure(live[0], "plain")[:2]
    ]
