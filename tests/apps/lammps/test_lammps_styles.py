"""Each script, cut into steps, against an unbroken LAMMPS."""

import pytest

from benchmarks.lammps import differential
from lockstep.apps.lammps.vectorised.bindings import CHARGED, STYLES
from tests.apps.lammps import styles
from tests.apps.lammps.keywords import KEYWORDS
from tests.apps.lammps.rarer_styles import RARER
from tests.apps.lammps.test_lammps_on_one_node import LIQUID

pytest.importorskip("lammps")

SCRIPTS = styles.COMMON | KEYWORDS | styles.FURTHER | RARER


def write(folder, text):
    for name, content in (styles.FILES | {"in.test": text}).items():
        (folder / name).write_text(content)
    return folder / "in.test"


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_script_gives_what_an_unbroken_lammps_gives(name, machines, tmp_path):
    path = write(tmp_path, SCRIPTS[name])
    expected = differential.unbroken(path)
    results = machines.run(path, timesteps_per_step=10, vectorised=False)
    assert len(results) >= 3
    # A timestep that tallies energies may round otherwise.
    assert differential.differences(expected, differential.joined(results), 1e-11) == []
    if {*SCRIPTS[name].split()} & {*STYLES, *CHARGED}:
        results = machines.run(path, timesteps_per_step=10)
        assert differential.differences(expected, differential.joined(results), 1e-8) == []
        assert "not_vectorised" not in results[-1]


@pytest.mark.parametrize("command", ["run 3", "minimize 0 0 3 99"])
def test_a_run_within_every_goes_as_in_lammps(command, machines, tmp_path):
    fixes = "fix hold all setforce 0 NULL NULL; thermo_style custom step time temp pe press"
    path = write(tmp_path, f'{LIQUID}; {fixes}; run 30 every 10 "{command}"'.replace("; ", "\n"))
    results = machines.run(path, timesteps_per_step=10)
    found = differential.joined(results)
    assert differential.differences(differential.unbroken(path), found, 1e-8) == []


@pytest.mark.parametrize(
    "change",
    [("1.2 11", "1.2000001 11"), ("thermo 4", "thermo 3"), ("1 all atom 9", "1 all atom 5")],
)
def test_the_comparison_sees_a_difference(change, tmp_path):
    text = styles.FURTHER["binary dump"]
    outcomes = [
        differential.unbroken(write(tmp_path, each)) for each in (text, text.replace(*change))
    ]
    assert differential.differences(*outcomes, 1e-11)


def test_a_state_lacks_the_lists_that_reaxff_fills_in_each_timestep(machines, tmp_path):
    sizes = []
    for text in (RARER["reaxff"], RARER["reaxff"].replace("reaxff/atom", "property/atom x y")):
        path = write(tmp_path, text)
        found = differential.joined(machines.run(path, timesteps_per_step=10))
        assert differential.differences(differential.unbroken(path), found, 1e-11) == []
        sizes.append(machines.snapshots[0]["pages"].nbytes)
    assert sizes[1] < sizes[0] / 2
