"""The same measurements for md, for scripts and for a simulation of one's own."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md import toolkit
from lockstep.bundle import loading
from tests.apps.analysis.materials.crystals import QUIET, crystal
from tests.apps.lammps import comparing

SOLID = (
    "lattice fcc 1; region box block 0 4 0 4 0 4; create_box 1 box; create_atoms 1 box; "
    "mass 1 1; pair_style zero 2.5; pair_coeff * *"
)
STRETCH = "change_box all x scale 1.02 y scale 1.02 z scale 1.02 remap"
STRETCHED = (1.02**2 - 1) / 2
EVERYTHING = """
app = "md"
steps = 3
timesteps_per_step = 20
initial_temperature = 0.05
lattice = { cells = 6, density = 1.05, fractions = [0.5, 0.5] }
grid = [2, 1, 2]

[analysis]
grains = true
surface = true
strain = true
vacancies = true
partial_rdf = true
dislocations = "fcc"
colour = "shear_strain"
"""
CLUSTER = {"nodes": 2, "cores": 1, "virtual_cores": True}


def run_file(folder, script, table="", **keys):
    pytest.importorskip("lammps")
    comparing.load(folder, script, **keys)
    path = folder / "run.toml"
    path.write_text(f"{path.read_text()}\nstrain = true\nvacancies = true\nmsd = false\n{table}")
    return path


def test_md_on_a_cluster_has_the_results_of_one_process(tmp_path):
    (path := tmp_path / "run.toml").write_text(EVERYTHING)
    with lockstep.run(path, out=tmp_path / "out", **CLUSTER) as run:
        results = list(run)
    assert results == list(lockstep.run_inline(path))
    last = results[-1]
    assert last["grain_sizes"] == [last["templates"]["fcc"]] == [864]
    assert last["vacancies"] == last["porosity"] == last["dislocation_length"] == 0
    assert 0 < last["mean_shear_strain"] < 0.05
    assert [*last["partial_rdf"]] == ["1-1", "1-2", "2-2"]


@pytest.mark.parametrize("ranks", [1, 2])
def test_strain_follows_atoms_that_a_script_renumbers(ranks, tmp_path):
    change = f"group few id 3:9; delete_atoms group few; reset_atoms id sort yes; {STRETCH}"
    path = run_file(tmp_path, f"{SOLID}; run 10; {change}; run 20", ranks=ranks)
    with lockstep.run(path, out=tmp_path / "out", **CLUSTER) as run:
        _, *later = run
    assert [each["mean_volumetric_strain"] for each in later] == pytest.approx([STRETCHED] * 2)
    assert later[-1]["mean_shear_strain"] < 1e-9
    assert (later[-1]["vacancies"], later[-1]["interstitials"]) == (7, 0)


@pytest.mark.parametrize("table", ["", "reference = 0"])
def test_the_system_after_clear_has_its_own_reference(table, tmp_path):
    other = SOLID.replace("0 4", "0 5")
    script = f"{SOLID}; run 20; clear; {other}; reset_timestep 50; run 10; {STRETCH}; run 10"
    last = [*lockstep.run_inline(run_file(tmp_path, script, table))][-1]
    assert (last["reference_timestep"], last["vacancies"]) == (60 if table else 50, 0)
    assert last["mean_volumetric_strain"] == pytest.approx(STRETCHED)


@pytest.mark.parametrize("engine", ["md", "lammps", "script on md"])
def test_the_reference_is_the_state_before_the_first_timestep(engine, tmp_path):
    moving = SOLID.replace("zero", "lj/cut") + " 1 1; velocity all create 1e-12 1; fix 1 all nve"
    moving = moving.replace("0 4", "0 14")
    pull = "reset_timestep 40; fix 2 all deform 1 x scale 1.02 y scale 1.02 z scale 1.02; run 10"
    shift = "displace_atoms all move .1 .1 .1; neigh_modify every 1 delay 0 check no"
    path = run_file(tmp_path, f"{SOLID if engine == 'lammps' else moving}; {shift}; {pull}")
    if engine == "md":
        stretch = ", ".join(f"{axis}.scale = 1.02" for axis in "xyz")
        keys = f"steps = 1\ndeform = {{ {stretch} }}"
        path.write_text(EVERYTHING.replace("steps = 3", keys).replace("= 0.05", "= 0"))
    program = loading.load(path)
    assert ("lammps format" in program.identity) == (engine == "lammps"), program.description
    last = [each for each in lockstep.run_inline(path) if "vacancies" in each][-1]
    assert last["mean_volumetric_strain"] == pytest.approx(STRETCHED)
    assert (last["reference_timestep"], last["vacancies"]) == (40 * (engine != "md"), 0)


@pytest.mark.usefixtures("inline_in_a_child")
@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    ("change", "vacancies"), [("group one id 9; delete_atoms group one", 1), (f"clear; {SOLID}", 0)]
)
def test_the_first_step_may_also_remove_atoms(change, vacancies, ranks, tmp_path):
    path = run_file(tmp_path, f"{SOLID}; run 10; {change}; run 0", ranks=ranks)
    last = [*lockstep.run_inline(path)][-1]
    assert (last["vacancies"], last["interstitials"]) == (vacancies, 0)
    assert last["mean_shear_strain"] < 1e-9


def test_a_script_that_only_minimises_needs_a_run_to_count_from(tmp_path):
    relax = "minimize 0 0 5 50"
    with pytest.raises(lockstep.ProgramError, match="`run 1`"):
        [*lockstep.run_inline(run_file(tmp_path, f"{SOLID}; {relax}; run 0; {STRETCH}"))]
    path = run_file(tmp_path, f"{SOLID}; {relax}; run 1; {STRETCH}; {relax}; run 1")
    assert [*lockstep.run_inline(path)][-1]["mean_volumetric_strain"] == pytest.approx(STRETCHED)


@pytest.mark.parametrize("engine", ["md", "lammps", "script on md"])
def test_a_reference_that_never_comes_is_refused(engine, tmp_path):
    def load(reference):
        moving = SOLID.replace("zero", "lj/cut") + " 1 1; velocity all create 1 1; fix 1 all nve"
        script = SOLID if engine == "lammps" else moving
        path = run_file(tmp_path, f"{script}; run 30", line := f"reference = {reference}")
        if engine == "md":
            path.write_text(EVERYTHING + line)
        return loading.load(path)

    assert load(2).steps == 3
    with pytest.raises(lockstep.ProgramError, match="step 3, but the last is 2"):
        load(3)


@pytest.mark.parametrize(
    "change", ["change_box all boundary p p s", "change_box all z delta 0 5", "replicate 2 1 1"]
)
def test_the_reference_must_follow_a_change_of_the_box_alone(change, tmp_path):
    script = f"{SOLID}; run 20; {change}; run 20; replicate 1 2 1"  # No step sees the last.
    with pytest.raises(lockstep.ProgramError, match=f"{change}.*reference = 2 or later"):
        loading.load(run_file(tmp_path, script, "reference = 1"))
    last = [*lockstep.run_inline(run_file(tmp_path, script, "reference = 2"))][-1]
    assert (last["vacancies"], last["mean_shear_strain"]) == pytest.approx((0, 0), abs=1e-9)


def test_own_code_gets_distances_that_suit_its_atoms():
    """Those of lead are farther apart than the fixed default."""
    sites, side = crystal(5) / 1.6 * 4.95, 5 * 4.95
    system = toolkit.make_system(
        lengths=(side,) * 3, atoms=len(sites), grid=(2, 1, 1), cutoff=6.0, units="metal"
    )
    analysis = toolkit.make_analysis(system, **QUIET, strain=True, surface=True, grains=True)

    def simulate(step):
        ids = np.arange(step.partition, len(sites), 2)
        step.save("ids", ids)
        step.save("types", np.ones(len(ids), np.int32))
        step.save("positions", sites[ids])

    def analyse(step):
        analysis.declare_anywhere(step, system, step.number)

    program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=2)
    last = [*lockstep.run_inline(program)][-1]
    assert (last["porosity"], last["grain_sizes"]) == (0, [500])
    assert last["mean_shear_strain"] == pytest.approx(0, abs=1e-12)


def leaking(first_ids):
    """Two partitions lose an atom in each step, after a start with `first_ids`."""
    sites = crystal(3)
    system = toolkit.make_system(lengths=(4.8,) * 3, atoms=108, grid=(2, 1, 1), cutoff=2)

    def save(step):
        ids = first_ids if step.number < 0 else np.arange(step.number + 1, len(sites))
        ids = ids[step.partition :: 2]
        assert {*step.names} <= {"ids", "types", "positions", "images"}
        toolkit.save_atoms(step, system, ids=ids + 2**60, positions=sites[ids])

    analyse = toolkit.make_analysis(system, **QUIET, vacancies=True, strain=True).declare
    shape = {"partitions": 2, "neighbours": system.grid, "steps": 3}
    return lockstep.Program(start=save, simulate=save, analyse=analyse, **shape)


def test_own_code_counts_vacancies_and_strain_from_its_start():
    results = [*lockstep.run_inline(leaking(np.arange(108)))]
    assert [(e["vacancies"], e["reference_timestep"]) for e in results] == [(1, 0), (2, 0), (3, 0)]
    assert results[-1]["mean_shear_strain"] == pytest.approx(0, abs=1e-12)


def test_own_code_that_starts_without_atoms_counts_from_step_0():
    assert [e["vacancies"] for e in lockstep.run_inline(leaking(np.arange(0)))] == [0, 1, 2]
