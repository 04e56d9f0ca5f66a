"""Tilted and flat boxes, and pieces whose atoms lie anywhere."""

import dataclasses
import io

import ase.io
import freud
import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.md import toolkit
from tests.apps.analysis.scenes import analyse, atoms_of, system_of

BOXES = {
    "tilted": {"lengths": (19, 17, 16), "tilts": (8.0, -6.0, 7.0), "origin": (-3, 2, 5)},
    "far tilted": {"lengths": (24, 14, 13), "tilts": (-25.0, 9.0, -6.0)},
    "flat": {"lengths": (50, 40, 1), "origin": (0, 0, -0.5), "dimensions": 2},
}
BOXES["flat and tilted"] = BOXES["flat"] | {"tilts": (22.0, 0.0, 0.0)}
ALL = {"colour": "centrosymmetry", "structures": True, "width": 240, "height": 160}

FUNCTIONS = """
import numpy as np
def near(positions, box_vectors):
    gaps = (positions[:, None] - positions) @ np.linalg.inv(box_vectors)
    gaps = (gaps - gaps.round()) @ box_vectors
    return (np.square(gaps).sum(axis=2) < 1.5**2).sum(axis=1) - 1
def pairs(positions, box_vectors):
    return near(positions, box_vectors).sum()
def upright(positions, lengths):
    return 0
"""


def gas(box, grid=(1, 1, 1), count=1200):
    system = system_of(grid=grid, atoms=count, **box)
    fractions = np.random.default_rng(1).random((count, 3))
    fractions[:, system.dimensions :] = 0.5
    return system, system.origin + fractions @ system.prism.vectors


def grid_in(name, grid):
    return (*grid[:2], 1) if "flat" in name else grid


@pytest.mark.parametrize("distance", [2.5, 4.4])
@pytest.mark.parametrize("name", BOXES)
def test_pairs_and_clusters_are_those_of_freud(name, distance):
    system, positions = gas(BOXES[name], grid_in(name, (4, 3, 2)))
    found = analyse(system, positions, frame_every=0, rdf_distance=distance, rdf_bins=20)
    box = freud.Box.from_matrix(system.prism.vectors.T, system.dimensions)
    theirs = (box, box.wrap(positions - system.prism.centre))
    rdf = freud.density.RDF(20, distance, normalization_mode="finite_size").compute(theirs)
    # In single precision, it may put a pair into the next bin.
    counts = found["rdf"] / rdf.rdf.clip(1e-9) * rdf.bin_counts.clip(1)
    assert counts == pytest.approx(rdf.bin_counts, abs=2.1)
    clusters = freud.cluster.Cluster().compute(theirs, neighbors={"r_max": 1.5})
    assert found["clusters"] == clusters.num_clusters > 1
    assert found["largest_cluster"] == np.bincount(clusters.cluster_idx).max()


def scattered(system, trajectory, seed=0, wrapped=True, **settings):
    """Each step deals the atoms out anew, and leaves partition 1 without any."""
    analysis, count = toolkit.make_analysis(system, **settings), system.grid.size

    def simulate(step):
        unwrapped = trajectory[step.number]
        atoms = atoms_of(system, unwrapped)
        if not wrapped:
            atoms |= {"positions": unwrapped, "images": 0 * atoms["images"]}
        owners = np.random.default_rng([seed, step.number]).integers(count, size=len(unwrapped))
        for name, values in atoms.items():
            step.save(name, values[np.where(owners == 1, 0, owners) == step.partition])

    program = lockstep.Program(
        simulate=simulate,
        analyse=lambda step: analysis.declare_anywhere(step, system, system.timestep(step.number)),
        partitions=count,
        steps=len(trajectory),
    )
    return [*lockstep.run_inline(program)][-1]


def comparable(result):
    names = ("frame", "structures", "cluster_sizes", "mean_coordination")
    return [*map(result.get, names), [*result["rdf"]], sorted(result["dump"].splitlines())]


@pytest.mark.parametrize("name", BOXES)
def test_no_result_depends_on_the_partitions_or_on_who_has_an_atom(name):
    system, positions = gas(BOXES[name])
    moves = np.random.default_rng(2).normal(0, 9, positions.shape)
    moves[:, system.dimensions :] = 0
    trajectory = [positions, positions + moves]
    settings = ALL | {"dump_every": 1, "dump_columns": ["id", "x", "iy", "displacement", "cluster"]}
    _, whole = analyse(system, *trajectory, **settings)
    assert whole["msd"] == pytest.approx(np.square(moves).sum(axis=1).mean(), 1e-12)
    for grid in ((3, 2, 2), (11, 1, 1)):
        cut = dataclasses.replace(system, grid=lockstep.Grid(grid_in(name, grid)))
        one, other = (scattered(cut, trajectory, seed, **settings) for seed in (0, 1))
        assert (one["msd"], one["dump"]) == (other["msd"], other["dump"])
        for found in (analyse(cut, *trajectory, **settings)[1], one):
            assert comparable(found) == comparable(whole)
            assert found["msd"] == pytest.approx(whole["msd"], 1e-12)


def test_atoms_beyond_an_open_face_are_analysed_alike_by_any_partitions():
    results = []
    for grid in ((1, 1, 1), (2, 2, 3)):
        system, positions = gas(BOXES["tilted"] | {"boundary": "ppf"}, grid)
        positions[:, 2] = (positions[:, 2] - 13) * 1.3 + 13
        keys = ALL | {"dump_every": 1, "camera": {"zoom": 0.7}}
        found = scattered(system, [positions], wrapped=grid == (1, 1, 1), **keys)
        results.append(comparable(found))
    assert results[0] == results[1]


@pytest.mark.parametrize("count", [1, 2, 8, 9, 67])
def test_every_row_reaches_its_home(count):
    @lockstep.task
    def pairs_in(parcels, partition):
        homes, arrays = routing.join(parcels)
        return (homes == partition).all() and sorted(arrays["source"]) == [*range(count)]

    def analyse_step(step):
        parcel = routing.Parcel(np.arange(count), {"source": np.full(count, step.partition)})
        step.publish(
            "right", step.reduce(min, pairs_in(routing.route(step, parcel), step.partition))
        )

    program = lockstep.Program(
        simulate=lambda step: step.save("x", 0), analyse=analyse_step, partitions=count, steps=1
    )
    assert next(iter(lockstep.run_inline(program)))["right"]


def test_ase_finds_the_tilted_box_in_a_dump():
    system, positions = gas(BOXES["tilted"])
    dump = analyse(system, positions, frame_every=0, dump_every=1)["dump"]
    read = ase.io.read(io.StringIO(dump.decode()), format="lammps-dump-text")
    assert read.cell[:].tolist() == [[19, 0, 0], [8, 17, 0], [-6, 7, 16]]
    assert read.get_celldisp().ravel().tolist() == [-3, 2, 5]


@pytest.mark.parametrize("name", ["far tilted", "flat and tilted"])
def test_a_function_gets_its_surroundings_and_must_know_of_the_tilt(name, tmp_path):
    (file := tmp_path / "mine.py").write_text(FUNCTIONS)
    system, positions = gas(BOXES[name], grid_in(name, (4, 4, 2)))
    columns = ["coordination", f"{file}:near"]
    keys = {"frame_every": 0, "dump_every": 1, "dump_columns": columns, "reach": 1.5}
    found = analyse(system, positions, total=f"{file}:pairs", **keys)
    ours, theirs = np.loadtxt(found["dump"].splitlines()[9:]).T
    assert (ours == theirs).all() and found["pairs"] == ours.sum() > 0
    with pytest.raises(lockstep.ProgramError, match="parameter box_vectors"):
        toolkit.make_analysis(system, measure=f"{file}:upright")


def test_the_toolkit_follows_atoms_through_tilted_faces_with_their_charges():
    system = toolkit.make_system(**BOXES["tilted"], atoms=1200, grid=(2, 2, 2), cutoff=2.5)
    positions, ids = gas(BOXES["tilted"])[1], np.arange(1200)
    analysis = toolkit.make_analysis(system, ["charges"], show={"charge": [0, 1]}, width=64)
    moved = lockstep.task(lambda positions: positions + np.array([1, 2, 3]))

    def start(step):
        mine = system.partitions_of(positions) == step.partition
        charges = ids[mine] % 3 - 1.5
        toolkit.save_atoms(step, system, ids=ids[mine], positions=positions[mine], charges=charges)

    def simulate(step):
        kept = {name: step.previous(name) for name in ("ids", "charges")}
        toolkit.save_atoms(step, system, positions=moved(step.previous("positions")), **kept)

    program = lockstep.Program(
        start=start, simulate=simulate, analyse=analysis.declare, partitions=8, steps=4
    )
    results = [*lockstep.run_inline(program)]
    assert [each["msd"] for each in results] == pytest.approx([0, 14, 56, 126])
    assert len({each["mean_coordination"] for each in results}) == 1
    assert results[-1]["shown"] == 400


def test_atoms_outside_their_cell_and_absent_charges_are_refused():
    system, positions = gas(BOXES["tilted"], (2, 1, 1))
    with pytest.raises(lockstep.ProgramError, match="these atoms have no charges"):
        toolkit.make_analysis(system, colour="charge")

    def simulate(step):
        for name, values in atoms_of(system, positions).items():
            step.save(name, values[step.partition :: 2])

    analysis = toolkit.make_analysis(system, clusters=False, frame_every=0)
    program = lockstep.Program(simulate=simulate, analyse=analysis.declare, partitions=2, steps=1)
    with pytest.raises(lockstep.ProgramError, match="outside its cell"):
        [*lockstep.run_inline(program)]


def dealt_out(system, *steps):
    """The results, if each partition has every other atom."""
    analysis = toolkit.make_analysis(system, frame_every=0)

    def simulate(step):
        for name, values in steps[step.number].items():
            step.save(name, values[step.partition :: 2])

    program = lockstep.Program(
        simulate=simulate,
        analyse=lambda step: analysis.declare_anywhere(step, system, step.number),
        partitions=2,
        steps=len(steps),
    )
    return [*lockstep.run_inline(program)]


def test_the_neighbour_distance_is_measured_once_among_atoms_that_lie_anywhere():
    sites = np.indices((5, 5, 5)).reshape(3, -1).T
    tantalum = 3.3 * np.concatenate([sites, sites + 0.5])
    system = toolkit.make_system(
        lengths=[16.5] * 3, atoms=250, grid=(2, 1, 1), cutoff=5, units="metal"
    )
    pair = np.array([[1, 1, 1], [4.6, 1, 1]])
    steps = [atoms_of(system, each) for each in (pair[:0], tantalum, pair)]
    assert [each["mean_coordination"] for each in dealt_out(system, *steps)][1:] == [14, 1]


@pytest.mark.parametrize(
    ("name", "values", "complaint"),
    [
        ("ids", np.arange(40) // 2, "two atoms have the id"),
        ("types", np.arange(40) % 2, "types count from 1"),
        ("types", None, "needs types"),
        ("positions", np.ones((40, 3)), "lie at z = 0"),
    ],
)
def test_atoms_that_would_be_measured_wrongly_are_refused(name, values, complaint):
    system, positions = gas(BOXES["flat"], (2, 1, 1), 40)
    atoms = atoms_of(system, positions) | {name: values}
    with pytest.raises(lockstep.ProgramError, match=complaint):
        dealt_out(system, {key: each for key, each in atoms.items() if each is not None})


@pytest.mark.parametrize("name", ["charges", "molecules", "box_vectors"])
def test_a_constant_of_a_function_is_not_replaced_in_silence(name, tmp_path):
    (tmp_path / "own.py").write_text(
        f"def constant(types, {name}=(1, -1)): ...\ndef optional(types, {name}=None): ...\n"
    )
    system, arrays = system_of(9), ["charges", "molecules"]
    assert name in toolkit.make_analysis(system, arrays, total=f"{tmp_path}/own.py:optional").needs
    with pytest.raises(lockstep.ProgramError, match=f"has a default for {name}"):
        toolkit.make_analysis(system, arrays, total=f"{tmp_path}/own.py:constant")


def test_no_default_distance_shrinks_to_a_sheet_between_open_faces():
    positions = 1.1 * np.indices((8, 8, 1)).reshape(3, -1).T + 0.1
    found = analyse(system_of((8.8, 8.8, 0.2), (2, 2, 1), boundary="pps"), positions)
    assert (found["mean_coordination"], found["clusters"]) == (4, 1)
    assert found["rdf_r"][-1] > 2.4
