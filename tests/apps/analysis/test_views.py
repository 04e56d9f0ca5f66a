"""Selections, named views, legends, and the dumps that follow them."""

import dataclasses

import numpy as np
import pytest
from numba.core import event

import lockstep
from lockstep.apps.analysis import dump
from lockstep.apps.analysis.render import legend
from lockstep.model import storing
from tests.apps.analysis.scenes import analyse, atoms_of, liquid, pixels_of, program_of, system_of

LENGTH = 12
POSITIONS = liquid(LENGTH)
SYSTEM = system_of(LENGTH, (3, 2, 2), atoms=len(POSITIONS), names=("Cu", "Ni"))
ATOMS = atoms_of(SYSTEM, POSITIONS)
X, Y, Z = ATOMS["positions"].T
SMALL = {"width": 300, "height": 200}


@pytest.fixture
def mine(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "mine.py").write_text(
        "def high(positions):\n return positions[:, 2] > 7\n"
        "def twice(energies):\n return 2 * energies\n"
    )


def table_of(text):
    lines = text.decode().splitlines()
    assert int(lines[3]) == len(lines) - 9
    return dict(
        zip(lines[8].split()[2:], zip(*map(str.split, lines[9:]), strict=True), strict=True)
    )


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"show": {"type": "Ni"}}, ATOMS["types"] == 2),
        ({"hide": {"type": [2]}}, ATOMS["types"] == 1),
        (
            {"show": {"x": [-np.inf, 5], "energy": [0, 1]}},
            (X <= 5) & (abs(ATOMS["energies"] - 0.5) <= 0.5),
        ),
        (
            {"hide": {"x": [6, 99], "y": [0, 6]}, "show": {"z": [0, 9]}},
            ((X < 6) | (Y > 6)) & (Z <= 9),
        ),
        ({"show": {"slice": {"normal": [1, 1, 0]}}}, X + Y <= 12),
        (
            {"show": {"slice": {"normal": [0, 0, 2], "through": [0, 0, 3], "thickness": 4}}},
            abs(Z - 3) <= 2,
        ),
        ({"show": "mine.py:high"}, Z > 7),
        ({"hide": {"mine.py:twice": [-np.inf, 1]}}, ATOMS["energies"] > 0.5),
    ],
)
def test_a_selection_gives_the_dump_and_the_frame_of_those_atoms_alone(keys, expected, mine):
    result = analyse(SYSTEM, POSITIONS, dump_every=1, colour="y", **SMALL, **keys)
    assert sorted(map(int, table_of(result["dump"])["id"])) == sorted(ATOMS["ids"][expected])
    assert result["shown"] == expected.sum()
    # So hidden atoms cast no shade, across borders either, and set no end of the colour bar.
    alone = analyse(system_of(LENGTH), POSITIONS[expected], colour="y", **SMALL)
    assert result["frame"] == alone["frame"]


def test_defects_alone_are_shown_and_a_perfect_crystal_leaves_nothing():
    perfect = np.round((POSITIONS - 1 / 7 * 3) * 7 / 6) * 6 / 7 + 3 / 7
    keys = {"hide": {"structure": "fcc"}, "dump_every": 1, "colour": "speed", **SMALL}
    whole, damaged = analyse(SYSTEM, perfect, perfect[1:], **keys)
    assert (whole["shown"], damaged["shown"], damaged["structures"]["other"]) == (0, 12, 12)
    assert whole["dump"].endswith(b"ix iy iz element\n")


def test_any_value_is_a_column(mine, monkeypatch):
    monkeypatch.setattr(dump, "_ROWS_PER_TASK", 50)
    names = ["id", "element", "mass", "speed", "fx", "mine.py:twice", "mine.py:high"]
    result = analyse(SYSTEM, POSITIONS, frame_every=0, dump_every=1, dump_columns=names)
    table = table_of(result["dump"])
    assert list(table) == ["id", "element", "mass", "speed", "fx", "twice", "high"]
    rows = np.argsort(ATOMS["ids"])[np.argsort(np.argsort(np.array(table["id"], int)))]
    assert list(table["element"]) == [SYSTEM.type_names[t - 1] for t in ATOMS["types"][rows]]
    assert (np.array(table["twice"], float) == 2 * ATOMS["energies"][rows]).all()
    assert (np.array(table["high"], float) == (Z[rows] > 7)).all()
    speeds = np.linalg.norm(ATOMS["velocities"][rows], axis=1)
    np.testing.assert_allclose(np.array(table["speed"], float), speeds)
    assert set(table["fx"]) == {"nan"}  # These snapshots have no forces.


def test_a_large_system_may_dump_a_selection():
    large = dataclasses.replace(SYSTEM, atoms=19_000_000)
    result = analyse(large, POSITIONS, frame_every=0, dump_every=1, show={"z": [0, 1]})
    assert result["shown"] == len(table_of(result["dump"])["id"]) == (Z <= 1).sum()


def test_a_selection_that_outgrows_the_result_is_dumped_all_the_same(monkeypatch):
    keys = {"frame_every": 0, "dump_every": 1, "show": {"z": [0, 9]}}
    within = analyse(SYSTEM, POSITIONS, **keys)["dump"]
    monkeypatch.setattr(storing, "IN_RESULT_BYTES_MAX", 5000)
    assert len(within) > 5000 and analyse(SYSTEM, POSITIONS, **keys)["dump"] == within


def test_each_view_is_what_a_run_with_its_keys_alone_would_give():
    shared = SMALL | {"colour": "x", "colour_range": [0, 5], "camera": {"zoom": 1.2}}
    views = {
        "top": {"camera": {"elevation": 90}, "radius": 1.2, "frame_every": 2},
        "défauts": {"colour": "centrosymmetry", "hide": {"structure": "fcc"}, "dump_every": 1},
    }
    first, second = analyse(SYSTEM, POSITIONS, POSITIONS, views=views, **shared)
    assert {"frame", "top.dump"}.isdisjoint(first)
    assert "top.frame" not in second
    top = shared | views["top"] | {"camera": {"zoom": 1.2, "elevation": 90}}
    assert first["top.frame"] == analyse(SYSTEM, POSITIONS, **top)["frame"]
    alone = analyse(SYSTEM, POSITIONS, **shared | views["défauts"] | {"colour_range": None})
    for name in ("frame", "dump", "shown", "colour_range"):
        assert first[f"défauts.{name}"] == alone[name]


def test_the_legend_has_the_time_and_the_colours_and_the_frame_keeps_its_size():
    keys = SMALL | {"type_colours": ["red", "blue"]}
    early, late = map(pixels_of, analyse(SYSTEM, POSITIONS, POSITIONS, **keys))
    rows = legend.rows_for(300, 200)
    assert early.shape == (200, 300, 3)
    assert (early[:-rows] == late[:-rows]).all()
    assert (early[-rows:] != late[-rows:]).any()
    assert {(255, 0, 0), (0, 0, 255)} < set(map(tuple, early[-rows:].reshape(-1, 3)))


@pytest.mark.parametrize(
    "limits", [(0, 0), (np.inf, -np.inf), (-3.5401, -3.54), (-1e308, 1e308), (5, 1)]
)
@pytest.mark.parametrize("title", ["", "энергия " * 40])
def test_any_title_and_range_fit_the_strip(title, limits):
    caption = legend.Caption("t = 1 ps", legend.Bar(title, np.arange(256), limits))
    assert legend.draw(caption, 240, 18, 0).shape == (18, 240, 3)


def test_views_compile_nothing_after_warm_up():
    views = {"a": {"colour": "centrosymmetry", "hide": {"structure": "fcc"}, "dump_every": 1}}
    program = program_of(SYSTEM, [POSITIONS], views=views | {"b": {"show": {"z": [50, 51]}}})
    program.warm_up()
    with event.install_recorder("numba:compiler_lock") as recorder:
        list(lockstep.run_inline(program))
    assert not recorder.buffer


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"show": "defects"}, "table of conditions"),
        ({"show": {"enrgy": 1}}, "Did you mean 'energy'"),
        ({"show": {"z": 3}}, r"show.z is 3; it must be \[low, high\]"),
        ({"show": {"z": [3, 1]}}, r"must be \[low, high\]"),
        ({"hide": {"structure": "FCC"}}, "it can be other, fcc"),
        ({"hide": {"type": 3}}, "it can be Cu, Ni, 1, 2"),
        ({"show": {"slice": {"normal": [0, 0, 0]}}}, "no direction"),
        ({"views": {"a/b": {}}}, "a view's name"),
        ({"views": {"a": {"color": "x"}}}, r"views.a\].*did you mean 'colour'"),
        ({"views": {"a": {"radius": 9}}}, r"views.a\].*radius is 9"),
        ({"dump_every": 1, "dump_columns": ["q"]}, "dump_columns has 'q'"),
        ({"centrosymmetry_neighbours": 7}, "multiple of 2"),
        ({"structure_distance": 13}, "allows 12"),
    ],
)
def test_bad_views_are_refused_at_the_start(settings, message):
    with pytest.raises(lockstep.ProgramError, match=message):
        program_of(SYSTEM, [], **settings)
