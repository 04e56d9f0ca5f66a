"""Scripts that run across nodes give LAMMPS's numbers and files, and all others stay on one."""

import json
import re
import subprocess
import sys
import zlib
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import spreading
from lockstep.apps.lammps.spread import fixes, sorting, translator, trial, vocabulary, writing
from lockstep.apps.md.config import sizing
from lockstep.bundle import loading
from lockstep.client.inline import inline_results
from lockstep.model import storing
from tests.apps.md.harness import in_crews

LIQUID = """
lattice fcc 0.8442
region box block 0 5 0 5 0 5
create_box 2 box
create_atoms 1 box
set group all type/fraction 2 0.3 1
mass 1 1
mass 2 2
velocity all create 2 1
pair_style lj/cut 2.5
pair_coeff 1 1 1 1
pair_coeff 2 2 0.7 0.9
neigh_modify check no
"""
COPPER = """
units metal
boundary {}
lattice fcc 3.615
region box block 0 5 0 5 0 6
create_box 1 box
create_atoms 1 box
pair_style eam
pair_coeff * * Cu_u3.eam
velocity all create 600 1
neigh_modify check no
"""
BULK, SLAB = COPPER.format("p p p"), COPPER.format("p p s")
HALF = "region half block INF INF INF INF INF 2\ngroup half region half\n"
ALL_COLUMNS = "step elapsed dt time atoms temp press pe ke etotal enthalpy evdwl emol vol density"

PAIRS_DATA = """title

4 atoms
2 atom types

0 20 xlo xhi
0 20 ylo yhi
0 20 zlo zhi

Masses

1 1
2 1

PairIJ Coeffs # lj/cut

1 1 1 1 2.5
1 2 1 1 1.122
2 2 1 1 2.5

Atoms # atomic

1 1 5 5 5
2 1 5 6.1 5
3 2 9 5 5
4 2 9 6.1 5
"""

SCRIPTS = {
    "two runs and their files": LIQUID
    + f"""
    compute pe all pe/atom
    compute ke all ke/atom
    compute sum all reduce sum c_pe c_ke
    variable a equal sqrt(temp)*(-2)+c_thermo_pe/atoms^2
    fix 1 all nve
    fix p all print 8 "$(step) ${{a}} $(pe:%.9f)" file printed.txt
    thermo_style custom {ALL_COLUMNS} v_a c_sum[1] c_sum[2] cpu
    thermo_modify format float %.10g
    thermo 6
    dump 1 all custom 15 all.dump id type x y z xu ix vx fz mass c_pe c_ke
    dump_modify 1 sort id format float %.10g
    dump 2 all atom 20 frame.*.gz
    dump_modify 2 sort id pad 4
    run 25
    timestep 0.002
    undump 2
    thermo_modify norm no
    run 20
    variable e equal etotal
    print "Ends at ${{e}} after $(step)" file end.txt
    write_data end.data
    write_dump all xyz end.xyz modify element A B
    """,
    "minimised, then in a loop": BULK
    + """
    displace_atoms all random 0.1 0.1 0.1 1 units box
    dump 1 all custom 10 all.dump id xu yu zu
    dump_modify 1 sort id
    fix relax all box/relax iso 0
    minimize 0 0 10 100
    unfix relax
    variable i loop 2
    label again
    variable T equal 300*v_i
    fix 1 all nvt temp $T $(v_T+50) 0.1
    log log.$i
    run 15
    unfix 1
    next i
    jump SELF again
    """,
    "a tensile test": BULK.replace("style eam", "style eam/alloy").replace(
        "Cu_u3.eam", "Cu_mishin1.eam.alloy Cu"
    )
    + """
    fix 1 all npt temp 300 300 0.1 iso 0 0 1 drag 1
    thermo 5
    run 15
    run 10
    unfix 1
    variable now equal lx
    variable L0 equal ${now}
    print "Length ${L0}" file length.txt
    reset_timestep 0
    fix 1 all npt temp 300 300 0.1 y 0 0 1 z 0 100 1
    fix 2 all deform 1 x erate 0.1 units box remap x
    variable strain equal (lx-v_L0)/v_L0
    variable stress equal -pxx/10000
    fix 3 all print 4 "${strain} ${stress}" file curve.txt screen no
    compute stress all stress/atom NULL
    compute sum all reduce sum c_stress[2] c_stress[5]
    thermo_style custom step time v_strain v_stress pyy pxy ly zlo zhi c_sum[1] c_sum[2]
    dump 1 all custom 5 all.dump id xs xu
    dump_modify 1 sort id
    run 20
    write_data end.data
    """,
    "a cascade in a slab": SLAB
    + """
    region floor block INF INF INF INF INF 0.6
    group floor region floor
    group mobile subtract all floor
    velocity floor set 0 0 0
    compute mobile mobile temp
    fix 1 all nve
    fix 2 floor setforce 0 NULL 0
    fix 3 mobile temp/berendsen 300 400 0.1
    fix_modify 3 temp mobile
    thermo_style custom step temp press pe ke c_mobile f_2[3] lz vol
    thermo_modify temp mobile
    thermo 5
    run 12
    unfix 3
    region spot sphere 2.5 2.5 3 0.6
    group spot region spot
    group one id 300
    velocity one set 10 20 -30 units box
    velocity spot set 1 NULL NULL sum yes
    fix 3 spot addforce 0 0.1 0
    dump 1 spot custom 5 spot.dump id vx zs
    dump_modify 1 sort id
    run 15
    velocity mobile scale 100
    run 5
    """,
    "a timestep that adapts": BULK
    + """
    group one id 300
    velocity one set 30 60 -90 units box
    reset_timestep 3
    fix 1 all nve
    fix 2 all dt/reset 4 NULL 0.002 0.02 emax 5
    thermo_style custom step dt time pe ke
    thermo 5
    run 22
    run 10
    print "$(time) $(dt)" file clock.txt
    unfix 2
    timestep 0.0001
    run 10
    """,
    "a timestep that is chosen before a thermostat acts": BULK
    + """
    fix 1 all nve
    fix 2 all dt/reset 10 NULL 0.01 0.03 units box
    fix 3 all temp/berendsen 100 100 0.05
    thermo_style custom step dt time pe temp
    run 50
    unfix 2
    timestep 0.001
    unfix 1
    unfix 3
    region low block INF INF INF INF INF 2.3
    region high block INF INF INF INF 2.3 INF
    group low region low
    group high region high
    fix 1 low nve
    fix 2 high nvt temp 300 300 0.1
    run 10
    """,
    "any pair style": """
    units metal
    lattice diamond 5.431
    region box block 0 4 0 4 0 4
    create_box 1 box
    create_atoms 1 box
    mass 1 28.06
    pair_style sw
    pair_coeff * * Si.sw Si
    velocity all create 900 1
    fix 1 all nve
    fix 2 all deform 1 z scale 0.99
    run 20
    """,
    "a shifted potential, at rest": LIQUID.replace("velocity all create 2 1", "")
    + "pair_modify shift yes mix arithmetic\nfix 1 all nve\nrun 20 post no",
    "results after commands that change their meaning": LIQUID
    + """
    region half block INF INF INF INF INF 2.3
    group half region half
    group one id 7
    compute half half temp
    compute one one temp
    fix 1 all nve
    thermo_modify temp half
    fix p all print 5 "$(c_thermo_press) $(c_one) $(xcm(all,x)) $(vcm(all,y))" file p screen off
    variable a equal temp+step+dt*temp
    variable a index 3
    run 20
    thermo_modify norm no
    print "$(pe)" file pe.txt
    reset_timestep 5
    timestep 0.001
    print "${a}" file a.txt
    run 10
    """,
    "values for each atom, and their reductions": BULK
    + HALF
    + """
    fix 1 all nve
    fix 2 all addforce 0.1 0 0.2
    fix 3 half setforce 0 NULL 1
    compute s all stress/atom NULL
    compute w half stress/atom NULL virial
    compute sum half reduce sum c_s[*]
    compute most all reduce max c_w[1] z vx
    compute mean half reduce avesq c_w[2]
    variable shear atom sqrt((c_s[1]-c_s[2])^2+6*c_s[4]^2)/vol+(z>5)
    dump 1 all custom 7 all.dump id c_s[*] c_w[3] v_shear xsu fx fy fz
    dump_modify 1 sort id format float %.10g thresh c_s[1] > 0
    fix p all print 5 "$(f_3[1]) $(f_2[3]) $(fcm(half,z)) $(mass(half))" file p.txt screen no
    thermo_style custom step c_sum[*] c_most[1] c_most[3] c_mean fnorm fmax vol vol f_3[1]
    thermo_modify line one format 2 %12.6f
    thermo 4
    run 20
    unfix 2
    write_dump all custom end.dump id fx modify sort id
    """,
    "averages": LIQUID
    + """
    fix 1 all nve
    reset_timestep 3
    variable t equal temp
    compute k all ke
    fix a all ave/time 2 3 10 v_t c_k file a.txt
    fix b all ave/time 1 1 1 v_t file b.txt ave running format " %.9g"
    fix c all ave/time 5 2 10 c_k ave window 2 file c.txt
    thermo 10
    run 17
    thermo_style custom step temp f_a[*] f_c
    run 30
    """,
    "rescaling, and a grip that moves": SLAB
    + HALF
    + """
    group grip subtract all half
    reset_timestep 7
    fix 1 half nve
    fix 2 half temp/rescale 4 300 900 10 0.5
    fix 3 grip move linear 2 0 0.5
    thermo 2
    run 25
    run 10
    """,
    "coefficients from a data file": """
    pair_style lj/cut 2.5
    read_data pairs.data
    replicate 7 7 7
    neigh_modify check no
    group thrown type 2
    velocity thrown set -3 0 0
    fix 1 all nve
    run 160
    """,
    "a style that is stated again": LIQUID
    + """
    pair_modify shift yes
    pair_style lj/cut 2.5
    pair_coeff * * 1 1
    compute pe all pe/atom
    dump 1 all custom 10 all.dump id c_pe
    dump_modify 1 sort id
    thermo_style custom step temp
    fix 1 all nve
    run 10
    """,
}


@pytest.fixture
def any_size():
    with mock.patch.object(translator, "ATOMS_MIN", 0), mock.patch.object(sizing, "_NODE_S", 1e-9):
        yield


def run_file(folder, script, **keys):
    (folder / "in.test").write_text(script)
    keys = {"app": "lammps", "input": "in.test", "timesteps_per_step": 10} | keys
    lines = [f"{key} = {json.dumps(value)}" for key, value in keys.items()]
    (folder / "run.toml").write_text("\n".join([*lines, "[analysis]\nframe_every = 0"]))
    return folder / "run.toml"


@pytest.mark.parametrize("name", SCRIPTS)
def test_it_gives_the_numbers_and_files_of_lammps(name, tmp_path, any_size):
    (tmp_path / "pairs.data").write_text(PAIRS_DATA)
    program = loading.load(run_file(tmp_path, SCRIPTS[name]))
    assert "runs across nodes" in program.description
    assert program.partitions > 1
    assert spreading.differences(tmp_path / "in.test", program) == []


@pytest.mark.parametrize(
    "name", [name for name in SCRIPTS if "reductions" in name or "grip" in name]
)
def test_what_it_writes_at_pauses_does_not_depend_on_the_cores(name, tmp_path, any_size):
    script = SCRIPTS[name].replace("run ", "thermo_modify format float %.17g\nrun ", 1)
    program = loading.load(run_file(tmp_path, script))
    alone, gang = [*lockstep.run_inline(program)], replace(program.simulate, ranks_max=5)
    with in_crews(5, 2):
        assert [*lockstep.run_inline(replace(program, simulate=gang))] == alone


@pytest.mark.parametrize("check", ["no", "yes"])
def test_a_thin_open_box_has_the_pressure_of_lammps(check, tmp_path, any_size):
    """With `check yes`, LAMMPS's faces lag behind the atoms, which changes it by a sixth."""
    script = SLAB.replace("0 5 0 5 0 6", "0 8 0 8 -0.3 0.6").replace("check no", f"check {check}")
    program = loading.load(run_file(tmp_path, script + "fix 1 all nve\nthermo 10\nrun 40"))
    assert ("spread format" in program.identity) == (check == "no")
    assert spreading.differences(tmp_path / "in.test", program) == []


RUN = "fix 1 all nve\nrun 10\n"
STAYING = [  # A script's last lines, and the one that keeps it on one node.
    ("fix 2 all viscous 0.1\n" + RUN, "fix 2 all viscous"),
    ("fix 2 all langevin 1 1 1 1 zero yes\n" + RUN, "fix 2 all langevin"),
    ("variable T equal 1\nfix 2 all langevin v_T 1 1 1\n" + RUN, "fix 2 all langevin"),
    (HALF + "fix 1 half nve\nfix 2 all langevin 1 1 1 1\nrun 10", "fix 2 all langevin"),
    (HALF + "fix 3 half setforce 0 0 0\nfix 2 all langevin 1 1 1 1\n" + RUN, "fix 2 all lang"),
    ("compute t all temp/com\nfix 2 all nvt temp 1 1 1\nfix_modify 2 temp t\n" + RUN, "fix_m"),
    ("pair_modify tail yes\n" + RUN, "pair_modify tail"),
    ("neigh_modify every 2\n" + RUN, "run"),
    ("neigh_modify exclude type 1 2\n" + RUN, "neigh_modify exclude"),
    ("compute m all msd\nthermo_style custom c_m[4]\n" + RUN, "thermo_style custom c_m"),
    ("variable a equal -temp^2\nthermo_style custom temp v_a\n" + RUN, "thermo_st"),
    ("compute c all displace/atom\ndump 1 all custom 5 d c_c[1]\n" + RUN, "dump 1 all"),
    ("fix 2 all langevin 1 1 1 1\nfix 3 all dt/reset 9 NULL 1 0.1 emax 1\n" + RUN, "fix 2 all"),
    (RUN + HALF + "fix 2 half nve\nrun 10", "fix 2 half"),
    (RUN + "fix 2 all box/relax iso 0\nminimize 0 0 5 5\nreset_timestep 0\nrun 7", "minimize"),
    (RUN + "variable a equal $(temp)\nvelocity all set v_a 0 0\nrun 7", "velocity"),
    (RUN + "pair_coeff 1 1 2 1\nrun 10", "pair_coeff 1 1 2"),
    (RUN + "variable r atom random(0,1,7)\nvelocity all set v_r 0 0\nrun 7", "velocity"),
    ("fix 1 all move linear 0 0 1\nrun 7\ndisplace_atoms all random 0.1 0 0 1\nrun 7", "displace"),
    (RUN + "minimize 0 0 5 5\nwrite_data end.data", "minimize"),
    (RUN + "velocity all set 0 0 0", "velocity"),
    (RUN + "thermo_style custom lx\nrun 0", "run 0"),
    ("fix 1 all nvt temp 1 1 1\nrun 10\nwrite_restart end", "write_restart"),
    ("restart 5 saved\nfix 1 all nph iso 1 1 1\nrun 10", "restart 5"),
    (RUN + "delete_atoms overlap 1 all all", "delete_atoms"),
    (RUN + 'if "$(temp) < 1.9" then "run 10"', "if "),
    (RUN + "variable a equal v_b\nvariable b equal temp\nfix 2 all addforce $a 0 0", "fix 2"),
    ("fix 2 all dt/reset 1 NULL 1 0.01\n" + RUN + "unfix 2\nrun 7", "run 7"),
    (RUN + HALF + "run 10\nfix 2 half addforce $(100/count(half)) 0 0\nrun 10", "fix 2 half"),
    ('fix p all print 5 "$(temp)"\nfix 2 all temp/berendsen 1 1 1\n' + RUN, "fix p all"),
    ("pair_style lj/cut 2.5\npair_coeff 1 1 1 1\n" + RUN, "pair_style lj"),
    ("fix 1 all nve\nrun 10 start 0 stop 20", "run 10 start"),
    ('fix 1 all nve\nrun 10 every 5 "velocity all scale 1"', "run 10 every"),
]


@pytest.mark.parametrize(("ending", "line"), STAYING)
def test_the_start_names_the_line_that_keeps_it_on_one_node(ending, line, tmp_path, any_size):
    program = loading.load(run_file(tmp_path, LIQUID + ending))
    assert program.partitions == 1
    assert re.match(rf"in.test stays on one node: in.test, line \d+ \({line}", program.description)


@pytest.mark.parametrize(
    ("keys", "why"), [({}, "500 atoms are too few"), ({"threads": 1}, "sets `threads`")]
)
def test_a_small_system_and_a_number_of_threads_keep_it_there(keys, why, tmp_path):
    program = loading.load(run_file(tmp_path, LIQUID + RUN, **keys))
    assert why in program.description


@pytest.mark.parametrize("cells", [5, 7])
def test_a_wrong_translation_is_caught_in_any_run(cells, tmp_path, any_size):
    """With 7 cells the trial takes a part, which must have the one atom that is pushed."""
    script = LIQUID.replace("0 5", f"0 {cells}") + RUN + "group one id 333\n"
    script += "fix 2 one addforce 0.001 0 0\nrun 20"
    with mock.patch.object(trial, "_ATOMS", (600, 600)):
        assert "runs across nodes" in loading.load(run_file(tmp_path, script)).description
        with mock.patch.object(fixes, "vector", lambda *_: {"x": 0.0011}):
            description = loading.load(run_file(tmp_path, script)).description
    assert "(run 20): md's first timesteps differ" in description


@pytest.mark.parametrize(
    ("ending", "line"),
    [
        ('fix p all print 50 "$(c_k)"\n' + RUN, "fix p all"),
        (RUN + "print $(c_k)", "print "),
        ("thermo_style custom c_k\n" + RUN, "run 10"),
    ],
)
def test_a_wrong_value_is_caught_wherever_it_is_written(ending, line, tmp_path, any_size):
    path = run_file(tmp_path, LIQUID + "compute k all ke\n" + ending)
    assert "runs across nodes" in loading.load(path).description
    with mock.patch.object(vocabulary.Vocabulary, "_compute", lambda *_: "temperature"):
        description = loading.load(path).description
    assert re.search(rf"\({line}.*md's first timesteps differ: c_k is", description)


def test_a_trial_on_a_part_knows_the_density_of_that_part(tmp_path, any_size):
    script = LIQUID + "thermo_style custom density\n" + RUN
    with mock.patch.object(trial, "_ATOMS", (300, 300)):
        program = loading.load(run_file(tmp_path, script))
    assert "runs across nodes" in program.description
    assert spreading.differences(tmp_path / "in.test", program) == []


@pytest.mark.parametrize("style", ["langevin 0 0", "langevin 0.5 0.5", "temp/csvr 0.5 0.5"])
def test_a_random_thermostat_gives_lammpss_own_numbers(style, tmp_path, any_size):
    script = LIQUID + f"fix 1 all nve\nfix 2 all {style} 0.05 7\nrun 40"
    program = loading.load(run_file(tmp_path, script, timesteps_per_step=20))
    assert spreading.differences(tmp_path / "in.test", program) == []


def test_the_analysis_has_the_scripts_own_values_for_each_atom(tmp_path, any_size):
    script = BULK + "compute s all stress/atom NULL\ncompute k all ke/atom\n"
    path = run_file(tmp_path, script + "variable twice atom 2*c_k\n" + RUN)
    columns = ["c_s[4]", "sxy", "v_twice", "kinetic_energy"]
    path.write_text(f"{path.read_text()}\ndump_every = 1\ndump_columns = {json.dumps(columns)}")
    program = loading.load(path)
    assert program.partitions > 1
    [result] = lockstep.run_inline(program)
    shear, sxy, twice, kinetic = np.loadtxt(result["dump"].splitlines()[9:]).T
    assert np.array_equal(shear, sxy) and np.array_equal(twice, 2 * kinetic) and shear.all()


def test_on_one_node_stresses_need_the_scripts_own_compute(tmp_path):
    path = run_file(tmp_path, LIQUID + RUN, threads=1)
    path.write_text(path.read_text() + '\ndump_every = 1\ndump_columns = ["sxx"]')
    with pytest.raises(lockstep.ProgramError, match="compute stress/atom"):
        loading.load(path)


def test_the_log_has_no_wall_clock_time(tmp_path, any_size):
    script = LIQUID + "minimize 0 0 5 5\n" + RUN + "reset_timestep 0\nrun 10"
    steps = [*lockstep.run_inline(loading.load(run_file(tmp_path, script)))]
    log = b"".join(v for each in steps for name, v in each.items() if name.startswith("log."))
    assert (
        "threads" not in steps[0]
        and b"% CPU" not in log
        and not re.search(rb"(Pair|Other) +\|", log)
    )
    assert set(re.findall(rb"(?:CPU =|Loop time of) (\S+)", log)) == {b"0"}


def test_a_large_data_file_gets_further_steps(tmp_path, any_size):
    with mock.patch.object(writing, "ROOM_BYTES", 30_000):
        program = loading.load(run_file(tmp_path, LIQUID + RUN + "write_data end.data"))
    assert program.steps == 1 + 4
    assert spreading.differences(tmp_path / "in.test", program) == []


@pytest.mark.parametrize("groups_max", [2, 32])
def test_large_files_are_sorted_and_stored_by_all_partitions(
    groups_max, tmp_path, any_size, monkeypatch
):
    monkeypatch.setattr(sorting, "IDS_PER_RANGE", 900)
    monkeypatch.setattr(sorting, "GROUPS_MAX", groups_max)
    monkeypatch.setattr(storing, "IN_RESULT_BYTES_MAX", 0)
    script = LIQUID.replace("0 5", "0 11") + "dump 1 all atom 5 d\ndump 2 all atom 5 d.*.gz\n"
    program = loading.load(run_file(tmp_path, script + RUN + "write_data end.data"))
    assert spreading.differences(tmp_path / "in.test", program) == []
    [named] = inline_results(program)
    assert len({each.partition for each in named.joined["files/d.txt-000000.txt"][1:7]}) == 6
    [values] = lockstep.run_inline(program)
    frame = (member := zlib.decompressobj(31)).decompress(values["d.5.gz"])
    assert member.eof and not member.unused_data and frame in values["d.txt"]
    assert np.loadtxt(frame.splitlines(), skiprows=9)[:, 0].tolist() == [*range(1, 4 * 11**3 + 1)]


def lockstep_command(*words, cwd):
    command = [sys.executable, "-m", "lockstep", *map(str, words)]
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True, timeout=300)


def test_a_run_on_a_cluster_resumes_without_its_input_and_exports_its_last_step(tmp_path):
    (tmp_path / "size.in").write_text("variable n index 11")
    script = "include size.in\n" + LIQUID.replace("0 5", "0 $n") + "dump 1 all atom 10 d\n"
    script += "fix 1 all nvt temp 1 1 0.5\nreset_timestep 7\nrun 30"
    cluster = ("--nodes", 2, "--cores", 1, "--virtual-cores", "--out", "out")
    begun = lockstep_command("run", run_file(tmp_path, script, steps=1), *cluster, cwd=tmp_path)
    assert begun.returncode == 0 and "in.test runs across nodes" in begun.stderr, begun.stderr

    whole = [*lockstep.run_inline(run_file(tmp_path, script))]
    (tmp_path / "size.in").write_text("variable n index 9")
    assert "size.in" in lockstep_command("run", "run.toml", *cluster, cwd=tmp_path).stderr
    (tmp_path / "size.in").unlink()
    resumed = lockstep_command("run", "run.toml", *cluster, cwd=tmp_path)
    assert resumed.returncode == 0, resumed.stderr
    lines = [*map(json.loads, (tmp_path / "out/results.jsonl").read_text().splitlines())]
    assert [(each["Step"], each["Temp"]) for each in lines] == [
        (timestep, each["Temp"]) for timestep, each in zip((17, 27, 37), whole, strict=True)
    ]
    assert lockstep_command("export", "out", "end.data", cwd=tmp_path).returncode == 0
    assert "timestep = 37" in (tmp_path / "end.data").read_text()


def test_a_script_needs_no_run_file_and_exports_its_last_step_from_one_node_too(tmp_path):
    (tmp_path / "in.melt").write_text(LIQUID + "fix 1 all nve\nrun 150\nwrite_data own.data")
    cluster = ("--nodes", 2, "--cores", 1, "--virtual-cores")
    done = lockstep_command("run", "in.melt", *cluster, cwd=tmp_path)
    assert done.returncode == 0 and "stays on one node" in done.stderr, done.stderr
    exported = lockstep_command("export", "out/melt", "end.data", cwd=tmp_path)
    assert exported.returncode == 0, exported.stderr

    def velocities(path):
        rows = np.loadtxt(path.read_text().partition("Velocities")[2].splitlines())
        return rows[np.argsort(rows[:, 0])].tolist()

    assert velocities(tmp_path / "end.data") == velocities(
        tmp_path / "out/melt/files/own.data-000001.data"
    )
