"""Plain LAMMPS reads an exported state, and finds the energies that the run published."""

import dataclasses
import gzip
import shutil
from pathlib import Path

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import exporting
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, command

pytest.importorskip("lammps")

THERMO = "thermo_style custom step pe ke ebond eangle ecoul elong; thermo_modify norm no"
SALT = (
    "lattice bcc 0.8; region box block 0 4 0 4 0 4; create_box 2 box; "
    "create_atoms 1 box basis 2 2; mass * 1; {}; set type 1 charge 1; set type 2 charge -1"
)
IONS = "pair_coeff 1 1 1 1; pair_coeff 2 2 0.25 1"
MOVE = "velocity all create 1 5; fix 1 all nve"
WATER = (
    "region box prism 0 12.8 0 12.8 0 12.8 3.2 0 -3.2; create_box 2 box bond/types 1 angle/types 1 "
    "extra/bond/per/atom 2 extra/angle/per/atom 1 extra/special/per/atom 2; mass 1 16; mass 2 1; "
    "molecule w water.mol; lattice sc 3.2; create_atoms 0 box mol w 7; pair_coeff * * 0 1; "
    "pair_coeff 1 1 0.1553 3.166; pair_coeff 1 2 0.01 1.5; bond_coeff 1 500 1; "
    "set type 1 charge -0.8476; set type 2 charge 0.4238; "
    "angle_coeff 1 50 109.47; velocity all create 300 1; fix 1 all nve"
)
WATER_STYLES = (
    "units real; atom_style full; pair_style lj/cut/coul/long 6; bond_style harmonic; "
    "angle_style harmonic"
)
CHARGES = "fix q all property/atom q ghost yes"

# The styles, what makes the system, what follows the box, and the options of `read_data`.
SYSTEMS = {
    "charges": (
        "atom_style charge; pair_style lj/cut/coul/long 2.5",
        f"{SALT.format(IONS)}; {MOVE}",
        "kspace_style ewald 1e-5",
        "",
    ),
    "long-range dispersion": (
        "atom_style charge; pair_style lj/long/coul/long long long 2.5",
        f"{SALT.format(IONS)}; {MOVE}",
        "kspace_style ewald/disp 1e-5",
        "",
    ),
    "faces that lag": (
        "atom_style charge; boundary p s s; pair_style lj/cut/coul/cut 2.5",
        f"{SALT.format(IONS)}; {MOVE}",
        "",
        "",
    ),
    "a fix's charges": (
        "pair_style lj/cut/coul/cut 2.5",
        f"{SALT.format(CHARGES)}; {IONS}; {MOVE}",
        "",
        "fix q NULL Charges",
    ),
    "tilted water": (WATER_STYLES, WATER, "kspace_style ewald 1e-5", ""),
    "sheared plane": (
        "dimension 2; pair_style lj/cut 2.5",
        "lattice hex 0.8; region box prism 0 8 0 5 -0.5 0.5 0 0 0; create_box 1 box; "
        f"create_atoms 1 box; mass 1 1; pair_coeff * * 1 1; {MOVE}; fix 2 all deform 7 xy erate 1",
        "pair_coeff * * 1 1",
        "",
    ),
    "tilted slab": (
        "boundary p p s; pair_style lj/cut 2.5",
        "lattice fcc 0.8; region box prism 0 4 0 4 0 4 1 -1 2; create_box 1 box; "
        f"create_atoms 1 box; mass 1 1; {MOVE}",
        "pair_coeff * * 1 1",
        "",
    ),
    "spheres": (
        "atom_style sphere; pair_style lj/cut 2.5",
        "lattice fcc 0.8; region box block 0 3 0 3 0 3; create_box 1 box; create_atoms 1 box; "
        f"set atom 5*50 diameter 1.3; set atom 5*50 mass 3; pair_coeff * * 1 1; {MOVE}",
        "",
        "",
    ),
}


class Saved:
    """The last snapshot of a run in this process."""

    partitions, step, path = 1, 1, Path("saved")

    def __init__(self, program):
        self._blocks = {}

        def analyse(step):
            self._blocks = {name: step.snapshot(name).value for name in step.names}
            program.analyse(step)

        watched = dataclasses.replace(program, analyse=analyse)
        *_, self.result = lockstep.run_inline(watched)

    def piece(self, _):
        return self._blocks

    def export(self, name):
        return b"".join(exporting.export(self, name))


def saved(folder, script, **keys):
    shutil.copy(Path(__file__).with_name("water.mol"), folder)
    return Saved(comparing.load(folder, script, threads=1, **keys))


def read_back(folder, data, styles, rest="", options=""):
    (folder / "end.data").write_bytes(data)
    fix = CHARGES * bool(options)
    script = f"{styles}; {fix}; read_data end.data {options}; {rest}; {THERMO}; run 0; "
    (folder / "in.more").write_text(script.replace("; ", "\n"))
    return differential.unbroken(folder / "in.more").thermo


@pytest.mark.parametrize("name", SYSTEMS)
def test_a_state_within_a_run_is_exported_whole(name, tmp_path):
    styles, made, rest, options = SYSTEMS[name]
    state = saved(tmp_path, f"{styles}; {made}; {rest}; {THERMO}; run 50", steps=2)
    found = read_back(tmp_path, state.export("end.data"), styles, rest, options)
    assert f"ATOMS\n{state.result['atoms']}\n".encode() in state.export("end.dump")
    del found["Step"]
    assert found == pytest.approx({key: state.result[key] for key in found}, rel=1e-7)


CHANGES = (
    "displace_atoms all move 0.3 0 0; delete_atoms random count 9 no all NULL 3; "
    "velocity all scale 7; change_box all x scale 1.1 remap; mass 2 3"
)


@pytest.mark.parametrize(
    ("style", "end"), [("atomic", ""), ("atomic", "; quit"), ("charge", ""), ("charge", "; clear")]
)
def test_what_a_script_does_after_its_last_run_is_exported(style, end, tmp_path):
    styles, pairs = f"atom_style {style}; pair_style lj/cut 2.5", "pair_coeff * * 1 1"
    made = SALT.format(pairs).partition("; set")[0]
    script = f"{styles}; {made}; {MOVE}; run 15; {CHANGES}; write_data own.data"
    comparing.load(tmp_path, script)
    own = differential.unbroken(tmp_path / "in.test").files["own.data"]
    state = saved(tmp_path, script + end)
    found, wanted = (read_back(tmp_path, e, styles, pairs) for e in (state.export("a.data"), own))
    assert found == pytest.approx(wanted, rel=1e-9)
    assert state.result["atoms"] == 128
    assert b"ATOMS\n119\n" in state.export("end.dump")


def test_a_compute_that_ends_before_its_column_does_not_hinder_an_export(tmp_path):
    styles, made, rest, _ = SYSTEMS["charges"]
    more = "compute t all temp; thermo_style custom step c_t"
    state = saved(tmp_path, f"{styles}; {made}; {rest}; {more}; run 15; uncompute t")
    assert b"\n128 atoms\n" in state.export("end.data")


def test_mixed_coefficients_are_exported(tmp_path):
    script = f"atom_style charge; pair_style lj/cut 2.5; {SALT.format(IONS)}; run 9"
    comparing.load(tmp_path, script)
    command("run", tmp_path / "run.toml", "--inline", "--out", tmp_path / "out")
    command("export", tmp_path / "out", tmp_path / "end.data")
    assert "\n1 2 0.5 1 2.5\n" in (tmp_path / "end.data").read_text()


def test_bonds_that_shake_holds_are_exported_and_a_dump_has_charges_and_molecules(tmp_path):
    shaken = f"{WATER}; kspace_style ewald 1e-3; fix 2 all shake 1e-6 20 0 b 1 a 1"
    state = saved(tmp_path, f"{WATER_STYLES}; {shaken}; run 15; clear")
    bonds = state.export("end.data").partition(b"\nBonds\n")[2].partition(b"Angles")[0]
    assert np.array(bonds.split(), int)[1::4].tolist() == [1] * 128
    titles, *rows = state.export("end.dump").partition(b"ITEM: ATOMS")[2].decode().splitlines()
    columns = dict(zip(titles.split(), np.loadtxt(rows).T, strict=True))
    assert (columns["mol"] == (columns["id"] + 2) // 3).all()
    assert ((columns["q"] < -0.8) == (columns["type"] == 1)).all()


def test_the_command_exports_the_charges_of_a_script_that_has_ended(tmp_path):
    styles, made, rest, _ = SYSTEMS["charges"]
    comparing.load(tmp_path, f"{styles}; {made}; {rest}; {THERMO}; run 15")
    with lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER) as run:
        *_, last = run
    command("export", tmp_path / "out", tmp_path / "end.data.gz")
    data = gzip.decompress((tmp_path / "end.data.gz").read_bytes())
    assert read_back(tmp_path, data, styles, rest)["PotEng"] == pytest.approx(last["PotEng"], 1e-7)
    assert not [*(tmp_path / "out").rglob("lockstep-whole*")]


@pytest.mark.parametrize("style", ["template w", "hybrid charge template w"])
def test_molecules_of_a_template_are_exported(style, tmp_path):
    counts = "Special Bond Counts\n\n1 2 0 0\n2 1 1 0\n3 1 1 0\n"
    partners = "Special Bonds\n\n1 2 3\n2 1 3\n3 1 2\n"
    water = Path(__file__).with_name("water.mol").read_text()
    (tmp_path / "own.mol").write_text(f"{water}\n{counts}\n{partners}")
    styles = (
        f"units real; molecule w own.mol; atom_style {style}; pair_style lj/cut 6; "
        "bond_style harmonic; angle_style harmonic"
    )
    made = "; ".join(line for line in WATER.split("; ") if not line.startswith(("set", "molecule")))
    state = saved(tmp_path, f"{styles}; {made}; {THERMO}; run 50", steps=2)
    found = read_back(tmp_path, state.export("end.data"), styles)
    assert found["PotEng"] == pytest.approx(state.result["PotEng"], rel=1e-7)


def test_a_replica_that_fails_in_its_first_step_keeps_no_other_from_being_rendered(tmp_path):
    script = f"pair_style lj/cut 2.5; {SALT.format(CHARGES)}; {IONS}; {MOVE}; timestep $t; run 20\n"
    (tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    path, out = tmp_path / "run.toml", tmp_path / "out"
    path.write_text('app = "lammps"\ninput = "in.test"\nvariables.t = [0.5, 0.005]\n')
    with pytest.raises(lockstep.LockstepError, match="failed in replica 0"):
        lockstep.run(path, out=out, **CLUSTER).wait()
    command("render", out, path, "--output", tmp_path / "again")
    assert [each.name for each in (tmp_path / "again").iterdir()] == ["replica1.frame-000000.png"]
    for name, why in (("replica0.data", "ERROR"), ("replica2.data", "replicas 0 to 1")):
        with pytest.raises(lockstep.LockstepError, match=why):
            exporting.export(lockstep.read_snapshot(out), name)


def test_a_dump_of_several_ranks_is_made_again_with_the_same_bytes(tmp_path):
    script = f"atom_style charge; pair_style lj/cut 2.5; {SALT.format(IONS)}; {MOVE}; run 20\n"
    (tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    path, out = tmp_path / "run.toml", tmp_path / "out"
    path.write_text('app = "lammps"\ninput = "in.test"\nranks = 2\nanalysis.dump_every = 1\n')
    lockstep.run(path, out=out, **CLUSTER).wait()
    command("render", out, path, "--output", tmp_path / "again")
    for name in ("files/dump-000000.lammpstrj", "frames/frame-000000.png"):
        assert (tmp_path / "again" / Path(name).name).read_bytes() == (out / name).read_bytes()


def test_a_script_that_has_entered_a_folder_is_exported_whole(tmp_path):
    styles, made, rest, _ = SYSTEMS["charges"]
    state = saved(tmp_path, f"{styles}; {made}; {rest}; {THERMO}; shell mkdir a; shell cd a; run 9")
    found = read_back(tmp_path, state.export("end.data"), styles, rest)
    assert found["PotEng"] == pytest.approx(state.result["PotEng"], rel=1e-7)
    assert [*state.result["whole_files"].values()] == ["log.lammps"]
