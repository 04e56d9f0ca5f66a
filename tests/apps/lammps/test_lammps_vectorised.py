"""Our kernels within LAMMPS give what its own pair styles give, and every fault changes no byte."""

import dataclasses
import os
import re

import numpy as np
import pytest
from msgspec import structs

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps import build
from lockstep.apps.lammps.image import carried
from lockstep.apps.lammps.vectorised import making
from lockstep.bundle import loading
from lockstep.client.packing import pack
from tests.apps.lammps.test_lammps_gang import apart as apart

pytest.importorskip("lammps")

WBE = "WBe_Wood_PRB2019.snapcoeff WBe_Wood_PRB2019.snapparam W Be"
# A lattice, the number of types, the style and its coefficients, and what is vectorised.
MATERIALS = {
    "eam": ("fcc 3.7", 2, "eam; 1 1 Cu_u3.eam; 2 2 Ni_u3.eam", "eam"),
    "eam/fs": ("bcc 2.87", 1, "eam/fs; * * Fe_mm.eam.fs Fe", "eam/fs"),
    "eam over zbl": (
        "fcc 3.6",
        2,
        "hybrid/overlay eam/alloy zbl 1 2.6; * * eam/alloy CuNi.eam.alloy Cu Ni; "
        "1 1 zbl 29 29; 1 2 zbl 29 28; 2 2 zbl 28 28",
        "eam/alloy zbl",
    ),
    "eam beside tersoff": (
        "fcc 3.8",
        2,
        "hybrid eam tersoff lj/cut 4; 1 1 eam Cu_u3.eam; * * tersoff Si.tersoff NULL Si; "
        "1 2 lj/cut 0.05 2.3",
        "eam tersoff",
    ),
    "tersoff": ("diamond 5", 2, "tersoff; * * SiCGe.tersoff Si(D) C", "tersoff"),
    "tersoff/mod": ("diamond 5.43", 1, "tersoff/mod; * * Si.tersoff.mod Si", "tersoff/mod"),
    "sw": ("diamond 5.43", 1, "sw; * * Si.sw Si", "sw"),
    "two scaled": (
        "diamond 5.43",
        1,
        "hybrid/scaled 0.3 sw 0.7 tersoff; * * sw Si.sw Si; * * tersoff Si.tersoff Si",
        "sw tersoff",
    ),
    "vashishta": ("diamond 4.6", 2, "vashishta; * * SiC.vashishta Si C", "vashishta"),
    "meam": ("diamond 5.2", 2, "meam; * * library.meam Si C SiC.meam Si C", "meam"),
    "snap": (
        "bcc 3.18",
        2,
        f"hybrid/overlay zbl 4 4.8 snap; 1 1 zbl 74 74; 1 2 zbl 74 4; 2 2 zbl 4 4; * * snap {WBE}",
        "snap zbl",
    ),
}
OUTPUT = (
    "compute e all pe/atom; compute s all stress/atom NULL; compute p all pressure NULL virial; "
    "thermo_style custom step pe c_p[*]; thermo_modify format float %.17g; thermo 4; "
    "dump d all custom 7 atoms.dump id fx fy fz c_e c_s[*]; "
    "dump_modify d format float %.17g sort id"
)
MOVING = "variable z equal $(zhi+4.5)-0.01*step; fix 2 all indent 10 sphere 6 6 v_z 6 units box"
SCRIPTS = {
    "tilted npt": "fix 1 all npt temp 900 900 0.1 tri 0 0 1; run 25",
    "minimize": "fix 1 all box/relax tri 0; minimize 0 0 8 100; unfix 1; fix 1 all nve; run 11",
    "a variable in a fix": f"fix 1 all nve; {MOVING}; run 23; write_dump all custom s id c_s[1]",
}


def script_of(name, lines, before=""):
    lattice, types, pair, _ = MATERIALS[name]
    style, *coefficients = pair.split("; ")
    cells = 3 if name == "snap" or "diamond" in lattice else 4
    return "; ".join(
        [
            f"units metal; {before}; lattice {lattice}",
            f"region b prism 0 {cells + 1} 0 {cells} 0 {cells} 0.5 -0.3 0.4; create_box {types} b",
            f"create_atoms 1 box; set type 1 type/fraction {types} 0.3 7",
            f"pair_style {style}",
            *(f"pair_coeff {each}" for each in coefficients),
            "mass * 40; velocity all create 900 1 loop geom; neighbor 0.6 bin",
            f"displace_atoms all random 0.08 0.08 0.08 5 units box; {OUTPUT}; {lines}",
        ]
    ).replace("; ", "\n")


@pytest.fixture
def write(tmp_path):
    def write(*given, **named):
        (path := tmp_path / "in.test").write_text(script_of(*given, **named) + "\n")
        return path

    return write


def numbers(name, data):
    text = differential.comparable(name, data)
    return np.array(re.findall(rb"(?<!\S)-?\d[-+\d.e]*(?!\S)", text), float)


def require_close(theirs, ours, tolerance=1e-8):
    """Also to the digits that `differential.differences` takes for unprinted."""
    assert differential.differences(theirs, ours, 1e-5) == []
    for name in theirs.files.keys() & {"atoms.dump", "log.lammps"}:
        rows = [numbers(name, each.files[name]) for each in (theirs, ours)]
        assert len(rows[0]) and np.allclose(*rows, tolerance * 100, tolerance * abs(rows[0]).max())


def said(outcome):
    """Which code computes each style, as the log has it last."""
    lines = re.findall(r"(?m)^(.*) computes ([\w/]+)(.*)$", outcome.files["log.lammps"].decode())
    return {name: why or "kernel" for _, name, why in lines}


def inline(path, **keys):
    table = {"input": str(path), "ranks": 1, "timesteps_per_step": 10} | keys
    return [*lockstep.run_inline(build({"analysis": {"frame_every": 0}} | table))]


@pytest.mark.parametrize("script", SCRIPTS)
@pytest.mark.parametrize("name", MATERIALS)
def test_they_agree_with_lammps_on_two_ranks_that_are_killed(name, script, write, apart):
    path = write(name, SCRIPTS[script])
    ours = differential.joined(apart(on_ranks.run, path, 2, 2, timesteps_per_step=10))
    require_close(on_ranks.unbroken(path, 2), ours)
    assert said(ours) == dict.fromkeys(MATERIALS[name][3].split(), "kernel")


AGAIN = "run 10; write_restart a.restart; clear; read_restart a.restart"
NO_STRESS = "undump d; uncompute s"  # For which LAMMPS's own code would run.
# A material, the lines, and why LAMMPS's own code computes it in the end, if it does.
EDGES = {
    "fix adapt": (
        "eam/fs",
        "variable s equal 1-0.001*step; fix 2 all adapt 1 pair eam/fs scale * * v_s; run 10; "
        "unfix 2; run 10",
        "scale",
    ),
    "fix pair": ("eam/fs", "run 5; fix 2 all pair 1 eam/fs rho 0; run 15", "rho"),
    "pair/local": (
        "eam/fs",
        "run 5; compute l all pair/local eng; compute r all reduce sum c_l inputs local; "
        "fix 2 all ave/time 5 1 5 c_r file r.txt; run 15",
        "pair/local",
    ),
    "a tally": (
        "eam/fs",
        "group g id 1:9; compute t g pe/tally all; fix 2 all ave/time 5 1 5 c_t file t.txt; run 15",
        "tally",
    ),
    "a shift": ("tersoff", "run 5; pair_style tersoff shift 0.05; run 15", "variant"),
    "a result": (
        "eam over zbl",
        "run 5; pair_coeff 1 2 zbl 29 $(29+pe/1000:%.3f); run 15",
        "rehearsal",
    ),
    "centroids": (
        "eam/fs",
        "compute c all centroid/stress/atom NULL; dump c all custom 5 c.txt id c_c[1] c_c[9]; "
        "dump_modify c sort id; run 15",
        None,
    ),
    "a table": ("eam/fs", f"{NO_STRESS}; run 9; pair_write 1 1 9 r 2 5 a.txt x; run 15", None),
    "a table after a halt": (
        "eam/fs",
        f"{NO_STRESS}; variable s equal step; fix 2 all halt 1 v_s > 6 error continue; run 30; "
        "pair_write 1 1 9 r 2 5 a.txt x",
        None,
    ),
    "a check amid displaced atoms": (
        "eam/fs",
        "group g id 1:20; fix 2 g numdiff 7 0.01; run 7",
        None,
    ),
    "two charges last": ("eam over zbl", "pair_coeff 1 2 zbl 28 29; run 5", None),
    "deleted atoms": (
        "meam",
        "run 5; region h sphere 2 2 2 1; delete_atoms region h; run 15",
        None,
    ),
    "evaporate": ("tersoff", "fix 2 all evaporate 5 3 b 7; run 20", None),
    "exclude": ("sw", "run 5; group g id 1:60; neigh_modify exclude group g g; run 15", None),
    "exclude from meam": (
        "meam",
        "run 5; group g id 1:60; neigh_modify exclude group g g; run 15",
        "excluded",
    ),
    "a test area": (
        "eam",
        "compute f all fep/ta 300 xy 1.001; fix 2 all ave/time 7 1 7 c_f[1]; run 15",
        None,
    ),
    "new types": ("eam", "variable t atom 2; fix 2 all set 7 0 group all type v_t; run 15", None),
    "a branch": (
        "sw",
        "run 0; variable e equal $(pe); run 9; if '$(abs(pe-v_e)) < 1e-6' then quit; "
        "pair_coeff * * GaN.sw Ga; run 5",
        None,
    ),
    "swaps": ("eam over zbl", "fix 2 all atom/swap 5 4 7 1000 types 1 2; run 20", None),
    "gcmc": ("eam/fs", "fix 2 all gcmc 5 3 3 1 7 9000 9 0.1 full_energy; run 12", None),
    "tiles": ("eam", "comm_style tiled; fix 2 all balance 5 0.9 rcb; run 20", None),
    "an empty rank": ("eam", "change_box all x final 0 60; run 20", None),
    "lone atoms": ("snap", "change_box all x scale 3 y scale 3 z scale 3 remap; run 2", None),
    "respa": ("sw", "run_style respa 2 2; run 20", None),
    "other coefficients": ("sw", "run 5; pair_coeff * * GaN.sw Ga; run 5", None),
    "a halt": (
        "sw",
        "variable s equal step; fix 2 all halt 1 v_s > 12 error continue; run 30",
        None,
    ),
    "every": ("tersoff", "run 20 pre no post no every 3 'print $(pe) append e.txt'", None),
    "numdiff": ("sw", f"{MOVING}; fix 3 all numdiff/virial 7 1e-6; run 15", None),
    "a collision": (
        "eam over zbl",
        "group g id 9; velocity g set 900 800 0 units box; timestep 0.0001; run 40",
        None,
    ),
    "beyond the table": ("eam", "change_box all x scale 0.6 y scale 0.6 remap; run 5", None),
    "clear": (
        "eam/fs",
        f"{AGAIN}; pair_style eam/fs; pair_coeff * * Fe_mm.eam.fs Fe; fix 1 all nve; run 10",
        None,
    ),
    "a file that is replaced": (
        "sw",
        "print 'Si Si Si 2 2.1 1.8 21 1.2 -0.33 7 0.6 4 0 0' file my.sw; pair_coeff * * my.sw Si; "
        "print 'Si Si Si 3 2.1 1.8 21 1.2 -0.33 7 0.6 4 0 0' file my.sw; run 15",
        None,
    ),
}


@pytest.mark.parametrize("edge", EDGES)
def test_whatever_reaches_into_a_style_gets_what_it_would_have(edge, write, apart):
    name, lines, why = EDGES[edge]
    path = write(name, f"fix 1 all nve; {lines}", "atom_modify map yes" * ("numdiff " in lines))
    results = apart(on_ranks.run, path, 2, 1, timesteps_per_step=10)
    require_close(on_ranks.unbroken(path, 2), ours := differential.joined(results))
    others = {*said(ours).values()} - {"kernel"}
    assert [why in each for each in others] == [True] * bool(why)
    assert said(ours) and not any("not_vectorised" in each for each in results)


@pytest.mark.parametrize(
    ("before", "expected"),
    [("newton off", {"eam/fs": ", because of newton off"}), ("suffix opt", {"eam/fs": "kernel"})],
)
def test_settings_before_the_box(before, expected, write):
    path = write("eam/fs", "fix 1 all nve; run 15", before)
    require_close(differential.unbroken(path), ours := differential.joined(inline(path)))
    assert said(ours) == expected


@pytest.mark.parametrize("name", ["eam over zbl", "sw", "meam"])
def test_pairs_that_bonds_weaken_or_exclude(name, write):
    lines = "bond_style zero; bond_coeff *; special_bonds lj/coul 0 0.5 0.5; group g id 1:90; "
    lines += "create_bonds many g g 1 0 2.6; comm_modify cutoff 8; fix 1 all nve; "
    lines += "special_bonds lj/coul 1 1 1; " * (name == "meam")  # Else LAMMPS's own explodes.
    lines += "run 15"
    path = write(name, lines, "atom_style bond")
    room = " b bond/types 1 extra/bond/per/atom 20 extra/special/per/atom 200\ncreate_atoms"
    path.write_text(path.read_text().replace(" b\ncreate_atoms", room))
    results = inline(path)
    require_close(differential.unbroken(path), ours := differential.joined(results))
    assert {*said(ours).values()} == {", because of bonds" if name == "meam" else "kernel"}


@pytest.mark.parametrize("lists", ["neighbor 0 bin", "neighbor 0.3 bin; neigh_modify delay 10"])
def test_meam_screens_by_the_lists_that_lammps_does(lists, write, monkeypatch, apart):
    silicon = "diamond 5.43", 1, "meam; * * library.meam Si NULL Si", "meam"
    monkeypatch.setitem(MATERIALS, "meam", silicon)
    lines = "fix 1 all nve; mass * 28; velocity all scale 12000; timestep 0.002; run 60"
    path = write("meam", f"{lists}; {lines}")
    path.write_text(path.read_text().replace("0.5 -0.3 0.4", "0 0 0").replace("0.08", "0"))
    results = apart(on_ranks.run, path, 2, 1, timesteps_per_step=30)
    require_close(on_ranks.unbroken(path, 2), differential.joined(results))
    assert "not_vectorised" not in results[-1]


def trajectory(results):
    return differential.joined(results).files["end.txt"]


END = "fix 1 all nvt temp 900 900 0.1; run 120; "
END += "write_dump all custom end.txt id x vx modify format float %a"


@pytest.mark.parametrize("name", ["eam over zbl", "eam beside tersoff", "sw", "meam", "snap"])
def test_no_fault_output_or_processor_changes_a_bit(name, write, monkeypatch):
    path = write(name, END.replace("120", "24") if name == "snap" else END)
    first = trajectory(inline(path))
    path.write_text(re.sub(r"(?m)^(dump|thermo|compute).*", "", path.read_text()))
    wide = iter([carried.has_avx512(), False, False] * 1000)
    monkeypatch.setattr(carried, "has_avx512", lambda: next(wide))
    assert trajectory(differential.ThisProcess().run(path, timesteps_per_step=7)) == first
    assert trajectory(inline(path, vectorised=False)) != first


def test_the_switch_keeps_the_digits_of_lammps(write):
    path = write("eam", END)
    ours = differential.joined(inline(path, vectorised=False))
    assert differential.differences(differential.unbroken(path), ours) == []


def test_a_run_that_began_without_kernels_goes_on_without(write, tmp_path):
    write("eam", END)
    keys = 'app = "lammps"\ninput = "in.test"\n'
    (file := tmp_path / "run.toml").write_text(f"{keys}vectorised = false")
    earlier = pack(file).manifest
    file.write_text(keys)
    later = loading.load(file, earlier=earlier)
    assert later.identity == earlier.identity != loading.load(file).identity
    assert said(differential.joined([*lockstep.run_inline(later)])) == {}


def test_a_snapshot_needs_no_compiler_and_keeps_its_code(write, tmp_path, monkeypatch):
    table = {"input": str(write("eam over zbl", END)), "ranks": 1, "timesteps_per_step": 40}
    first = build(table := table | {"analysis": {"frame_every": 0}})
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("LOCKSTEP_CACHE", str(tmp_path))
    monkeypatch.setenv("CXX", "no-such-compiler")
    later = build(table)
    assert "compute eam/alloy, zbl" in first.description and "C++ compiler" in later.description

    def main(rank):
        (later if rank.first_step else first).simulate.main(rank)

    mixed = dataclasses.replace(first, simulate=dataclasses.replace(first.simulate, main=main))
    runs = ([*differential.ThisProcess().results(each)] for each in (mixed, first, later))
    one, same, other = map(trajectory, runs)
    assert one == same != other


def test_a_crash_while_a_kernel_is_made_leaves_the_style_to_lammps(write, monkeypatch):
    monkeypatch.setattr(making, "_make", lambda *_: os._exit(1))
    made = build({"input": str(write("sw", "run 5")), "ranks": 1, "analysis": {"frame_every": 0}})
    assert "slower code" in made.description
    assert [each["timestep"] for each in lockstep.run_inline(made)] == [5]


def test_steps_do_not_decide_which_styles_are_vectorised(write):
    halt = "variable s equal step; fix 2 all halt 1 v_s > 4 error continue"
    path = write("sw", f"fix 1 all nve; {halt}; run 900; unfix 2; pair_coeff * * GaN.sw Ga; run 20")
    assert said(differential.joined(inline(path, steps=2))) == {"sw": "kernel"}


def test_steps_do_not_decide_which_turns_of_a_loop_are_vectorised(write):
    loop = "variable p index Si.sw GaN.sw; variable e index Si Ga; label a; pair_coeff * * $p $e; "
    path = write("sw", f"fix 1 all nve; {loop}run 10; next p e; jump SELF a; run 10")
    assert said(differential.joined(inline(path, steps=2))) == {"sw": "kernel"}


PUSH = "group g id 1; fix 2 g addforce 3 3 3; min_style quickmin; timestep 0.02"


@pytest.mark.parametrize(
    ("shake", "lines", "is_early"),
    [
        ("0.08", "run 60", True),
        ("0", "velocity all scale 50; run 60", False),
        ("0", "velocity all scale 9000; timestep 0.004; run 7", True),
        ("0", f"{PUSH}; minimize 0 0 9 999", True),
        ("0", f"{PUSH}; minimize 0.5 0 60 999", True),
    ],
)
def test_no_step_keeps_the_work_of_a_kernel_that_differs(
    shake, lines, is_early, write, monkeypatch
):
    """With a short cutoff it is right only in the perfect crystal."""
    make = making._make

    def spoilt(*given):
        binding, code = make(*given)
        limits, *rest = binding.terms[0]
        short = structs.replace(limits, data=np.full(limits.shape, 2.4**2).tobytes())
        return structs.replace(binding, terms=[[short, *rest]]), code

    monkeypatch.setattr(making, "_make", spoilt)
    path = write("tersoff/mod", f"fix 1 all nve; velocity all scale 20; {lines}")
    path.write_text(path.read_text().replace("0.5 -0.3 0.4", "0 0 0"))
    path.write_text(path.read_text().replace("0.08", shake))
    results = inline(path)
    failures = [each.get("not_vectorised") for each in results]
    assert "kernel of tersoff/mod at timestep" in failures[-1] and bool(failures[0]) == is_early
    ours = differential.joined(results)
    ours.files["log.lammps"] = re.sub(rb".* computes .*\n", b"", ours.files["log.lammps"])
    require_close(differential.unbroken(path), ours, 1e-13 if is_early else 1e-8)
    assert [*differential.ThisProcess().run(path, timesteps_per_step=10)][-1]["not_vectorised"]
