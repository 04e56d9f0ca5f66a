"""The trajectory on real clusters of processes."""

import subprocess
import sys
from pathlib import Path

import lockstep
from lockstep.client.inline import inline_results
from tests.apps.md.harness import droplet_in_gas, run_file, write_data

LOCKSTEP = Path(sys.executable).with_name("lockstep")
# Both partitions have several domains, and the thermostat sums over them.
KEYS = {
    "lattice": {"cells": [38, 19, 19], "density": 1.0},
    "grid": [2, 1, 1],
    "cutoff": 3.2,
    "timesteps_per_step": 4,
    "thermostat": {"kind": "csvr", "temperature": 2.0, "damping": 0.5},
}


def on_cluster(path, out, nodes, cores):
    command = [LOCKSTEP, "run", path, "--out", out]
    command += ["--nodes", str(nodes), "--cores", str(cores), "--virtual-cores"]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.returncode, done.stderr


def check_digits(folder, keys, shapes):
    """Runs two steps on a cluster of the first shape, and two more on one of the second."""
    expected = [each.line for each in inline_results(run_file(folder, **keys, steps=4))]
    for steps, shape in zip((2, 4), shapes, strict=True):
        code, log = on_cluster(run_file(folder, **keys, steps=steps), folder / "out", *shape)
        assert code == 0, log
        assert (folder / "out/results.jsonl").read_bytes().splitlines() == expected[:steps]


def test_other_nodes_and_an_extension_change_no_digit(tmp_path):
    check_digits(tmp_path, KEYS, [(2, 1), (3, 2)])


def test_domains_that_follow_a_droplet_change_no_digit_either(tmp_path):
    name = write_data(tmp_path / "start.data", *droplet_in_gas())
    keys = {"input": name, "grid": [3, 2, 2], "timesteps_per_step": 10, "initial_temperature": 1}
    check_digits(tmp_path, keys, [(3, 1), (2, 2)])


def test_a_blow_up_reaches_the_user(tmp_path):
    keys = {"lattice": {"cells": 6, "density": 0.9}, "initial_temperature": 3, "dt": 0.1}
    code, log = on_cluster(
        run_file(tmp_path, **keys, timesteps_per_step=50, grid=[2, 2, 1]), tmp_path / "out", 2, 1
    )
    assert code != 0
    assert "the simulation blew up at timestep" in log


def test_a_run_keeps_the_grid_that_another_rule_has_chosen(tmp_path):
    keys = {"lattice": {"cells": 9, "density": 0.8}, "initial_temperature": 1}
    expected = [
        each.line for each in inline_results(run_file(tmp_path, **keys, grid=[3, 3, 1], steps=2))
    ]
    for more in ({"grid": [3, 3, 1]}, {"steps": 2}):
        code, log = on_cluster(run_file(tmp_path, **keys, **more), tmp_path / "out", 2, 1)
        assert code == 0, log
    assert (tmp_path / "out/results.jsonl").read_bytes().splitlines() == expected


SIGNING = """
import dataclasses, os
from lockstep.apps import md

made = md.build({keys})

def main(rank):
    os.makedirs(f"{folder}/ranks/{{len(rank.beside)}}", exist_ok=True)
    made.simulate.main(rank)

program = dataclasses.replace(made, simulate=dataclasses.replace(made.simulate, main=main))
"""


def test_domains_that_follow_the_cores_change_no_byte_of_a_snapshot(tmp_path):
    keys = {"lattice": {"cells": 14, "density": 0.8}, "grid": [2, 1, 1], "timesteps_per_step": 30}
    keys |= {"thermostat": {"temperature": 2.5, "damping": 0.5}, "steps": 2}
    path, found = tmp_path / "signing.py", {}
    path.write_text(SIGNING.format(keys=keys, folder=tmp_path))
    for cores in (1, 6):
        out = tmp_path / f"on {cores}"
        with lockstep.run(path, out=out, nodes=2, cores=cores, virtual_cores=True) as run:
            results = list(run)
        pieces = [lockstep.read_snapshot(out, 1).piece(each) for each in (0, 1)]
        found[cores] = results, [bytes(each[name]) for each in pieces for name in sorted(each)]
    # Counted by node, since a run begins without one that is slow to load it.
    assert {each.name for each in (tmp_path / "ranks").iterdir()} == {"1", "6"}
    assert found[1] == found[6]
