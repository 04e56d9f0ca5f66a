"""The evidence for tested.toml: each script, cut into steps, against an unbroken LAMMPS."""

import pytest

from benchmarks.lammps import differential
from lockstep.apps.lammps import commands, program, survey
from tests.lammps_app import styles
from tests.lammps_app.rarer_styles import RARER

pytest.importorskip("lammps")

SERIAL = styles.SERIAL | RARER


def write(folder, text):
    for name, content in (styles.FILES | {"in.test": text}).items():
        (folder / name).write_text(content)
    return folder / "in.test"


@pytest.mark.parametrize("name", styles.THREADED | SERIAL)
def test_a_script_gives_what_an_unbroken_lammps_gives(name, machines, tmp_path, monkeypatch):
    path = write(tmp_path, (styles.THREADED | SERIAL)[name])
    expected = differential.unbroken(path)
    results = machines.run(path, timesteps_per_step=10)
    assert len(results) >= 3
    # A timestep that tallies energies may round otherwise.
    assert differential.differences(expected, differential.joined(results), 1e-11) == []
    if name in styles.THREADED:
        monkeypatch.setattr(program, "_ATOMS_PER_THREAD", 8)
        results = machines.run(path, cores=(4, 1, 3, 2), timesteps_per_step=10)
        assert [each["threads"] for each in results[:3]] == [4, 1, 3]
        assert differential.differences(expected, differential.joined(results), 1e-8) == []


def test_the_lists_hold_what_these_scripts_use_and_no_more(tmp_path):
    def features(scripts):
        request = survey.Request(str(tmp_path / "in.test"), 10, None, [], 1 << 28)
        found = set()
        for text in scripts.values():
            write(tmp_path, text)
            found.update(survey.survey_all(request, [{}])[0].features)
        return found

    assert commands.listed("threaded") == features(styles.THREADED)
    assert commands.listed("serial") == features(SERIAL) - commands.listed("threaded")


@pytest.mark.parametrize(
    "change",
    [("1.2 11", "1.2000001 11"), ("thermo 4", "thermo 3"), ("1 all atom 9", "1 all atom 5")],
)
def test_the_comparison_sees_a_difference(change, tmp_path):
    text = styles.SERIAL["binary dump"]
    outcomes = [
        differential.unbroken(write(tmp_path, each)) for each in (text, text.replace(*change))
    ]
    assert differential.differences(*outcomes, 1e-11)
