"""What Lockstep adds to a script on one node has that script's masses, files and last atoms."""

import weakref

import numpy as np
import pytest
from click.testing import CliRunner

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import Instance
from lockstep.bundle import loading
from lockstep.cli import main
from tests.apps.lammps import comparing

pytest.importorskip("lammps")

LIQUID = (
    "lattice fcc 0.8442; region box block 0 4 0 4 0 4; create_box 1 box; create_atoms 1 box; "
    "mass 1 1; pair_style lj/cut 2.5; pair_coeff * * 1 1; velocity all create 1 1; fix 1 all nve"
)
COPPER = (
    "units metal; lattice fcc 3.615; region box block 0 {0} 0 {0} 0 {0}; create_box 1 box; "
    "create_atoms 1 box; pair_style eam; pair_coeff * * {1}; fix 1 all nve; run 2"
)
CLUSTER = {"nodes": 2, "cores": 1, "virtual_cores": True}


def command(*words):
    done = CliRunner().invoke(main, [*map(str, words)])
    assert done.exit_code == 0, done.output


def with_analysis(folder, script, table):
    comparing.load(folder, script)
    path = folder / "run.toml"
    path.write_text(f"{path.read_text()}\n{table}\n")
    return path


@pytest.mark.parametrize(
    "script",
    [
        f"{LIQUID}; run 10; mass 1 3",
        f"{LIQUID}; fix 2 all property/atom rmass ghost yes; set atom * mass 1; set atom 9* mass 4",
        f"units real; {LIQUID.replace('fcc 0.8442', 'fcc 1.68')}; timestep 0.01",
    ],
)
def test_kinetic_energies_are_those_of_lammps(script, tmp_path):
    table = 'dump_every = 1\ndump_columns = ["c_k", "kinetic_energy"]'
    path = with_analysis(tmp_path, f"{script}; compute k all ke/atom; run 10", table)
    theirs, ours = np.loadtxt([*lockstep.run_inline(path)][-1]["dump"].splitlines()[9:]).T
    assert ours == pytest.approx(theirs, rel=1e-9) and theirs.all()


def test_msd_counts_from_the_start_of_the_first_run(tmp_path):
    script = f"{LIQUID}; compute m all msd; thermo_style custom step c_m[4]; run 20"
    results = [*lockstep.run_inline(comparing.load(tmp_path, script))]
    assert [each["msd"] for each in results] == pytest.approx([e["c_m[4]"] for e in results])


@pytest.mark.parametrize(
    "change",
    [
        "change_box all boundary p p f z delta -5 5",
        "change_box all z delta -5 5",
        "change_box all x scale 1 remap boundary p p f z delta -5 5",
        "change_box all x scale 1 remap z delta -5 5",
        "neigh_modify every 1 delay 0 check no; set group all image 0 0 0",
        "set atom 9* image 1 NULL 2; reset_atoms id sort yes; change_box all x delta 0 5",
        "set group all image 3 0 0; run 0; set atom *99 image 0 1 0",
    ],
)
def test_msd_does_not_jump_where_no_atom_moves(change, tmp_path):
    script = f"{LIQUID}; neigh_modify every 1 delay 0 check no; run 20; {change}; unfix 1; run 20"
    _, before, *after = lockstep.run_inline(comparing.load(tmp_path, script))
    assert [each["msd"] for each in after] == pytest.approx([before["msd"]] * 2)


COUNTED = f"boundary p p s; {LIQUID}; compute m all msd; thermo_style custom step c_m[4]; run 20"


@pytest.mark.parametrize(
    "more",
    [
        "reset_atoms id; run 20",
        "delete_atoms overlap 0.1 all all; run 20",
        f"clear; {COUNTED}",
        f"clear; {COUNTED.replace('compute m', 'minimize 0 0 3 9; run 0; compute m')}",
        f"clear; {COUNTED.replace('run 20', 'run 0')}",
    ],
    ids=["new ids", "none deleted", "cleared", "cleared and minimised", "cleared at the end"],
)
def test_msd_is_that_of_lammps_beside_an_s_face_and_after_clear(more, tmp_path):
    results = [*lockstep.run_inline(comparing.load(tmp_path, f"{COUNTED}; {more}"))]
    assert [each["msd"] for each in results] == pytest.approx([e["c_m[4]"] for e in results])


def test_atoms_that_fill_an_empty_box_after_clear_have_no_earlier_origins(tmp_path):
    empty = LIQUID.replace("create_atoms 1 box; ", "").replace("velocity all create 1 1; ", "")
    filled = f"{empty}; fix 2 all deposit 5 1 1 7 region box near 2 vx -1 1; run 20"
    alone, later = (
        [each["msd"] for each in lockstep.run_inline(comparing.load(tmp_path, script))]
        for script in (filled, f"{LIQUID}; run 10; clear; {filled}")
    )
    assert later[1:] == alone


def test_default_distances_do_not_depend_on_steps(tmp_path):
    script = COPPER.format(2, "Cu_u3.eam") + "0; replicate 3 3 3; run 2"
    first, whole = (
        next(iter(lockstep.run_inline(comparing.load(tmp_path, script, **keys))))
        for keys in ({"steps": 1}, {})
    )
    assert first["rdf_r"] == whole["rdf_r"]


RELAXES = "fix r all box/relax iso 0 vmax 0.01; minimize 0 1e-8 200 999; unfix r"
SCALES = "run 0; change_box all x scale 1.205 y scale 1.205 z scale 1.205 remap"


@pytest.mark.parametrize(
    ("before", "preparation"),
    [("", RELAXES), ("", SCALES), (f"{COPPER.format(2, 'Cu_u3.eam')}; clear; ", SCALES)],
    ids=["minimised", "scaled", "after clear"],
)
def test_the_neighbour_distance_is_that_of_the_first_run(before, preparation, tmp_path):
    squeezed = COPPER.format(3, "Cu_u3.eam").replace("3.615", "3")
    script = before + squeezed.replace("run 2", f"{preparation}; run 2")
    *_, last = lockstep.run_inline(comparing.load(tmp_path, script))
    assert (last["neighbour_distance"], last["mean_coordination"]) == (3.06, 12)


def test_the_neighbour_distance_stays_once_the_first_run_has_begun(tmp_path):
    script = COPPER.format(3, "Cu_u3.eam").replace("run 2", "minimize 0 0 1 1; run 2")
    script += "; change_box all x scale 1.1 y scale 1.1 z scale 1.1 remap; minimize 0 0 1 1; run 2"
    script += "; write_restart a; clear; read_restart a; pair_style eam; pair_coeff * * Cu_u3.eam"
    results = lockstep.run_inline(comparing.load(tmp_path, f"{script}; minimize 0 0 1 1; run 2"))
    assert len({each["neighbour_distance"] for each in results}) == 1


@pytest.mark.parametrize("more", ["", "boundary p p p", "remap x scale 1.1"])
def test_msd_has_a_stretch_that_moves_the_atoms(more, tmp_path):
    script = f"{LIQUID}; compute m all msd; thermo_style custom c_m[4]; run 10"
    script += f"; change_box all z scale 1.1 {more} remap; run 10"
    *_, last = lockstep.run_inline(comparing.load(tmp_path, script))
    assert last["msd"] == pytest.approx(last["c_m[4]"])


@pytest.mark.parametrize(
    "script",
    [
        COPPER.format(3, "Cu_u3.eam") + "; replicate 2 2 2; run 2",
        f"{COPPER.format(3, 'Cu_u3.eam')}; clear; {COPPER.format(6, 'Cu_u3.eam')}",
        COPPER.format(1, "Cu_u3.eam").replace("run 2", "minimize 0 0 1 1; replicate 3 3 3; run 2"),
        COPPER.format(1, "Cu_u3.eam") + "; replicate 3 3 3; run 2",
        "units nano; lattice fcc 0.36; region box block 0 3 0 3 0 3; create_box 1 box; mass 1 1; "
        "create_atoms 1 box; pair_style zero 1; pair_coeff * *; run 2; replicate 3 3 3; run 2",
    ],
    ids=["replicated", "cleared", "from a relaxed cell", "from a cell that ran", "in other units"],
)
def test_a_crystal_is_recognised_before_and_after_it_grows(script, tmp_path):
    for result in lockstep.run_inline(with_analysis(tmp_path, script, "structures = true")):
        assert result["structures"]["fcc"] == result["atoms"]
        assert result["clusters"] == 1
        assert result["mean_coordination"] == 12 or "nano" in script


def test_atoms_may_be_deleted_while_msd_is_off(tmp_path):
    script = f"{LIQUID}; run 20; group g id 7; delete_atoms group g; run 10"
    assert [*lockstep.run_inline(with_analysis(tmp_path, script, "msd = false"))][-1][
        "atoms"
    ] == 255


def test_a_file_that_is_emptied_is_published_again(tmp_path):
    script = (
        f"{LIQUID}; dump d all atom 5 a.dump; run 7; undump d; dump d all atom 99 a.dump; run 5"
    )
    assert comparing.differences(tmp_path, comparing.load(tmp_path, script)) == []


def test_lammps_reads_the_export_of_a_box_whose_faces_lag_behind(tmp_path):
    comparing.load(tmp_path, f"boundary p p s; {LIQUID}; run 4")
    lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
    command("export", tmp_path / "out", tmp_path / "end.data")
    (tmp_path / "in.more").write_text(
        "boundary p p s\nread_data end.data\nthermo_style custom atoms\nrun 0\n"
    )
    assert differential.unbroken(tmp_path / "in.more").thermo["Atoms"] == 288


def test_a_replica_that_has_ended_is_rendered_as_it_ended(tmp_path):
    (tmp_path / "in.test").write_text(f"{LIQUID}; run $n\n".replace("; ", "\n"))
    path = tmp_path / "run.toml"
    path.write_text(
        'app = "lammps"\ninput = "in.test"\ntimesteps_per_step = 5\n[variables]\nn = [5, 10]\n'
        "[analysis]\nwidth = 64\nheight = 64\n"
    )
    lockstep.run(path, out=tmp_path / "out", **CLUSTER).wait()
    command("render", tmp_path / "out", path, "--output", tmp_path / "again")
    assert len([*(tmp_path / "again").rglob("*.png")]) == 2


@pytest.fixture
def lab(tmp_path, monkeypatch):
    """Its `Cu_u3.eam` is silver's."""
    (folder := tmp_path / "lab").mkdir()
    (folder / "Cu_u3.eam").write_bytes((library.potentials_folder() / "Ag_u3.eam").read_bytes())
    monkeypatch.setenv("LAMMPS_POTENTIALS", str(folder))
    (tmp_path / "job").mkdir()
    return tmp_path / "job"


def energy(program):
    return [*lockstep.run_inline(program)][-1]["E_pair"]


@pytest.mark.parametrize("cells", [3, 8])
def test_a_path_that_leads_nowhere_finds_the_labs_potential(cells, lab):
    found = energy(comparing.load(lab, COPPER.format(cells, "../../potentials/Cu_u3.eam")))
    assert found == energy(comparing.load(lab, COPPER.format(cells, "Ag_u3.eam")))


def test_a_node_finds_the_labs_potential_without_its_environment(lab, monkeypatch):
    program = comparing.load(lab, COPPER.format(3, "Cu_u3.eam"))
    monkeypatch.delenv("LAMMPS_POTENTIALS")
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: dict(program.identity))
    on_node = loading.load(lab / "run.toml")
    assert on_node.identity == program.identity and energy(on_node) == energy(program)


def test_a_path_through_a_link_is_read_as_the_system_reads_it(tmp_path):
    (tmp_path / "far/deep").mkdir(parents=True)
    (tmp_path / "link").symlink_to("far/deep")
    (tmp_path / "length.in").write_text("variable n index 3\n")
    (tmp_path / "far/length.in").write_text("variable n index 7\n")
    program = comparing.load(tmp_path, f"include link/../length.in; {LIQUID}; run $n")
    assert [each["timestep"] for each in lockstep.run_inline(program)] == [7]


@pytest.mark.parametrize("cells", [4, 8])
def test_files_whose_names_would_be_equal_stay_apart_in_every_step(cells, tmp_path):
    script = f"shell mkdir sub; {LIQUID.replace('0 4', f'0 {cells}')}; print one file sub/a.txt"
    script += "; run 20; print two file sub_a.txt"
    assert comparing.differences(tmp_path, comparing.load(tmp_path, script)) == []


def test_a_script_that_outlasts_its_rehearsal_is_still_saved_step_by_step(tmp_path):
    script = f'{LIQUID}; run 10; if "$(temp) < 0.99" then "run 50"'
    results = lockstep.run_inline(comparing.load(tmp_path, script))
    assert [each["timestep"] for each in results] == [10, 20, 30, 40, 50, 60]


def test_a_script_that_ends_early_has_no_further_steps(tmp_path):
    script = f"{LIQUID}; variable t equal step; fix 2 all halt 1 v_t >= 20; run 50"
    results = lockstep.run_inline(comparing.load(tmp_path, script))
    assert [each["timestep"] for each in results] == [10, 20]


def msd_around(change, folder):
    """Before and after, of atoms that have crossed the box, and do not move meanwhile."""
    script = f"{LIQUID}; neigh_modify every 1 delay 0 check no; run 20; unfix 1; {change}; run 10"
    results = [*lockstep.run_inline(comparing.load(folder, script.replace("* * 1 1", "* * 0 1")))]
    return results[1]["msd"], results[-1]["msd"]


@pytest.mark.parametrize(
    "parts",
    [
        "z scale 1.1 remap | z delta -5 5",
        "z scale 1.1 remap | boundary p p f z delta -5 5",
        "boundary p p f | z scale 1.1 remap",
        "x delta -1 2 | set z scale 1.1 remap",
        "x scale 1.2 y volume remap | x scale 0.9 remap | y delta 0 3",
        "z scale 1.1 remap | z scale 0.8",
    ],
)
def test_msd_is_the_same_whether_one_command_changes_the_box_or_several(parts, tmp_path):
    (before, one), (_, several) = (
        msd_around(f"change_box all {parts.replace(' |', joint)}", tmp_path)
        for joint in ("", "; change_box all")
    )
    assert one == pytest.approx(several) and one > before + 0.01


@pytest.mark.parametrize(
    "parts",
    [
        "xy final 0 yz final 0 xz final 0 remap | z delta -5 5",
        "boundary p f p | xy final 0 yz final 0 xz final 0 x scale 1.1 remap",
        "xy final 0.5 yz final 0 remap | xy final 0 xz final 0",
    ],
)
def test_so_it_is_in_a_tilted_box(parts, tmp_path):
    tilt = "change_box all triclinic xy final 1 yz final -1 xz final 0.5 remap"
    (_, one), (_, several) = (
        msd_around(f"{tilt}; change_box all {parts.replace(' |', joint)}", tmp_path)
        for joint in ("", "; change_box all")
    )
    assert one == pytest.approx(several)


def test_msd_has_only_the_stretch_that_follows_a_set(tmp_path):
    widened, plain = (
        msd_around(f"change_box all {each} z scale 1.1 remap", tmp_path)
        for each in ("z delta -2 2 set", "")
    )
    assert widened == pytest.approx(plain)


def test_msd_has_the_stretch_of_a_remapped_group_alone(tmp_path):
    groups = "group gone id 1; group g id 1:256:3; group gone delete"
    length = 4 * (4 / 0.8442) ** (1 / 3)
    stretch = f"variable dz atom 0.1*(c_u-{length / 2}); compute u all property/atom zu"
    moved = f"{stretch}; dump d all custom 99 u.dump v_dz; run 0; displace_atoms g move 0 0 v_dz"
    (before, remapped), (_, displaced) = (
        msd_around(f"{groups}; {each}", tmp_path)
        for each in ("change_box g z scale 1.1 remap", f"{moved} units box")
    )
    assert remapped == pytest.approx(displaced) and remapped > before + 0.01


@pytest.mark.parametrize(
    "change",
    [
        "group none empty; change_box none z scale 1.5 remap",
        "change_box all triclinic xy final 1 z delta -5 5; change_box all xy final 0",
        "write_data a.data nocoeff; read_data a.data add append shift 0 0 20 group new; "
        "delete_atoms group new compress no",
    ],
)
def test_msd_does_not_jump_however_the_box_grows(change, tmp_path):
    before, after = msd_around(change, tmp_path)
    assert after == pytest.approx(before)


@pytest.mark.parametrize(
    "command", ["reset_atoms id sort yes", "delete_atoms overlap 0.01 all all"]
)
def test_msd_follows_atoms_that_get_new_ids_while_the_box_is_tilted(command, tmp_path):
    tilted = "change_box all triclinic xy final 1 yz final -1 xz final 0.5 remap"
    upright = "change_box all xy final 0 yz final 0 xz final 0 remap"
    script = f"{LIQUID}; neigh_modify delay 99; run 10; {tilted}; run 10; {{}}; {upright}; run 10"
    renumbered, plain = (
        [*lockstep.run_inline(comparing.load(tmp_path, script.format(each)))][-1]["msd"]
        for each in (command, "")
    )
    assert renumbered == pytest.approx(plain)


def test_a_step_holds_one_spare_copy_of_lammps_at_a_time(tmp_path, monkeypatch):
    copies, held, undoer = weakref.WeakSet(), [], Instance.undoer

    def counted(instance):
        copies.add(undo := undoer(instance))
        held.append(len(copies))
        return undo

    monkeypatch.setattr(Instance, "undoer", counted)
    script = f"atom_modify map yes; {LIQUID}; compute sites all voronoi/atom occupation; run 10"
    table = 'dump_every = 1\ndump_columns = ["id", "c_sites[1]"]'
    list(differential.ThisProcess().results(loading.load(with_analysis(tmp_path, script, table))))
    assert max(held) == 1


def more_groups(count):
    return "".join(f"group g{at} id {at + 1}; " for at in range(count))


def test_msd_is_refused_where_no_group_is_left_to_tell_added_atoms(tmp_path):
    script = f"{LIQUID}; {more_groups(31)}fix d all deposit 1 1 6 7 region box near 0.7; run 10"
    with pytest.raises(lockstep.ProgramError, match=r"\(run 10\): msd .* 32 groups"):
        comparing.load(tmp_path, script)
    (path := tmp_path / "run.toml").write_text(
        f"{(tmp_path / 'run.toml').read_text()}\nmsd = false"
    )
    assert [each["timestep"] for each in lockstep.run_inline(path)] == [10]


@pytest.mark.parametrize(
    ("restart", "groups"), [("0", 0), ("3 a.*.restart", 0), ("3 a.*.restart", 29)]
)
def test_an_added_atom_counts_anew_although_it_has_the_id_of_one_that_has_gone(
    restart, groups, tmp_path
):
    script = (
        f"{LIQUID}; change_box all z delta 0 4; region top block 0 4 0 4 5.5 6.5; "
        f"{more_groups(groups)}group ions empty; fix e ions evaporate 6 5 top 1; "
        "fix d ions deposit 99 1 6 7 region top near 1 {}; "
        f"restart {restart}; run 10; dump b all atom 5 t.bin; run 20"
    )

    def results(ids):
        return [*lockstep.run_inline(comparing.load(tmp_path, script.format(ids)))]

    unique, reused = results("id next"), results("")
    assert [each["atoms"] for each in reused] == [257, 257, 256]
    assert [each["msd"] for each in reused] == pytest.approx([each["msd"] for each in unique])
    written = {
        name: data for name, data in differential.joined(reused).files.items() if "a." in name
    }
    theirs = differential.unbroken(tmp_path / "in.test").files
    assert len(written) == 10 * (restart != "0")
    assert written == {name: theirs[name] for name in written}


@pytest.mark.parametrize("append", ["yes", "no"])
def test_a_dump_that_has_had_no_run_leaves_its_file_alone(append, tmp_path):
    system = f"atom_style charge; {LIQUID}; dump 1 all custom 1 a.dump id x"
    system += f"; dump_modify 1 append {append}"
    script = f"{system}; run 0; clear; {system}; clear; {LIQUID}; run 2"
    assert comparing.differences(tmp_path, comparing.load(tmp_path, script)) == []
