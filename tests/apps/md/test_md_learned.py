"""Learned potentials against calorine, and the LAMMPS that `LOCKSTEP_TEST_LEARNED_LMP` names."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.forces import samples
from lockstep.apps.md.forces.learned import ace as ace_model
from lockstep.apps.md.forces.learned import harmonics, styles
from tests.apps.md import harness
from tests.apps.md.harness import INSTANT, error, load, potential_file, run, write_data
from tests.apps.md.learned_files import (
    ace,
    b_basis,
    convert_nep,
    write_active_set,
    write_mtp,
    write_nep,
    write_yace,
    write_yaml,
)
from tests.apps.md.test_md_cluster import LOCKSTEP, check_digits
from tests.apps.md.test_md_stress import TENSOR, dumping, table

NAMES = ["Cu", "O", "Y"]
MASS = 50.0
FORCE_TO_VELOCITY = INSTANT / MASS / 1.0364269e-4
VARIANTS = {
    "inner cutoff": {},
    "nuclear repulsion": {"core": "zbl"},
    "repulsion alone": {"basis": "ChebPow", "core": "density", "form": ""},
    "step": {"basis": "ChebPow", "core": "density", "rcut_in": 1.7, "dcut_in": 0.1, "prehc": 9},
    # This basis jumps at its cutoff, where LAMMPS's splines go wrong, so no pair may lie there.
    "jump": {"basis": "ChebLinear", "rcut": 3.3},
    "three densities": {"basis": "ChebExpCos", "form": "", "powers": (1, 0.5, 2)},
    "attracting nuclei": {"core": "zbl", "prehc": -0.8},
    "linear": {"basis": "ChebExpCos", "core": "density", "powers": (1,), "prehc": 0},
    "four densities": {"basis": "ChebPow", "powers": (1, 0.75, 2, 0.25), "radparameters": [2]},
}


@pytest.fixture
def reference(monkeypatch):
    program = os.environ.get("LOCKSTEP_TEST_LEARNED_LMP") or pytest.skip("no LAMMPS with ACE")

    def lmp(folder, script):
        done = subprocess.run(
            [program, "-log", "none"], input=script, cwd=folder, text=True, capture_output=True
        )
        assert done.returncode == 0, done.stdout + done.stderr

    monkeypatch.setattr(harness, "lmp", lmp)


@pytest.fixture
def with_pace(tmp_path, reference):
    """Runs a step in a process whose LAMMPS is the reference. Gives its log and its energy."""
    prefix = Path(os.environ["LOCKSTEP_TEST_LEARNED_LMP"]).parents[1]
    for part in {each.resolve() for each in prefix.glob("lib/python*/site-packages/lammps*")}:
        shutil.copytree(part, tmp_path / "site" / part.name)
    (tmp_path / "site/lammps/liblammps.so").symlink_to(prefix / "lib/liblammps.so")
    headers = Path(potential_file("")).parents[2] / "include/lammps"
    variables = {"PYTHONPATH": tmp_path / "site", "CPATH": headers}
    variables["LD_LIBRARY_PATH"] = prefix / "lib"

    def step(**keys):
        out = tempfile.mkdtemp(dir=tmp_path)
        command = [LOCKSTEP, "run", harness.run_file(tmp_path, **keys), "--inline", "--out", out]
        done = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stderr, json.loads(Path(out, "results.jsonl").read_text())["potential_energy"]

    return step


def atoms(folder, types, shake=0.3):
    """A porous block with close pairs, and beside it a lone atom of each type and a pair."""
    block = samples.porous(2.2, shake, types)
    apart = [[22, 6 * n + 1, 3] for n in range(types)] + [[22, 1, 11], [22, 2.1, 11.3]]
    kinds = [*block.types, *range(1, types + 1), 1, types]
    box = [29, max(block.side, 6 * types), block.side]
    data = write_data(
        folder / "in.data", np.vstack([block.positions, apart]), box, kinds, [MASS] * types
    )
    return {"input": data, "units": "metal", "masses": [MASS] * types}


def pace(folder, model, labels=NAMES, **keys):
    coefficients = f"* * {write_yace(folder / 'a.yace', model)} {' '.join(labels)}"
    return atoms(folder, len(labels), **keys) | {"pair_style": "pace", "pair_coeff": coefficients}


def mlip(folder, types, species, **keys):
    style = f"mlip load_from={write_mtp(folder / 'a.mtp', species)}"
    return atoms(folder, types, **keys) | {"pair_style": style, "pair_coeff": "* *"}


def nep(folder, labels=NAMES, **options):
    coefficients = f"* * {write_nep(folder / 'nep.txt', NAMES, **options)} {' '.join(labels)}"
    return atoms(folder, len(labels)) | {"pair_style": "nep", "pair_coeff": coefficients}


def graded(folder, labels=NAMES, densities=1, **options):
    blocks = b_basis(NAMES[::-1], **options)
    files = (
        write_yaml(folder / "a.yaml", blocks),
        write_active_set(folder / "a.asi", blocks, densities),
    )
    style = {"pair_style": "pace/extrapolation", "pair_coeff": " ".join(["* *", *files, *labels])}
    return atoms(folder, len(labels)) | style


def assert_agree(folder, keys, tolerance=2e-8, has_stresses=True):
    """LAMMPS interpolates ACE's radial functions, which limits the tolerance."""
    lines = "".join(f"pair_coeff {each}\n" for each in np.ravel(keys["pair_coeff"]))
    setup = f"units metal\nread_data {keys['input']}\npair_style {keys['pair_style']}\n{lines}"
    theirs = harness.lammps(folder, setup)
    keys = keys | {"dt": INSTANT, "timesteps_per_step": 1, "analysis": dumping(*TENSOR)}
    [ours] = run(folder, **keys, domains=3)
    assert error(ours.velocities / FORCE_TO_VELOCITY, theirs.forces) < tolerance
    assert error(ours.energies, theirs.energies) < tolerance
    assert ours.pressure == pytest.approx(theirs.pressure, rel=tolerance)
    assert not has_stresses or error(table(ours.dump), theirs.stresses) < tolerance


@pytest.mark.parametrize("variant", VARIANTS)
def test_ace_agrees_with_lammps(tmp_path, reference, variant):
    assert_agree(tmp_path, pace(tmp_path, ace(NAMES, **VARIANTS[variant])))


@pytest.mark.parametrize("labels", [["O"], ["Y", "Cu", "Y"]])
def test_types_may_share_an_element_and_leave_others_out(tmp_path, reference, labels):
    keys = pace(tmp_path, ace(NAMES, core="zbl"), labels)
    assert_agree(tmp_path, keys | {"pair_style": "pace product chunksize 100"})


def test_bonds_may_differ_in_their_basis(tmp_path, reference):
    model = ace(NAMES)
    for (a, b), bond in model["bonds"].items():
        bond["radbasename"] = ["SBessel", "ChebPow", "ChebExpCos"][(a + b) % 3]
    assert_agree(tmp_path, pace(tmp_path, model))


@pytest.mark.parametrize(("scale", "is_reduced"), [(1, True), (1e-12, False), (0, False)])
def test_radial_functions_are_reduced_only_if_that_keeps_their_digits(tmp_path, scale, is_reduced):
    """Reading compares the kernel with the plain evaluation."""
    model = ace(["Cu"], basis="ChebPow")
    model["bonds"][0, 0]["radcoefficients"][:, :, 0] *= scale
    path = tmp_path / write_yace(tmp_path / "a.yace", model)
    [shape] = styles.read("pace", [], [str(path), "Cu"], 1).terms.shapes
    assert shape.mixed and shape.is_reduced == is_reduced


def test_elements_may_differ_in_their_number_of_densities(tmp_path):
    """LAMMPS misreads such a file, so the reference has a second density that adds nothing."""
    model = ace(NAMES)
    model["embeddings"][0]["FS_parameters"][2] = 0
    [padded] = run(tmp_path, **pace(tmp_path, model), dt=INSTANT)
    model["embeddings"][0] |= {"ndensity": 1, "FS_parameters": [0.9, 1]}
    for function in model["functions"][0]:
        function |= {"ndensity": 1, "ctildes": function["ctildes"][::2]}
    [short] = run(tmp_path, **pace(tmp_path, model), dt=INSTANT)
    assert error(short.velocities, padded.velocities) < 1e-10


@pytest.mark.parametrize("constant", ["E0: -1.5", ""])
def test_the_older_format(tmp_path, reference, constant):
    text = Path(potential_file("Cu-PBE-core-rep.ace")).read_text()
    (tmp_path / "a.ace").write_text(re.sub("E0:.*", constant, text))
    coefficients = "* * a.ace Cu"
    assert_agree(tmp_path, atoms(tmp_path, 1) | {"pair_style": "pace", "pair_coeff": coefficients})


@pytest.mark.parametrize("variant", ["inner cutoff", "nuclear repulsion", "repulsion alone"])
def test_the_b_basis_agrees_with_lammps(tmp_path, reference, variant):
    keys = graded(tmp_path, **VARIANTS[variant])
    assert_agree(tmp_path, keys)
    assert_agree(tmp_path, keys | {"pair_style": "pace", "pair_coeff": "* * a.yaml Y Cu O"})


@pytest.mark.parametrize("inner", [0, 1.7])
def test_the_b_basis_in_its_older_and_shorter_forms(tmp_path, reference, inner):
    blocks = b_basis(NAMES, basis="ChebPow", core="density", prehc=3e6, rcut_in=inner, dcut_in=0.1)
    for at, block in enumerate(blocks):
        names = block["speciesblock"].split()
        if len(names) == 2 and names[0] > names[1]:
            blocks[at] = {key: block[key] for key in ("speciesblock", "nbody")}
        elif len(names) <= 2:
            block |= {"radcoefficients": block["radcoefficients"].ravel()}
            block |= {"NameOfCutoffFunctionij": "other", "rho_core_cut": 5, "drho_core_cut": 1}
            del block["inner_cutoff_type"]
        else:
            block |= {"core-repulsion": [7, 7], "rho_core_cut": 5}
        if len(names) == 1:
            del block["rho_core_cut"], block["drho_core_cut"]
    line = f"* * {write_yaml(tmp_path / 'a.yaml', blocks)} Cu O Y"
    assert_agree(tmp_path, atoms(tmp_path, 3) | {"pair_style": "pace", "pair_coeff": line})


@pytest.mark.parametrize(
    ("labels", "densities", "variant", "more"),
    [
        (NAMES, 1, "inner cutoff", []),
        (["Y", "O"], 1, "nuclear repulsion", ["sxx"]),
        (NAMES, 2, "inner cutoff", []),
        (["Y", "O"], 2, "nuclear repulsion", []),
        (NAMES, 3, "three densities", ["sxx"]),
    ],
)
def test_extrapolation_grades_agree_with_lammps(
    tmp_path, reference, labels, densities, variant, more
):
    keys = graded(tmp_path, labels, densities, **VARIANTS[variant])
    script = f"""units metal
        read_data in.data
        pair_style pace/extrapolation
        pair_coeff {keys["pair_coeff"]}
        fix grade all pair 1 pace/extrapolation gamma 1
        dump all all custom 1 grades.txt f_grade
        dump_modify all sort id format float %.17g
        run 0
        """
    harness.lmp(tmp_path, script)
    theirs = np.loadtxt(tmp_path / "grades.txt", skiprows=9)
    keys |= {
        "dt": INSTANT,
        "timesteps_per_step": 1,
        "analysis": dumping("extrapolation_grade", *more),
    }
    [ours], [split] = run(tmp_path, **keys, domains=1), run(tmp_path, **keys, domains=5)
    assert table(ours.dump).reshape(len(theirs), -1)[:, 0] == pytest.approx(theirs, rel=1e-7)
    assert ours.max_extrapolation_grade == pytest.approx(theirs.max(), rel=1e-7)
    assert ours.dump == split.dump


def test_a_grade_can_end_a_run_and_keep_its_frames(tmp_path):
    (tmp_path / "learn.py").write_text(
        "def unsure(extrapolation_grade):\n"
        "    is_so = bool(extrapolation_grade.max() > 1)\n"
        "    return {'keep_snapshots': is_so, 'run_ended': is_so}"
    )
    analysis = harness.NO_ANALYSIS | {"measure": "learn.py:unsure"}
    keys = graded(tmp_path) | {"dt": 1e-5, "timesteps_per_step": 2, "keep_on_request": 1}
    path, out = (
        harness.run_file(tmp_path, **keys, steps=50, analysis=analysis, keep_last=False),
        tmp_path / "out",
    )
    with lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True) as running:
        results = [*running]
    assert len(results) == 5
    pieces = lockstep.read_snapshot(out, 0)
    grades = [pieces.piece(at)["extrapolation_grade"].max() for at in range(pieces.partitions)]
    assert max(grades) == results[0]["max_extrapolation_grade"]


@pytest.mark.parametrize(("types", "species"), [(1, 1), (3, 3), (2, 3)])
def test_mtp_agrees_with_lammps(tmp_path, reference, types, species):
    """LAMMPS's `mlip` gives the pressure, but no atom's stress."""
    assert_agree(tmp_path, mlip(tmp_path, types, species), 1e-9, has_stresses=False)


@pytest.mark.parametrize(
    ("labels", "options"),
    [
        (NAMES, {}),
        (["Y", "Cu", "Y"], {"kind": "nep4", "degrees": (4, 2, 0)}),
        (NAMES, {"degrees": (6, 0, 0)}),
        (["O"], {"degrees": (2, 2, 1)}),
        (NAMES, {"degrees": (4, 2, 1, 1, 1, 1, 1)}),
        (NAMES, {"degrees": (3, 0, 1, 0, 1, 0)}),
        (NAMES, {"kind": "nep3_zbl"}),
        (["Y", "O"], {"kind": "nep5"}),
        (NAMES, {"zbl": "0 0", "cutoffs": "5 4 4.5 3 6 3.5"}),
        (NAMES, {"zbl": "1.25 2.5 0.7"}),
    ],
)
def test_nep_agrees_with_calorine(tmp_path, monkeypatch, labels, options):
    # Its Python no longer takes NEP3 and NEP5, but its C++ does.
    monkeypatch.setattr(pytest.importorskip("calorine.nep.model"), "_require_nep4", id)
    calculators, io = pytest.importorskip("calorine.calculators"), pytest.importorskip("ase.io")
    [ours] = run(tmp_path, **nep(tmp_path, labels, **options), dt=INSTANT, timesteps_per_step=1)
    theirs = io.read(tmp_path / "in.data", format="lammps-data", atom_style="atomic")
    theirs.symbols = [labels[kind - 1] for kind in theirs.arrays["type"]]
    theirs.calc = calculators.CPUNEP(str(tmp_path / "nep.txt"))
    assert error(ours.velocities / FORCE_TO_VELOCITY, theirs.get_forces()) < 1e-9
    assert error(ours.energies, theirs.get_potential_energies()) < 1e-9
    assert ours.pressure == pytest.approx(-theirs.get_stress()[:3].mean() * 1.6021765e6, rel=1e-9)


@pytest.mark.parametrize(
    ("factors", "cutoffs", "zbl"), [("-1 -1 0.75", "5 4", "0.75 1.5"), ("3 1.5 -1", "5 3", "1 2")]
)
def test_nep_with_the_older_typewise_cutoffs(tmp_path, factors, cutoffs, zbl):
    """Carbon's radius counts as 1 Å."""
    keys = nep(tmp_path, ["C"]) | {"dt": INSTANT, "timesteps_per_step": 1}
    write_nep(file := tmp_path / "nep.txt", ["C"], cutoffs=cutoffs, zbl=zbl)
    [plain], _ = run(tmp_path, **keys), write_nep(file, ["C"])
    file.write_text(file.read_text().replace("200 100", f"200 100 {factors}"))
    assert run(tmp_path, **keys)[0].velocities.tobytes() == plain.velocities.tobytes()


def test_nep_with_a_format_version(tmp_path):
    keys = nep(tmp_path, zbl="0 0") | {"dt": INSTANT, "timesteps_per_step": 1}
    [before] = run(tmp_path, **keys)
    convert_nep(file := tmp_path / "nep.txt", [-1, -2, -4])
    [after] = run(tmp_path, **keys)
    assert after.velocities.tobytes() == before.velocities.tobytes()
    assert after.energies - before.energies == pytest.approx(-(2.0 ** (before.types - 1)))
    file.write_text(file.read_text().replace("model nep", "model nep_temperature"))
    with pytest.raises(lockstep.ProgramError, match="no kernel for the model nep_temperature"):
        load(tmp_path, **keys)


HYBRIDS = {
    "hybrid pace lj/cut 4": ["* * lj/cut 0.1 1.5", "* * pace a.yace Cu NULL Y"],
    "hybrid lj/cut 4 pace product": [
        "* * pace a.yace NULL O NULL",
        "1 1 lj/cut 0.1 1.5",
        "3 3 lj/cut 0.2 1.2",
        "1 2 none",
        "2 3 lj/cut 0.2 1",
    ],
    "hybrid/overlay pace mlip load_from=a.mtp": ["* * mlip", "* * pace a.yace Cu NULL Y"],
    "hybrid/overlay eam/alloy pace": [
        "* * eam/alloy Cu_mishin1.eam.alloy Cu NULL NULL",
        "* * pace a.yace Cu O Y",
    ],
    "hybrid/scaled 0.3 eam/alloy 0.7 pace": [
        "* * eam/alloy Cu_mishin1.eam.alloy Cu NULL Cu",
        "* * pace a.yace Cu O Y",
    ],
    "hybrid pace meam zbl 2 3": [
        "* * zbl 8 8",
        "* * pace a.yace NULL O Y",
        "* * meam library.meam Cu NULL Cu NULL NULL",
    ],
    "hybrid pace": ["* * none", "* * pace a.yace Cu NULL Y"],
    "hybrid/scaled 0.25 pace -0.5 pace": ["* * pace 2 a.yace Cu O Y", "* * pace 1 a.yace Y Y O"],
    "hybrid/scaled 2 zbl 2 3 0.5 pace": ["* * pace a.yace Cu O Y", "* * zbl 29 29"],
}


@pytest.mark.parametrize("style", HYBRIDS)
def test_hybrids_agree_with_lammps(tmp_path, monkeypatch, reference, style):
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))
    mlip(tmp_path, 3, 3)
    keys = pace(tmp_path, ace(NAMES, core="zbl")) | {"pair_coeff": HYBRIDS[style]}
    keys |= {"pair_style": style, "type_names": ["Cu", "O", "Y"]}
    assert_agree(tmp_path, keys, has_stresses="mlip" not in style)


@pytest.mark.parametrize("kind", ["pace", "pace/extrapolation", "mlip", "nep"])
def test_a_factor_scales_the_forces_of_every_kind(tmp_path, kind):
    keys = {
        "pace": lambda: pace(tmp_path, ace(NAMES)),
        "pace/extrapolation": lambda: graded(tmp_path),
        "mlip": lambda: mlip(tmp_path, 3, 3),
        "nep": lambda: nep(tmp_path),
    }[kind]() | {"dt": INSTANT, "timesteps_per_step": 1}
    [plain] = run(tmp_path, **keys)
    keys["pair_style"] = f"hybrid/scaled -0.3 {keys['pair_style']}"
    keys["pair_coeff"] = keys["pair_coeff"].replace("* *", f"* * {kind}")
    [scaled] = run(tmp_path, **keys)
    assert error(scaled.velocities, -0.3 * plain.velocities) < 1e-9
    assert error(scaled.energies, -0.3 * plain.energies) < 1e-9
    assert scaled.pressure == pytest.approx(-0.3 * plain.pressure, rel=1e-9)


@pytest.mark.parametrize(
    ("style", "line", "reason"),
    [
        ("hybrid pace zbl 2 3", "* 2*3 zbl 8 8", "takes pairs from a learned"),
        ("hybrid/overlay pace", "* 2*3 none", "takes pairs from a learned"),
        ("hybrid/scaled 2 pace", "* 2*3 none", "takes pairs from a learned"),
        ("hybrid pace nep", "* * nep nep.txt NULL O Y", "takes pairs from a learned"),
        ("hybrid/overlay pace", "* * pace a.yace O O O", "anything but one pair_coeff"),
        ("hybrid/scaled v_f pace", "", "the factor v_f"),
        ("hybrid/overlay pace", "", "the types 1 and 2 no potential"),
    ],
)
def test_hybrids_that_cannot_be_followed(tmp_path, style, line, reason):
    nep(tmp_path)
    lines = ["* * pace a.yace Cu NULL Y", *filter(None, [line])]
    with pytest.raises(lockstep.ProgramError, match=reason):
        load(tmp_path, **pace(tmp_path, ace(NAMES)) | {"pair_style": style, "pair_coeff": lines})


@pytest.mark.parametrize("other", ["zbl 2 3", "buck 5.5"])
def test_an_overlay_adds_its_forces(tmp_path, reference, other):
    keys, name = pace(tmp_path, ace(NAMES)), other.split()[0]
    lines = [
        "* * pace a.yace Cu NULL Y",
        f"* 2 {name} " + {"zbl": "29 29", "buck": "900 0.3 2"}[name],
    ]
    lines += [f"2 3 {lines[1][4:]}"]
    assert_agree(
        tmp_path, keys | {"pair_style": f"hybrid/overlay pace {other}", "pair_coeff": lines}
    )


@pytest.mark.parametrize("variant", [*VARIANTS, "mtp", "nep"])
def test_no_division_changes_a_digit(tmp_path, variant):
    """Batches then hold other atoms, some of which are within an inner cutoff."""
    if variant in VARIANTS:
        keys = pace(tmp_path, ace(NAMES, **VARIANTS[variant]))
    else:
        keys = mlip(tmp_path, 3, 3) if variant == "mtp" else nep(tmp_path)
    keys |= {"dt": 1e-5, "timesteps_per_step": 10, "initial_temperature": 500}
    [whole], [split] = run(tmp_path, **keys, domains=1), run(tmp_path, **keys, domains=5)
    assert whole.velocities.tobytes() == split.velocities.tobytes()
    assert (whole.potential_energy, whole.pressure) == (split.potential_energy, split.pressure)


def test_other_nodes_and_an_extension_change_no_digit(tmp_path):
    keys = pace(tmp_path, ace(NAMES, core="zbl")) | {"dt": 1e-5, "timesteps_per_step": 5}
    check_digits(tmp_path, keys | {"grid": [2, 1, 1]}, [(2, 1), (3, 2)])


def test_a_variant_without_a_kernel_is_left_to_lammps(tmp_path, with_pace):
    keys = pace(tmp_path, ace(NAMES)) | {"dt": INSTANT, "timesteps_per_step": 1}
    [ours], file = run(tmp_path, **keys), tmp_path / "a.yace"
    file.write_text(file.read_text().replace("prehc", "novel: 1, prehc"))
    log, energy = with_pace(**keys)
    assert "md has no kernel for the key novel" in log
    assert energy == pytest.approx(ours.potential_energy, rel=1e-8)


def test_the_code_of_lammps_gets_the_file_behind_load_from(tmp_path, with_pace):
    keys = mlip(tmp_path, 2, 2) | {"dt": INSTANT, "timesteps_per_step": 1}
    [ours] = run(tmp_path, **keys)
    assert with_pace(**keys, vectorised=False)[1] == pytest.approx(ours.potential_energy, rel=1e-9)


@pytest.mark.parametrize("file", ["a.mtp", "a.ace", "nep.txt"])
def test_a_file_that_is_cut_off_inside_its_last_number(tmp_path, file):
    if file == "a.ace":
        shutil.copy(potential_file("Cu-PBE-core-rep.ace"), tmp_path / file)
    keys = {"a.mtp": mlip(tmp_path, 3, 3), "nep.txt": nep(tmp_path)}.get(file)
    keys = keys or atoms(tmp_path, 3) | {"pair_style": "pace", "pair_coeff": "* * a.ace Cu Cu Cu"}
    (tmp_path / file).write_text((tmp_path / file).read_text().rstrip()[:-6])
    with pytest.raises(lockstep.ProgramError, match=f"^{file} .* may be cut off"):
        load(tmp_path, **keys)


def test_a_last_number_like_the_one_before_needs_no_line_end(tmp_path):
    keys, file = nep(tmp_path), tmp_path / "nep.txt"
    file.write_text("\n".join([*file.read_text().splitlines()[:-2], "-1.25e+00", "2.50e-01"]))
    assert "nep vectorised" in load(tmp_path, **keys).description


@pytest.mark.parametrize("file", ["a.yace", "a.yaml", "nep.txt"])
def test_comments_in_any_encoding(tmp_path, file):
    keys = {"a.yace": pace(tmp_path, ace(NAMES)), "a.yaml": graded(tmp_path)}.get(file)
    keys = keys or nep(tmp_path)
    text = (tmp_path / file).read_text() + "# 6 Å\n"
    (tmp_path / file).write_bytes(text.encode("utf-8-sig") + "# Müller".encode("latin-1"))
    assert "vectorised" in load(tmp_path, **keys).description


@pytest.mark.parametrize("inner", [1.0, 1.8])
def test_an_inner_cutoff_that_is_all_but_a_step(tmp_path, reference, inner):
    assert_agree(tmp_path, pace(tmp_path, ace(NAMES, rcut_in=inner, dcut_in=1e-5)))


def test_an_embedding_where_its_density_all_but_vanishes(tmp_path, reference):
    model = ace(["Cu"], basis="ChebPow", core="density", form="", prehc=0, radparameters=[2])
    keys = pace(tmp_path, model, ["Cu"])
    pairs = [[x, 1, 6 * n + 1] for n in range(1, 21) for x in (1, 6 - 0.0005 * n)]
    write_data(tmp_path / "in.data", np.array(pairs), [20, 20, 130], [1] * 40, [MASS])
    assert_agree(tmp_path, keys, 1e-4)


@pytest.mark.parametrize("order", [[1, 0], [2, 0, 1]])
def test_mlip_3_puts_an_added_species_last_and_has_other_keys(tmp_path, reference, order):
    keys, file = mlip(tmp_path, len(order), len(order)), tmp_path / "a.mtp"
    write_mtp(file, len(order), order)
    file.write_text(file.read_text().replace("_dist", "_val").replace("radial_basis_s", "basis_s"))
    assert_agree(tmp_path, keys, 1e-9, has_stresses=False)
    (tmp_path / "mlip.ini").write_text("mtp-filename a.mtp\n")
    with pytest.raises(lockstep.ProgramError, match="MLIP 2 and 3 read unalike"):
        load(tmp_path, **keys | {"pair_style": "mlip mlip.ini"})


def test_mlip_2_names_its_potential_in_a_file_of_settings(tmp_path):
    keys, settings = mlip(tmp_path, 2, 2), tmp_path / "mlip.ini"
    settings.write_text(
        "mtp-filename = a.mtp # Fitted.\nselect FALSE\n  select:threshold 2\n"
        "calculate-efs true\nfit False\nlog stdout\nwrite-cfgs:skip 0\n"
    )
    [direct], [named] = (
        run(tmp_path, **keys),
        run(tmp_path, **keys | {"pair_style": "mlip mlip.ini"}),
    )
    assert direct.potential_energy == named.potential_energy
    settings.write_text(settings.read_text().replace("FALSE", "TRUE"))
    with pytest.raises(lockstep.ProgramError, match="no kernel for select TRUE"):
        load(tmp_path, **keys | {"pair_style": "mlip mlip.ini"})


def test_they_need_no_lammps(tmp_path):
    path = harness.run_file(tmp_path, **pace(tmp_path, ace(NAMES)))
    script = "import sys; sys.modules['lammps'] = None; from lockstep.bundle import loading\n"
    script += "import pathlib; loading.load(pathlib.Path(sys.argv[1]))"
    done = subprocess.run([sys.executable, "-c", script, path], capture_output=True, text=True)
    assert "pace vectorised" in done.stderr, done.stderr


@pytest.mark.parametrize(
    ("file", "old", "new", "reason"),
    [
        ("a.yace", "SBessel", "ACE.jl.base", "the radbasename ACE.jl.base"),
        ("a.yace", "SBessel", "TEST_SBessel", "the radbasename TEST_SBessel"),
        ("a.yace", "ShiftedScaled", "Other", "the npoti FinnisSinclairOther"),
        ("a.yace", "type: distance", "type: other", "the inner_cutoff_type other"),
        ("a.yace", "prehc", "novel: 1, prehc", "the key novel"),
        ("a.yace", "embeddings:", "polypairpot: 1\nembeddings:", "the key polypairpot"),
        ("a.yace", "ns: [5]", "ns: [6]", "n = 6"),
        ("a.yace", "ns: [1]", "ns: [0]", "n = 0"),
        ("a.yace", "rcut: 5.0", "rcut: nan", "not finite"),
        ("a.yace", "  [2, 2]:", "  [2, 3]:", "it lacks"),
        ("a.yace", "]}\n", "\n", "cannot read"),
        ("a.mtp", "RBChebyshev", "RBChebyshev_repuls", "radial_basis_type RBChebyshev_repuls"),
        ("a.mtp", "\tmin_dist", "\tmagnetic = 1\n\tmin_dist", "the key magnetic"),
        ("a.mtp", "moment_coeffs = {", "moment_coeffs = {1, ", "cannot read"),
        ("nep.txt", "nep4_zbl", "nep4_dipole", "the model nep4_dipole"),
        ("nep.txt", "zbl 1 2", "zbl 0 0", "parameters in place of"),
        ("nep.txt", "zbl 1 2", "zbl 1 4.5", "zbl 1 4.5"),
        ("nep.txt", "200 100", "200 100 2.5", "cutoff 5 4 200 100 2.5"),
        ("nep.txt", "l_max 4 2 1", "l_max 4 3 1", "l_max 4 3 1"),
        ("nep.txt", "l_max 4 2 1", "l_max 2 2 1 1 1", "l_max 2 2 1 1 1"),
        ("nep.txt", "l_max 4 2 1", "l_max 4 1 0 0 1", "for 123, write 'l_max 4 2 0 0 1 0'"),
        ("nep.txt", "l_max 4 2 1", "l_max 4 0 1 0 1", "1122 in GPUMD 5.3"),
        ("a.mtp", "\t0-1\n", "\t0-9\n", "the labels 0-0 0-9"),
        ("nep.txt", "ANN 11 0", "ANN 11 5", "ann 11 5"),
        ("nep.txt", "ANN 11 0", "ANN 11 0\nsmooth_cutoff 2", "smooth_cutoff 2"),
        ("a.yaml", "nradmaxi", "novel: 1, nradmaxi", "the key novel"),
        ("a.yaml", "lint: [3]", "lint: [2]", "lint (2,)"),
        ("a.yaml", "nl: [2, 1, 1]", "nl: [1, 1, 1]", "nl (1, 1, 1)"),
        ("a.yaml", "O Y, nbody", "Y O, nbody", "comes twice"),
        ("a.asi", "Y.npy", "Z.npy", "a.asi, which it cannot read"),
        ("nep.txt", "ANN 11 0", "ANN 12 0", "parameters in place of"),
    ],
)
def test_other_variants_are_refused_by_name(tmp_path, file, old, new, reason):
    keys = {"a.mtp": mlip(tmp_path, 3, 3), "a.yace": pace(tmp_path, ace(NAMES))}.get(file)
    keys = keys or (nep(tmp_path) if file == "nep.txt" else graded(tmp_path))
    (tmp_path / file).write_bytes(
        (tmp_path / file).read_bytes().replace(old.encode(), new.encode())
    )
    with pytest.raises(lockstep.ProgramError, match=f"no kernel for .*{re.escape(reason)}"):
        load(tmp_path, **keys)


def test_an_element_that_the_file_lacks(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"names Ni, but a\.yace has only Cu, O, Y"):
        load(tmp_path, **pace(tmp_path, ace(NAMES), ["Cu", "Ni"]))


def test_a_run_that_began_with_the_code_of_lammps_keeps_it(tmp_path, monkeypatch):
    potential_file("")
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: {"md format": "1"})
    with pytest.raises(lockstep.ProgramError, match=r"^pair_style pace cannot be used"):
        load(tmp_path, **pace(tmp_path, ace(NAMES)))


@pytest.mark.parametrize("fault", ["basis", "harmonic"])
def test_each_run_checks_the_kernel(tmp_path, monkeypatch, fault):
    basis, of_complex = ace_model._basis, harmonics.of_complex
    if fault == "basis":
        monkeypatch.setattr(ace_model, "_basis", lambda bond: basis(bond) * (1 + 1e-6))
    else:
        monkeypatch.setattr(harmonics, "of_complex", lambda n, m: of_complex(n, m if n < 3 else -m))
    with pytest.raises(lockstep.ProgramError, match="differs from a plain evaluation"):
        load(tmp_path, **pace(tmp_path, ace(NAMES)))
