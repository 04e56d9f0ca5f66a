"""Inputs cut into steps, against LAMMPS's reference logs and against uninterrupted LAMMPS."""

import re
import shutil
from pathlib import Path

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build, library
from lockstep.bundle import loading

pytest.importorskip("lammps")

QUIET = {"frame_every": 0}
CRYSTAL = """
units lj
lattice fcc 0.8442
region box block 0 4 0 4 0 4
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
neigh_modify delay 0 every 1 check yes
"""


def run(script, **settings):
    return list(lockstep.run_inline(build({"input": str(script), "analysis": QUIET} | settings)))


@pytest.fixture
def script(tmp_path):
    def write(text, name="in.test"):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write


def uninterrupted(path):
    return differential.unbroken(path).thermo


def assert_same_thermo(result, expected, rel=1e-9):
    assert {name: result[name] for name in expected} == pytest.approx(expected, rel=rel, abs=1e-12)


def last_row_of_reference(name):
    [log] = (library.shared_folder() / "bench").glob(f"log.*.{name}.fixed.g++.1")
    text = log.read_text().partition("Loop time")[0]
    if name == "rhodo":
        pairs = re.findall(r"(\w+) += +(\S+)", text.rpartition("---\n")[2])
    else:
        header = re.search(r"^ +Step .*", text, re.MULTILINE)[0]
        pairs = zip(header.split(), text.splitlines()[-1].split(), strict=True)
    return {column: float(value) for column, value in pairs}


@pytest.mark.parametrize(("name", "timesteps"), [("lj", 20), ("eam", 30)])
def test_benchmarks_match_every_digit_of_their_logs(name, timesteps):
    results = run(library.shared_folder() / "bench" / f"in.{name}", timesteps_per_step=timesteps)
    assert [each["timestep"] for each in results] == [*range(timesteps, 100, timesteps), 100]
    assert_same_thermo(results[-1], last_row_of_reference(name), rel=1e-7)


@pytest.mark.parametrize(("vectorised", "rel"), [(False, 3e-6), (True, 3e-5)])
def test_rhodopsin_matches_its_log_across_a_step(vectorised, rel):
    """Its pressure is nearly zero, so other rounding shows there."""
    path = library.shared_folder() / "bench" / "in.rhodo"
    result = run(path, timesteps_per_step=50, analysis={}, vectorised=vectorised)[-1]
    assert_same_thermo(result, last_row_of_reference("rhodo"), rel=rel)
    assert result["frame"].startswith(b"\x89PNG")


def test_loops_ramps_and_changing_fixes_match_uninterrupted_lammps(script):
    script("pair_coeff 1 1 ${strength} 1.0\n", "coefficients.inc")
    path = script(
        CRYSTAL
        + '''
        minimize 0 0 3 10
        reset_timestep 0
        fix 1 all nvt temp 1.0 2.0 0.5   # a comment with $ and "
        compute moved all msd
        thermo_style custom step temp pe press lx &
            c_moved[4]
        run 25
        unfix 1
        variable before equal $(lx)
        variable i loop 3
        label again
          variable strength equal 1+0.1*$i
          include coefficients.inc
          if "$i == 1" then "fix 2 all npt temp 2 2 0.5 iso 1 3 5" &
          elif "$i == 2" "unfix 2" "fix 2 all nve" "fix 3 all temp/berendsen 1 2 0.3" &
          else "unfix 3" "velocity all scale 0.5"
          run 15
          next i
        jump SELF again
        run 0
        run 80 upto
        print """stretched
        $(lx/v_before:%.3f) $(pe:%.2f)""" file summary.txt
        write_data final.data
        '''
    )
    results = run(path, timesteps_per_step=10)
    assert [each["timestep"] for each in results] == [10, 20, 25, 35, 40, 50, 55, 65, 70, 80]
    assert_same_thermo(results[-1], uninterrupted(path), rel=1e-8)
    assert re.fullmatch(rb"stretched\s+1\.\d+ -\d\.\d+\s*", results[-1]["summary.txt"])
    assert b"256 atoms" in results[-1]["final.data"]


def test_the_analysis_agrees_with_lammps_own_computes(script):
    own = script("def energy(energies):\n return energies.mean()", "own.py")
    path = script(
        CRYSTAL
        + """
        fix 1 all nve
        compute moved all msd
        run 50
        compute near all coord/atom cutoff 1.5
        compute mean all reduce ave c_near
        compute g all rdf 100 cutoff 2.5
        variable g equal c_g[45][2]
        thermo_style custom step pe c_moved[4] c_mean v_g
        run 100
        """
    )
    analysis = QUIET | {"measure": f"{own}:energy"}
    result = run(path, timesteps_per_step=50, analysis=analysis)[-1]
    assert result["msd"] == pytest.approx(result["c_moved[4]"], rel=1e-12)
    assert result["mean_coordination"] == pytest.approx(result["c_mean"], rel=1e-12)
    assert result["rdf"][44] == pytest.approx(result["v_g"], rel=1e-12)
    assert result["energy"] == pytest.approx(result["PotEng"], rel=1e-12)


def test_no_pairs_are_counted_across_a_wall(script):
    path = script("boundary p p f\n" + CRYSTAL + "timestep 1e-9\nrun 1")
    assert run(path)[0]["mean_coordination"] == 12 - 2 * 4 / 8  # Two of eight layers lose four.


def test_langevin_noise_is_new_in_every_step(script):
    path = script(
        CRYSTAL.replace("1 1 1.0 1.0", "1 1 0.0 1.0")
        + "fix 1 all nve\nfix 2 all langevin 1 1 2.0 5\natom_modify sort 0 0\nrun 400"
    )
    temperatures = [each["Temp"] for each in run(path, timesteps_per_step=10)]
    assert np.mean(temperatures[-10:]) == pytest.approx(1.1, abs=0.2)  # Repeated noise gives 26.


def test_replicas_are_independent(script):
    path = script(
        "variable T index 9\n"
        + CRYSTAL
        + "fix 1 all nvt temp $T $T $d\ndump 1 all atom 10 out/dump.melt\nrun 20"
    )
    settings = {"timesteps_per_step": 10, "analysis": {"width": 64, "height": 48}}
    together = run(path, variables={"T": [0.5, 2], "d": 0.1}, **settings)[-1]
    for replica, temperature in enumerate([0.5, 2]):
        alone = run(path, variables={"T": temperature, "d": 0.1}, **settings)[-1]
        for name in ("Temp", "rdf", "msd", "frame", "out_dump.melt"):
            assert together[f"replica{replica}.{name}"] == alone[name]
    assert together["replica0.Temp"] < together["replica1.Temp"]


def test_files_that_the_script_reads_travel_and_those_it_writes_do_not(tmp_path):
    home, node = tmp_path / "home", tmp_path / "node"
    (home / "my lab").mkdir(parents=True)
    node.mkdir()
    shutil.copy(library.shared_folder() / "bench" / "Cu_u3.eam", home / "my lab" / "mine.eam")
    (home / "my lab" / "old.dump").write_text("from an earlier run")
    text = CRYSTAL.replace("units lj", "units metal # \xc5").replace("0.8442", "3.615")
    text += "pair_style eam\npair_coeff 1 1 mine.eam\ndump 1 all atom 5 old.dump\nrun 10"
    (home / "my lab" / "in.copper").write_bytes(
        b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode("latin-1")
    )
    for folder in (home, node):
        (folder / "run.toml").write_text(
            'app = "lammps"\ninput = "my lab/in.copper"\ntimesteps_per_step = 5'
        )
    at_home = loading.load(home / "run.toml")
    inputs = loading.inputs()
    assert sorted(inputs) == ["my lab/in.copper", "my lab/mine.eam"]
    copies = {
        name: Path(shutil.move(path, node / path.name[::-1])) for name, path in inputs.items()
    }
    on_node = loading.load(node / "run.toml", copies)
    assert on_node.identity == at_home.identity
    assert [each["timestep"] for each in lockstep.run_inline(on_node)] == [5, 10]
    assert (home / "my lab" / "old.dump").read_text() == "from an earlier run"


def test_inputs_may_have_names_and_folders_that_are_not_ascii(tmp_path):
    text = CRYSTAL.replace("units lj", "units metal").replace("0.8442", "3.615")
    lines = []
    for folder, potential in (("plain", "Cu.eam"), ("Müller 温度", "Cu é.eam")):
        home = tmp_path / folder
        home.mkdir()
        shutil.copy(library.shared_folder() / "bench" / "Cu_u3.eam", home / potential)
        tail = f'pair_style eam\npair_coeff 1 1 "{potential}"\nfix 1 all nve\nrun 10'
        (home / "in.copper").write_text(text + tail, "utf-8")
        results = run(home / "in.copper", timesteps_per_step=5)
        lines.append([(sorted(each), each["TotEng"]) for each in results])
    assert len(lines[0]) == 2 and lines[0] == lines[1]


def test_files_whose_published_names_would_be_equal_are_all_kept(script):
    tail = "run 5\nprint plus file q+.txt\nprint equals file q=.txt\nprint bar file q_.txt"
    [result] = run(script(CRYSTAL + tail))
    kept = {value for name, value in result.items() if name.endswith("q_.txt")}
    assert kept == {b"plus\n", b"equals\n", b"bar\n"}


@pytest.mark.parametrize(
    ("tail", "settings", "message"),
    [
        ("fix 1 all nvx\nrun 5", {}, r"in.test, line 12 \(fix 1 all nvx\): .*has no `fix nvx`"),
        ("fix 1 all nvé\nrun 5", {}, "line 12 .*has no `fix nvé`"),
        ("include absent.inc", {}, "line 12 .*absent.inc does not exist"),
        ("shell echo hello > a.txt\nrun 5", {}, "`shell` is not supported"),
        ("run five", {}, "whole numbers"),
        ("jump SELF nowhere", {}, "no label nowhere"),
        (
            "run 5\nfix a all ave/time 1 1 4 c_thermo_temp\n"
            "thermo_style custom f_a\nthermo 3\nrun 5",
            {},
            "compatible",
        ),
        ('run 5\nif "$(temp) > 1" then "runn 5"', {}, "line 13 .*has no `runn`"),
        ("run 5\nvariable t equal cpu\nrun $t", {}, "line 13 .*`cpu` is not supported.*Remove it"),
        ("timer timeout 0:10\nrun 5", {}, "line 12 .*`timeout` is not supported"),
        ("run 5\nshell mv log.lammps a.log", {}, "line 13 .*still open"),
        ('run 5\nif "$(temp) < 1" then "shell make"', {}, "line 13 .*`shell` is not supported"),
        ("run 5\nfix 1 all nvt temp 1 1\nrun 5", {}, "line 13 .*ERROR"),
        ("run 5\nunfix absent\nrun 5", {}, "line 13 .*Could not find"),
        ("run 5\nvelocity all creat 1 2\nrun 5", {}, "line 13 .*ERROR"),
        ("run 5\nthermo_style custom c_absent\nrun 5", {}, "line 13 .*absent"),
        ("run 5\nvariable a equal v_absent\nprint $a", {}, "line 14 .*absent"),
        ("run 5\nread_dump absent 5 x\nrun 5", {}, "line 13 .*absent"),
        ("run 5", {"variables": {"a": [1], "b": [1, 2]}}, "one value per replica"),
    ],
)
def test_what_cannot_work_is_refused_at_the_start(tail, settings, message, script):
    with pytest.raises(lockstep.ProgramError, match=message):
        build({"input": str(script(CRYSTAL + tail))} | settings)


@pytest.mark.parametrize(
    "use",
    [
        "thermo_style custom v_u",
        'if "$u > 1" then quit',
        "variable f format t %g",
        "print a file $t",
    ],
)
def test_a_variable_may_read_the_clock_if_it_is_only_printed(use, script):
    text = f"{CRYSTAL}variable t equal cpu\nvariable u equal v_t/60\n"
    text += 'fix p all print 2 "$(step) ${u}" file t.txt\nrun 5\n'
    assert run(script(text))[-1]["t.txt"].count(b"\n") == 4
    with pytest.raises(lockstep.ProgramError, match="`cpu` is not supported"):
        build({"input": str(script(text + use))})


@pytest.mark.parametrize("earlier", [[], ["file e"]])
def test_the_text_of_a_fix_print_names_no_file(earlier, script, monkeypatch):
    """Any other argument may, also in a branch. A run keeps the files that it has."""
    for name in ("300", "e", "warm", "77"):
        script("", name)
    branch = 'if "$(step) > 99" then "pair_style table linear 9" "pair_coeff * * 77 LJ"'
    script(f'{CRYSTAL}fix p all print 5 "warm $(step)"\nrun 5\n{branch}')
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: dict.fromkeys(earlier, ""))
    loading.load(script('app = "lammps"\ninput = "in.test"', "run.toml"))
    assert {*loading.inputs()} == {"in.test", "77", *["e"] * len(earlier)}


@pytest.mark.parametrize(
    "start", [b"LSCOPY01\0\xff$x", b"ITEM: TIMESTEP", b"# a\nLAMMPS data", b"4"]
)
def test_a_file_of_atoms_is_refused_as_a_script(start, tmp_path):
    (path := tmp_path / "atoms").write_bytes(start + b"\n1 1 0.5 0.5 0.5" * 4)
    with pytest.raises(lockstep.ProgramError, match="so it is no script"):
        build({"input": str(path)})
