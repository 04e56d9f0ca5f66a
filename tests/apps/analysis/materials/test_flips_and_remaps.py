"""Strain and vacancies through flips, slip and changes of the box, for scripts and their dumps."""

import tarfile
from pathlib import Path

import numpy as np
import pytest

import lockstep
from lockstep.apps import dump
from lockstep.bundle import loading
from tests.apps.analysis.materials.crystals import QUIET, library
from tests.apps.analysis.materials.test_programs import CLUSTER, run_file

WRAPPED, UNWRAPPED = "x y z", "x y z ix iy iz"


def solid(cells="4 4 4", shape="prism"):
    """Its atoms feel no forces, so a script decides where they go."""
    sides = " ".join(f"0 {each}" for each in cells.split()) + " 0 0 0" * (shape == "prism")
    return (
        f"lattice fcc 1 origin .2 .2 .2; region box {shape} {sides}; create_box 1 box; "
        "create_atoms 1 box; mass 1 1; pair_style zero 2.5; pair_coeff * *; "
        "displace_atoms all random .03 .03 .03 1; neigh_modify every 1 delay 0 check no; "
        "region upper block INF INF 1.5 INF INF INF; group upper region upper"
    )


def dumped(columns):
    return f"dump 1 all custom 10 all.dump id type {columns}; dump_modify 1 format float %.15g"


def of_script(folder, script, table="", **keys):
    path = run_file(folder, script, f"strain_distance = 1.4\n{table}", **keys)
    results = [*lockstep.run_inline(path)]
    (folder / "all.dump").write_bytes(b"".join(each.get("all.dump", b"") for each in results))
    return [each for each in results if "vacancies" in each]


def of_dump(folder, **table):
    table = QUIET | {"strain": True, "vacancies": True, "strain_distance": 1.4} | table
    program = dump.build({"input": str(folder / "all.dump"), "units": "lj", "analysis": table})
    return [*lockstep.run_inline(program)][1:]


def by_ovito(folder):
    """Of a dump that has images and no flips."""
    ovito = library.load()
    pipeline = ovito.io.import_file(folder / "all.dump", sort_particles=True)
    sites = ovito.modifiers.WignerSeitzAnalysisModifier()
    sites.affine_mapping = sites.AffineMapping.ToReference
    strain = ovito.modifiers.AtomicStrainModifier(cutoff=1.4, minimum_image_convention=False)
    pipeline.modifiers.append(strain)
    strains = [np.mean(each.particles["Shear Strain"][...]) for each in pipeline.frames]
    pipeline.modifiers[0] = ovito.modifiers.WrapPeriodicImagesModifier()
    pipeline.modifiers.append(sites)
    counts = [each.attributes["WignerSeitz.vacancy_count"] for each in pipeline.frames]
    return pytest.approx(np.column_stack([strains, counts])[1:], rel=1e-6, abs=1e-9)


def numbers(results):
    return np.array([[each["mean_shear_strain"], each["vacancies"]] for each in results], float)


def reason(result, name):
    """Why it has no number, which it then must not have."""
    key = "mean_shear_strain" if name == "strain" else name
    assert (f"{name}_not_measured" in result) == np.isnan(np.array(result[key], float))
    return result.get(f"{name}_not_measured", "")


def sliding(tilts, flip, columns, speed=9, steps=6):
    """The upper atoms slide, and the lower ones go only with the box."""
    slip = f"velocity upper set {speed} 0 0; fix slip all nve"
    shear = f"fix shear all deform 1 {tilts} flip {flip}"
    return f"{solid('4 12 4')}; {slip}; {shear}; {dumped(columns)}; run {10 * steps}"


@pytest.mark.parametrize("tilts", ["xy delta 15.3", "xz delta -9.3", "yz delta 30.1"])
def test_a_script_is_followed_through_any_flips_and_slip(tilts, tmp_path):
    unflipped = of_script(tmp_path, sliding(tilts, "no", "xu yu zu", speed=23))
    expected = by_ovito(tmp_path)
    assert numbers(unflipped) == expected
    assert numbers(of_script(tmp_path, sliding(tilts, "yes", WRAPPED, speed=23))) == expected


def test_flips_of_several_tilts_add_up(tmp_path):
    shears = ("xy delta 5.1", "yz delta 3.2", "xz delta -6", "xy delta -2.4", "yz delta -7.3")
    runs = "; ".join(f"fix 1 all deform 1 {each}; run 20; unfix 1" for each in shears)
    last = of_script(tmp_path, f"{solid()}; {dumped('xu yu zu')}; {runs}")[-1]
    pipeline = library.load().io.import_file(tmp_path / "all.dump", sort_particles=True)
    was, now = (pipeline.compute(at).particles.positions[...] for at in (0, 10))
    gradient = np.linalg.lstsq(was - was[0], now - now[0])[0]
    expected = (np.square(gradient).sum() - 3) / 6
    assert (last["mean_volumetric_strain"], last["vacancies"]) == pytest.approx((expected, 0))


def test_flips_outlast_a_resume_on_several_ranks(tmp_path):
    of_script(tmp_path, sliding("xy delta 15.3", "no", "xu yu zu", speed=23))
    script = sliding("xy delta 15.3", "yes", WRAPPED, speed=23)
    results = []
    for steps in (3, 6):
        path = run_file(tmp_path, script, "strain_distance = 1.4", ranks=2, steps=steps)
        with lockstep.run(path, out=tmp_path / "out", **CLUSTER) as run:
            results = [*run]
    assert numbers(results) == by_ovito(tmp_path)


def test_a_barostats_flip_is_followed(tmp_path):
    start = "change_box all xy final 3 remap; run 10"  # Which `fix nph` flips as it begins.
    script = f"{solid()}; run 10; {start}; fix 1 all nph xy 0 0 1e9 ptemp 1; run 10"
    results = of_script(
        tmp_path, f"thermo 10; {script}".replace("run", "thermo_style custom xy; run")
    )
    assert results[1]["Xy"] > 0 > results[2]["Xy"]
    assert numbers(results)[2] == pytest.approx(numbers(results)[1])


@pytest.mark.parametrize("columns", [WRAPPED, UNWRAPPED, "xu yu zu"])
@pytest.mark.parametrize("flip", ["yes", "no"])
def test_a_dump_with_enough_frames_is_followed_as_its_script_is(flip, columns, tmp_path):
    results = of_script(tmp_path, sliding("xy delta 7.1", flip, columns, steps=15))
    assert numbers(of_dump(tmp_path)) == pytest.approx(numbers(results))


@pytest.mark.parametrize("columns", [WRAPPED, UNWRAPPED])
def test_a_dump_that_leaves_a_flip_open_has_no_numbers_from_there_on(columns, tmp_path):
    of_script(tmp_path, sliding("xy delta 4.8", "yes", columns, 57, 2) + "; unfix shear; run 10")
    for result in of_dump(tmp_path):
        assert "flipped" in reason(result, "strain") == reason(result, "vacancies")
    assert not reason(of_dump(tmp_path, reference=2)[-1], "vacancies")


@pytest.mark.parametrize("planes", [2, 3, 4])
@pytest.mark.parametrize("shape", ["block", "prism"])
def test_slip_in_a_box_at_rest_is_never_taken_for_a_shear(shape, planes, tmp_path):
    slip = f"variable x atom floor(y/ly*{planes})*lx/{planes}"
    slip += "; displace_atoms all move v_x 0 0 units box"
    results = of_script(
        tmp_path, f"{solid('12 24 2', shape)}; {dumped(WRAPPED)}; run 5; {slip}; run 5"
    )
    [last] = of_dump(tmp_path)
    assert results[-1]["vacancies"] == 0
    assert last["vacancies"] == 0 if shape == "block" else reason(last, "vacancies")


def test_without_images_atoms_that_move_far_in_one_frame_have_no_strain(tmp_path):
    moves = "displace_atoms upper move 2.2 0 0; run 10; displace_atoms upper move 1.8 0 0; run 10"
    of_script(tmp_path, f"{solid(shape='block')}; {dumped(WRAPPED)}; run 10; {moves}")
    results = of_dump(tmp_path)
    assert ["ix iy iz" in reason(each, "strain") for each in results] == [False, True, True]
    assert results[-1]["vacancies"] == 0


@pytest.mark.parametrize(
    ("shape", "columns", "assumed"),
    [
        ("block", UNWRAPPED, ""),
        ("block", WRAPPED, "shortest way"),
        ("prism", UNWRAPPED, "on the box's face"),
    ],
)
def test_a_dump_says_what_its_strain_takes_for_granted(shape, columns, assumed, tmp_path):
    [told] = of_script(tmp_path, f"{solid(shape=shape)}; {dumped(columns)}; run 10")
    [result] = of_dump(tmp_path)
    assert "strain_assumes" not in told and not reason(result, "strain")
    assert assumed in result["strain_assumes"] if assumed else "strain_assumes" not in result


@pytest.mark.parametrize("name", ["slid", "still"])
def test_a_run_that_0_9_1_stopped_has_no_strain_that_its_flags_deny(name, tmp_path):
    """Before the stop, the upper atoms slid by a whole side, or by an eighth of one."""
    pytest.importorskip("lammps")
    with tarfile.open(Path(__file__).with_name("references-0.9.1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    path = tmp_path / name / "run.toml"
    path.write_text(path.read_text().replace("steps = 2", ""))
    with lockstep.run(path, out=path.with_name("run"), **CLUSTER) as run:
        last = [each for each in run if "mean_shear_strain" in each][-1]
    if name == "slid":
        assert "too far" in reason(last, "strain")
    else:
        assert last["mean_shear_strain"] == pytest.approx(0.1301041249666334)
        assert "shortest way" in last["strain_assumes"]


@pytest.mark.parametrize(
    "reset",
    [
        "set group all image 0 0 0",
        "set group upper image 1 -2 0",
        "variable x atom f_first; set group all x v_x",
        "undump 1; read_dump first.dump 0 x y z box no",
        "change_box all boundary f p p boundary p p p",
    ],
)
def test_image_flags_that_are_reset_are_no_slip(reset, tmp_path):
    drift = "write_dump all custom first.dump id x y z modify format float %.15g"
    drift += "; fix first all store/state 0 x; run 10; displace_atoms all move .6 0 0; run 10"
    results = of_script(tmp_path, f"{solid()}; {dumped(UNWRAPPED)}; {drift}; {reset}; run 20")
    assert numbers(results)[:, 0] == pytest.approx(0, abs=1e-9)
    if reset.startswith("set"):
        assert "were reset" in reason(of_dump(tmp_path)[-1], "strain")


@pytest.mark.parametrize(
    "reset", ["set group all image 0 0 0", "set atom 1 z .2", "set group upper image 1 -2 0"]
)
def test_slip_before_and_after_a_reset_of_the_flags_still_counts(reset, tmp_path):
    def strains(line):
        slip = "displace_atoms upper move 3.1 0 0; run 10"
        script = f"{solid()}; run 10; {slip}; {line}; run 10; {slip}; {line}; run 10"
        return numbers(of_script(tmp_path, script))[:, 0]

    assert strains(reset) == pytest.approx(strains("run 0"), rel=0.01, abs=0.01)


REBOXINGS = [
    "change_box all x scale 1.01 remap z delta 0 3",
    "group none empty; change_box none z delta 0 3 remap",
    "change_box upper y delta 0 3 remap",
    "change_box all x delta .7 .7",
    "change_box all xy delta 1.2",
    "change_box all boundary p p f",
    "replicate 1 1 2",
]


@pytest.mark.parametrize("change", REBOXINGS)
def test_a_change_of_the_box_that_leaves_atoms_behind_is_refused_early(change, tmp_path):
    with pytest.raises(lockstep.ProgramError, match="reference = 1 or later"):
        loading.load(run_file(tmp_path, f"{solid()}; run 10; {change}; run 10"))


@pytest.mark.parametrize("change", REBOXINGS)
def test_such_a_change_that_depends_on_a_result_ends_the_numbers(change, tmp_path):
    moved = "velocity all set 1 0 0; fix 1 all nve; variable was equal $(xcm(all,x)); run 10"
    *preparing, line = change.split("; ")
    branch = f'if "$(xcm(all,x)) > $(v_was + .01)" then "{line}"'
    script = "; ".join([solid(), *preparing, dumped(UNWRAPPED), moved, branch, "run 20"])
    first, *later = of_script(tmp_path, script)
    assert first["vacancies"] == 0
    for result in later:
        assert line in reason(result, "strain") == reason(result, "vacancies")
    if "upper" not in line:  # In a dump, that is a deformation like any other.
        assert reason(of_dump(tmp_path)[-1], "vacancies")
    assert of_script(tmp_path, script, "reference = 1")[-1]["vacancies"] == 0


def test_a_change_that_the_results_avoid_is_not_refused(tmp_path):
    moved = "velocity all set 1 0 0; fix 1 all nve; variable was equal $(xcm(all,x)); run 10"
    branch = 'if "$(xcm(all,x)) < $(v_was + .01)" then "change_box all z delta 0 3"'
    assert of_script(tmp_path, f"{solid()}; {moved}; {branch}; run 10")[-1]["vacancies"] == 0


@pytest.mark.parametrize(
    "change",
    [
        "group each type 1; change_box each z delta 0 3 xy delta 3 remap",
        "change_box all x delta 1 1 remap y scale 1.2 remap",
        "fix 1 all deform 1 z delta 0 3 xy delta 3",
        "group each type 1; fix 1 each deform 1 z delta 0 3",
        "fix 1 upper deform 1 z delta 0 .1",
        "fix 1 all deform 1 z delta 0 .1 remap none",
    ],
)
@pytest.mark.parametrize("columns", [WRAPPED, UNWRAPPED])
def test_a_change_that_the_atoms_follow_closely_enough_is_measured(change, columns, tmp_path):
    results = of_script(tmp_path, f"{solid()}; {dumped(columns)}; run 10; {change}; run 10")
    assert results[-1]["vacancies"] == 0
    assert numbers(of_dump(tmp_path)) == pytest.approx(numbers(results), abs=1e-9)


@pytest.mark.parametrize(
    "fix",
    [
        "all deform 1 z delta 0 5 remap none",
        "all deform 1 z delta -2 2 remap v",
        "none deform 1 z scale 3",
        "none press/berendsen z -1 -1 .05 modulus 1.5 dilate partial",
        "all nph z -3 -3 .03 ptemp 1 dilate none",
    ],
)
@pytest.mark.parametrize("columns", [WRAPPED, UNWRAPPED])
def test_a_fix_that_opens_a_gap_gives_no_phantom_vacancies(fix, columns, tmp_path):
    script = f"{solid(shape='block')}; group none empty; {dumped(columns)}; fix 1 {fix}; run 20"
    for last in of_script(tmp_path, script)[-1], of_dump(tmp_path)[-1]:
        assert "not gone along" in reason(last, "vacancies")
        assert reason(last, "strain")


def test_a_crack_has_its_strain_and_no_phantom_vacancies(tmp_path):
    apart = "variable y atom (y>ly/2)*ly/3-y/3; displace_atoms all move 0 v_y 0 units box"
    script = f"{solid()}; {dumped('xu yu zu')}; run 10; change_box all y final 0 6 remap; {apart}"
    for last in of_script(tmp_path, f"{script}; run 10")[-1], of_dump(tmp_path)[-1]:
        assert last["mean_shear_strain"] == pytest.approx(by_ovito(tmp_path).expected[-1, 0])
        assert reason(last, "vacancies")


def test_a_box_that_turns_has_no_numbers(tmp_path):
    flow = "velocity all create .01 1; fix 1 all nvt/uef temp .01 .01 1 erate 1 -1"
    last = of_script(tmp_path, f"{solid()}; {flow}; run 10")[-1]
    assert "run 10" in reason(last, "strain") == reason(last, "vacancies")


def test_a_shear_that_remaps_only_velocities_has_its_strain(tmp_path):
    def script(flip):
        flow = "variable x atom 14*y/ly; velocity all set v_x 0 0 units box; fix 2 all nve"
        shear = f"fix 1 all deform 1 xy vel 14 remap v flip {flip} units box"
        return f"{solid()}; {flow}; {shear}; {dumped('xu yu zu')}; run 100"

    of_script(tmp_path, script("no"))
    expected = by_ovito(tmp_path)
    assert numbers(of_script(tmp_path, script("yes"))) == expected


def test_a_slab_that_springs_back_has_its_strain_and_no_phantom_vacancies(tmp_path):
    back = "variable z atom -z/3; displace_atoms all move 0 0 v_z units box"
    slab = f"{solid()}; change_box all z delta 0 4; {dumped(UNWRAPPED)}"
    results = of_script(
        tmp_path, f"{slab}; run 10; change_box all z final 0 12 remap; {back}; run 10"
    )
    for last in results[-1], of_dump(tmp_path)[-1]:
        assert last["mean_shear_strain"] == pytest.approx(0, abs=1e-9)
        assert reason(last, "vacancies")


def test_a_long_box_that_flows_as_it_stretches_is_not_taken_to_have_a_gap(tmp_path):
    flow = "change_box all x scale 1.002 remap; displace_atoms all random 1 0 0 {}; run 10"
    flows = "; ".join(map(flow.format, range(1, 21)))
    script = f"{solid('100 2 2', 'block')}; {dumped('xu yu zu')}; run 10; {flows}"
    results = of_script(tmp_path, script)
    assert numbers(results) == by_ovito(tmp_path)
    assert numbers(of_dump(tmp_path)) == pytest.approx(numbers(results))


@pytest.mark.parametrize("drift", [0, 7.3])
def test_a_narrow_gap_amid_a_long_box_gives_no_phantom_vacancies(drift, tmp_path):
    apart = (
        f"variable x atom (x>40.8)*lx/51-x/51+{drift}; displace_atoms all move v_x 0 0 units box"
    )
    script = f"{solid('100 2 2', 'block')}; run 10; change_box all x scale 1.02 remap; {apart}"
    assert reason(of_script(tmp_path, f"{script}; run 10")[-1], "vacancies")


@pytest.mark.parametrize("stretch", [0.01, 1])
def test_slip_on_the_face_of_a_box_that_stretches_with_its_atoms_has_its_strain(stretch, tmp_path):
    flow = f"variable x atom x/lx*{stretch}*10; velocity all set v_x 0 0 units box"
    shear = f"fix 1 all nve; fix 2 all deform 1 xy delta 2.2 x delta 0 {stretch} remap v units box"
    results = of_script(tmp_path, f"{solid()}; {flow}; {shear}; {dumped('xu yu zu')}; run 20")
    expected = by_ovito(tmp_path).expected[:, 0]
    assert numbers(results)[:, 0] == pytest.approx(expected)
    assert numbers(of_dump(tmp_path))[:, 0] == pytest.approx(expected)
