"""A script's own per-atom values as colours, conditions and columns."""

import io

import numpy as np
import pytest
from click.testing import CliRunner

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.cli import main

pytest.importorskip("lammps")

SCRIPT = """
units metal
lattice bcc 3.3
region box block 0 6 0 6 0 6
create_box 1 box
create_atoms 1 box
group gone id 1 200
delete_atoms group gone
mass 1 180.9
pair_style morse 5.0
pair_coeff * * 0.75 1.13 3.35
velocity all create 50 1
compute cna all cna/atom 3.98
compute stress all stress/atom NULL
compute heat all temp
variable up atom z*2
fix start all store/state 0 x y
fix nve all nve
dump d all custom 10 theirs.txt id fx c_stress[2] v_up f_start[1] c_cna
dump_modify d format float %.17g
run 20
"""
COLUMNS = ["id", "fx", "c_stress[2]", "v_up", "f_start[1]", "c_cna", "structure"]


@pytest.fixture
def script(tmp_path):
    (tmp_path / "in.ta").write_text(SCRIPT)
    return tmp_path / "in.ta"


def run(script, threads=None, **analysis):
    table = {"input": str(script), "timesteps_per_step": 10, "analysis": analysis}
    return list(lockstep.run_inline(build(table | {"threads": threads})))


def test_the_columns_are_those_of_the_scripts_own_dump(script):
    *_, last = run(script, dump_every=1, dump_columns=COLUMNS, colour="c_stress[1]")
    ours = np.loadtxt(io.BytesIO(last["dump"]), skiprows=9)
    [written] = (value for name, value in last.items() if "theirs" in name)
    theirs = np.loadtxt(written.splitlines()[-len(ours) :])
    np.testing.assert_allclose(ours[:, :-1], theirs, rtol=1e-12)
    assert (ours[:, -1] == ours[:, -2] % 5).all()
    assert last["structures"] == {"fcc": 0, "hcp": 0, "bcc": 402, "ico": 0, "other": 28}
    assert last["colour_range"][0] < last["colour_range"][1]
    assert last["mean_coordination"] == (430 * 14 - 28) / 430  # 3.2 would cut through the 14.


def columns_of(result):
    table = np.loadtxt(io.BytesIO(result["dump"]), skiprows=9)
    return table[np.argsort(table[:, 0])]


@pytest.mark.parametrize("threads", [1, 2])
def test_an_average_has_no_value_until_it_is_due(script, threads):
    names = ["f_one", "f_two[2]", "v_twice", "v_more", "v_ramped"]
    lines = f"""
        fix one all ave/atom 2 10 20 v_up
        fix two all ave/atom 1 20 20 x y
        variable twice atom 2*f_one
        variable more atom v_twice+1
        variable ramped atom ramp(1,2)*vdisplace(1,1)
        dump e all custom 20 late.txt id {" ".join(names)}
        dump_modify e sort id format float %.17g
        run 40
    """
    script.write_text(SCRIPT.replace("run 20", lines))
    results = run(script, threads, dump_every=1, dump_columns=["id", *names])
    for result in results[::2]:
        assert np.isnan(columns_of(result)[:, 1:-1]).all()
        assert np.isfinite(columns_of(result)[:, -1]).all()
    for result in results[1::2]:
        theirs = np.loadtxt(result["late.txt"].splitlines()[-430:])
        np.testing.assert_allclose(columns_of(result), theirs, rtol=1e-12)
    assert b"ERROR" not in differential.joined(results).files["log.lammps"]


def test_a_variable_has_its_computes_of_this_timestep(script):
    lines = "compute ke all ke/atom\nvariable ke atom c_ke\ndump e all custom 7 e.txt v_ke\nrun 20"
    script.write_text(SCRIPT.partition("dump d")[0] + lines)
    for result in run(script, 1, dump_every=1, dump_columns=["id", "v_ke", "kinetic_energy"]):
        np.testing.assert_allclose(*columns_of(result).T[1:], rtol=1e-6)


@pytest.mark.parametrize("names", [["v_empty"], ["v_empty", "v_late", "f_late"], ["v_late"]])
def test_a_compute_remembers_its_first_evaluation(script, names):
    lines = """
        compute sites all voronoi/atom occupation
        variable empty atom c_sites[1]==0
        fix late all ave/atom 1 1 20 x
        variable late atom 0*f_late+v_empty
        run 10
        group one id 50
        displace_atoms one move 0.9 0.1 0
        unfix nve
        run 10
    """
    script.write_text("atom_modify map yes" + SCRIPT.replace("run 20", lines))
    results = run(script, dump_every=1, dump_columns=["id", *names])
    assert columns_of(results[1])[:, 1].sum() == 1


def test_the_analysis_draws_none_of_the_scripts_random_numbers(script):
    lines = "variable kick atom random(-1,1,7)\nfix kick all addforce v_kick 0 0\nrun 20"
    script.write_text(SCRIPT.replace("run 20", lines))
    found = differential.joined(run(script, 1, colour="v_kick"))
    assert differential.differences(differential.unbroken(script), found) == []


@pytest.mark.parametrize(
    ("colour", "message"),
    [
        ("c_cnaa", "no run of .* has such a compute"),
        ("c_heat", "c_heat, which gives no values for each atom"),
        ("f_nve", "f_nve, which gives no values for each atom"),
        ("c_stress", r"only c_stress\[1\] to c_stress\[6\]"),
        ("c_cna[2]", "only c_cna"),
    ],
)
def test_a_wrong_name_is_an_error_and_no_grey_picture(script, colour, message):
    with pytest.raises(lockstep.ProgramError, match=message):
        run(script, colour=colour)


def test_a_kept_snapshot_renders_again_as_it_did(script, tmp_path):
    run_file, out = tmp_path / "run.toml", tmp_path / "out"
    run_file.write_text(
        'app = "lammps"\ninput = "in.ta"\ntimesteps_per_step = 10\nkeep_every = 1\n'
        '[analysis]\ncolour = "c_stress[1]"\nhide = { c_cna = [3, 3] }\n'
    )
    lockstep.run(run_file, out=out, nodes=2, cores=1, virtual_cores=True).wait()
    done = CliRunner().invoke(main, ["render", str(out), str(run_file), "-o", str(tmp_path)])
    assert "shown: 28" in done.output
    name = "frame-000001.png"
    assert (tmp_path / name).read_bytes() == (out / "frames" / name).read_bytes()


def test_centrosymmetry_finds_a_vacancy_in_a_wide_lattice(script):
    wide = SCRIPT.replace("bcc 3.3", "fcc 5.26").replace("morse 5.0", "morse 8.5")
    script.write_text(wide.replace("run 20", "run 1"))
    [result] = run(script, 1, show={"centrosymmetry": [3, 1000]}, dump_every=1, frame_every=0)
    assert result["shown"] == 24
