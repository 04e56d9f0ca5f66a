"""ACE, MTP and NEP run in any script, also where LAMMPS lacks them."""

import os
import subprocess

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps.image import carried
from lockstep.apps.lammps.spread import translator
from lockstep.bundle import loading
from lockstep.bundle.bundle import pack_file
from tests.apps.lammps import test_lammps_vectorised as vectorised
from tests.apps.lammps.test_lammps_gang import apart as apart
from tests.apps.lammps.test_lammps_vectorised import END, SCRIPTS, inline, trajectory
from tests.apps.md import learned_files

pytest.importorskip("lammps")

REFERENCE = os.environ.get("LOCKSTEP_TEST_LEARNED_LMP")
STYLES = {
    "pace": "pace; * * a.yace Cu O",
    "an overlay": "hybrid/overlay pace product zbl 2 3; * * pace a.yace O Cu; * * zbl 8 8",
    "beside eam": "hybrid pace eam lj/cut 4; * * pace a.yace NULL O; 1 1 eam Cu_u3.eam; "
    "1 2 lj/cut 0.05 2.3",
    "mlip": "mlip load_from=a.mtp; * *",
    "mlip 2": "mlip mlip.ini; * *",
    "nep": "nep; * * nep.txt Cu O",
}


@pytest.fixture
def write(tmp_path, monkeypatch):
    learned_files.write_yace(tmp_path / "a.yace", learned_files.ace(["Cu", "O"]))
    learned_files.write_mtp(tmp_path / "a.mtp", 2)
    learned_files.write_nep(tmp_path / "nep.txt", ["Cu", "O"])
    (tmp_path / "mlip.ini").write_text("mtp-filename a.mtp\nselect FALSE\n")

    def write(name, lines, before=""):
        monkeypatch.setitem(vectorised.MATERIALS, name, ("fcc 3.9", 2, STYLES[name], ""))
        (path := tmp_path / "in.test").write_text(vectorised.script_of(name, lines, before) + "\n")
        return path

    return write


@pytest.mark.skipif(not REFERENCE, reason="needs a LAMMPS with pace and mlip")
@pytest.mark.parametrize("script", ["tilted npt", "minimize"])
@pytest.mark.parametrize("name", ["pace", "an overlay", "beside eam", "mlip"])
def test_they_agree_with_a_lammps_that_has_them(name, script, write, apart, tmp_path_factory):
    path = write(name, f"timestep 0.0002; {SCRIPTS[script]}")
    path.write_text(
        path.read_text().replace("\nset type", "\nmass * 1\nreset_atoms id sort yes\nset type")
    )
    ours = differential.joined(apart(on_ranks.run, path, 2, 1, timesteps_per_step=10))
    folder = differential.copy_of(path.parent, tmp_path_factory.mktemp("plain"))
    potentials = {"LAMMPS_POTENTIALS": str(on_ranks.library.potentials_folder())}
    subprocess.run([REFERENCE, "-in", path.name], cwd=folder, env=potentials, check=True)
    theirs = differential.written_in(folder)
    for file in ("atoms.dump", "log.lammps"):
        one, other = (vectorised.numbers(file, each[file]) for each in (theirs, ours.files))
        assert len(one) and np.allclose(one, other, 1e-6, 1e-7 * abs(one).max())


@pytest.mark.parametrize("name", ["an overlay", "beside eam", "mlip 2", "nep"])
def test_forces_and_stresses_are_the_slopes_of_the_energy(name, write):
    lines = (
        "fix f all numdiff 1 1e-5; fix v all numdiff/virial 1 1e-6; "
        "compute w all stress/atom NULL virial; "
        "compute t all reduce sum c_e c_w[*]; "
        " variable off atom abs(f_f[1]-fx)+abs(f_f[3]-fz); "
        "compute off all reduce max v_off fx; "
        "thermo_style custom step pe vol c_off[*] c_t[*] c_p[*] f_v[*]; fix 1 all nve; run 1"
    )
    path = write(name, lines, "atom_modify map array")
    path.write_text(path.read_text().replace("0 5 0 4 0 4", "0 2 0 2 0 3"))
    [found] = inline(path)
    sums, pressures, slopes = (
        np.array([found[f"{each}[{at}]"] for at in places])
        for each, places in (("c_t", range(2, 8)), ("c_p", range(1, 7)), ("f_v", [1, 2, 3]))
    )
    assert found["c_off[1]"] < 1e-6 * found["c_off[2]"]
    assert found["c_t[1]"] == pytest.approx(found["PotEng"], 1e-12)
    assert np.allclose(slopes, pressures[:3], 0, 1e-5 * abs(pressures).max())
    assert np.allclose(-sums / found["Volume"], pressures, 0, 1e-9 * abs(pressures).max())


@pytest.mark.parametrize("name", ["pace", "mlip", "nep"])
def test_no_fault_or_processor_changes_a_bit(name, write, monkeypatch):
    path = write(name, f"timestep 0.0002; {END.replace('120', '20')}")
    first = trajectory(inline(path))
    monkeypatch.setattr(carried, "has_avx512", lambda: False)
    assert trajectory(differential.ThisProcess().run(path, timesteps_per_step=7)) == first


@pytest.mark.parametrize("name", ["pace", "an overlay", "mlip", "mlip 2", "nep"])
def test_md_takes_a_script_that_it_can_run(name, write, monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", 0)
    path = write(name, "timestep 0.0002; fix 1 all nve; run 12")
    text = path.read_text().replace("prism", "block").replace(" 0.5 -0.3 0.4", "")
    text = text.replace("pe c_p[*]", "pe press pxy")
    if name in ("mlip", "mlip 2", "nep"):  # Their codes share a bond's virial otherwise than md.
        path.write_text(text)
        assert "md does not compute c_s as this" in loading.load(path).description
        text = text.replace(" c_s[*]", "")
    path.write_text(text.replace("compute e", "minimize 0 0 2 10\ncompute e"))
    with path.with_name("bundle.zip").open("wb") as bundle:
        files = pack_file(path, bundle, None).files
    assert {each.name for each in files.values()} & {"a.yace", "a.mtp", "nep.txt"}
    program = loading.load(path)
    assert "md does its timesteps" in program.description
    ours, theirs = map(differential.joined, ([*lockstep.run_inline(program)], inline(path)))
    for file in ("atoms.dump", "log.lammps"):
        one, other = (vectorised.numbers(file, each.files[file]) for each in (theirs, ours))
        assert len(one) and np.allclose(one, other, 1e-6, 1e-8 * abs(one).max())


def test_the_start_says_that_mlip_3_gives_atoms_no_stress(write):
    assert "MLIP 3 adds nothing" in loading.load(write("mlip", "run 1")).description
    assert "MLIP 3" not in loading.load(write("mlip 2", "run 1")).description


def test_under_mlip_2_an_atoms_stress_is_the_slope_of_its_own_energy(write):
    def dumped(strain):
        lines = f"change_box all z scale {1 + strain} remap; compute w all stress/atom NULL pair; "
        lines += "dump w all custom 1 w.txt id c_e c_w[3]; dump_modify w sort id format float %.17g"
        path = write("mlip 2", f"{lines}; run 0")
        path.write_text(path.read_text().replace("0.5 -0.3 0.4", "0 0 0"))
        return np.loadtxt(differential.joined(inline(path)).files["w.txt"].splitlines()[9:])

    before, now, after = map(dumped, (-1e-6, 0, 1e-6))
    slopes = (after[:, 1] - before[:, 1]) / 2e-6 * 1.6021765e6
    assert np.allclose(now[:, 2], slopes, 0, 1e-6 * abs(slopes).max())


def test_under_nep_atoms_have_calorines_stresses_and_no_heat_flux(write):
    calculators, ase = pytest.importorskip("calorine.calculators"), pytest.importorskip("ase.io")
    lines = "compute w all stress/atom NULL pair; dump w all custom 1 w.txt id type x y z c_w[*]; "
    path = write("nep", f"{lines}dump_modify w sort id format float %.17g; run 0")
    path.with_name("w").write_bytes(differential.joined(inline(path)).files["w.txt"])
    atoms = ase.read(path.with_name("w"), format="lammps-dump-text", specorder=["Cu", "O"])
    atoms.calc = calculators.CPUNEP(str(path.with_name("nep.txt")))
    atoms.get_forces()
    theirs = atoms.calc.results["stresses"][:, [0, 4, 8, 1, 2, 5]] * atoms.get_volume()
    ours = np.loadtxt(path.with_name("w"), skiprows=9)[:, 5:] / -1.6021765e6
    assert np.allclose(ours, theirs, 0, 1e-8 * abs(theirs).max())
    with pytest.raises(lockstep.ProgramError, match="centroid stress"):
        inline(write("nep", "compute k all ke/atom; compute j all heat/flux k e s; run 0"))


def test_without_a_compiler_the_refusal_says_so(write, tmp_path, monkeypatch):
    for name in ("XDG_CACHE_HOME", "LOCKSTEP_CACHE"):
        monkeypatch.setenv(name, str(tmp_path))
    monkeypatch.setenv("CXX", "no-such-compiler")
    with pytest.raises(lockstep.ProgramError, match=r"own cannot be built.* C\+\+ compiler"):
        vectorised.build({"input": str(write("pace", "run 1")), "ranks": 1})


def test_a_gang_loads_from_its_file(write):
    assert "Lockstep's kernels compute pace" in loading.load(write("pace", "run 1")).description


@pytest.mark.parametrize(
    ("old", "new", "said"),
    [
        ("a.yace Cu", "b.yace Cu", r"line \d+ \(pair_coeff.*b\.yace does not exist"),
        ("Cu O", "Cu Fe", r"line \d+ \(pair_coeff.*names Fe, but a\.yace has only Cu, O"),
        ("Cu O", "Cu", "an element for each of 2"),
        ("Cu O", "Cu NULL", "coeffs are not set"),
        ("* * a.yace", "1 1 a.yace", "must start with"),
        ("units metal", "units real", "real units"),
        ("units metal", "units metal\nnewton off", "newton"),
    ],
)
def test_mistakes_are_refused_at_once(old, new, said, write):
    path = write("pace", "run 1")
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(lockstep.ProgramError, match=said):
        vectorised.build({"input": str(path)})


def test_they_work_on_a_branch_that_the_rehearsal_does_not_take(write):
    again = "variable f string a.yace; pair_style pace; pair_coeff * * ${f} O Cu; run 1"
    lines = "timestep 0.0002; fix 1 all nve; run 0; "
    lines += "variable e equal $(pe); run 9; if '$(abs(pe-v_e)) < 1e-6' "
    lines += f"then quit; {again}"
    assert inline(write("nep", lines))[-1]["timestep"] == 10
