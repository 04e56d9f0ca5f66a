"""Each measurement against freud, ASE or brute force, on one partition and on many."""

import itertools
from collections import Counter

import ase.io
import freud
import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis import dump, settings
from lockstep.apps.analysis.measures import clusters, far_pairs
from tests.apps.analysis.scenes import analyse, atoms_of, droplets, liquid, program_of, system_of

GRIDS = [(1, 1, 1), (2, 1, 2), (3, 5, 5)]
LENGTH = 22
ORIGIN = (-3.5, 100, 0)


def for_freud(positions):
    box = freud.Box.cube(LENGTH)
    return box, box.wrap(positions - LENGTH / 2)


@pytest.fixture
def own_code(tmp_path):
    def write(source):
        (tmp_path / "mine.py").write_text("import numpy as np\n" + source)
        return str(tmp_path / "mine.py")

    return write


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize("scene", [droplets, liquid])
def test_structure_matches_freud(grid, scene, own_code):
    positions = scene(LENGTH, seed=3)
    system = system_of(LENGTH, grid, origin=ORIGIN)
    file = own_code("def each(coordination, cluster, cluster_size):\n return dict(locals())")
    result = analyse(
        system, positions + ORIGIN, frame_every=0, rdf_distance=4.0, measure=f"{file}:each"
    )
    points = for_freud(positions)

    rdf = freud.density.RDF(100, 4.0, normalization_mode="finite_size").compute(points)
    np.testing.assert_allclose(result["rdf_r"], rdf.bin_centers, rtol=1e-6)
    np.testing.assert_allclose(result["rdf"], rdf.rdf, rtol=3e-3, atol=2e-3)  # freud is float32.

    by_id = np.argsort(atoms_of(system, positions)["ids"])
    near = freud.AABBQuery(*points).query(points[1], {"r_max": 1.5, "exclude_ii": True})
    counts = near.toNeighborList().neighbor_counts
    assert result["coordination"] == counts[by_id].tolist()
    assert result["mean_coordination"] == counts.mean()

    labels = freud.cluster.Cluster().compute(points, neighbors={"r_max": 1.5}).cluster_idx[by_id]
    sizes = np.bincount(labels)
    assert dict(map(tuple, result["cluster_sizes"])) == Counter(sizes.tolist())
    assert (result["clusters"], result["largest_cluster"]) == (len(sizes), sizes.max())
    assert result["cluster_size"] == sizes[labels].tolist()
    assert len(set(zip(result["cluster"], labels, strict=True))) == len(sizes)


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize("scene", [droplets, liquid])
def test_a_far_rdf_in_many_tasks_equals_one_from_a_single_pass(grid, scene, monkeypatch):
    system, positions = system_of(LENGTH, grid, origin=ORIGIN), scene(LENGTH, seed=4) + ORIGIN
    monkeypatch.setattr(far_pairs, "TASK_S", 1e-5)
    far = analyse(system, positions, rdf_distance=4.3, width=64, height=48)
    monkeypatch.setattr(settings, "FAR", 100)
    assert far == analyse(system, positions, rdf_distance=4.3, width=64, height=48)


@pytest.mark.parametrize("lengths", [(1.3, 1.1, 1.2), (2.0, 30, 4.0)])
def test_a_box_shorter_than_the_cutoff_counts_every_image(lengths):
    positions = np.random.default_rng(0).random((9, 3)) * lengths
    reach = min(lengths)
    result = analyse(system_of(lengths), positions, neighbour_distance=reach * 0.99)
    images = np.array(list(itertools.product((-1, 0, 1), repeat=3))) * lengths
    gaps = np.linalg.norm(positions[:, None, None] - positions[:, None] + images, axis=-1)
    assert result["mean_coordination"] == ((gaps > 0) & (gaps < reach * 0.99)).sum() / 9


def test_a_chain_through_every_partition_is_one_cluster():
    chain = np.arange(0, 30, 0.6)[:, None] * [1, 1, 1] + 0.01
    result = analyse(system_of(30, (10, 3, 3)), np.vstack([chain, [[5, 20, 9]]]), frame_every=0)
    assert result["cluster_sizes"] == [[1, 1], [50, 1]]


def test_no_level_of_the_tree_hears_of_all_clusters(monkeypatch):
    positions = np.random.default_rng(0).random((12_000, 3)) * 48
    whole = analyse(system_of(48), positions, frame_every=0)
    heard, merge = [], clusters.merge_censuses.function

    def listen(parts, per_atom):
        heard.append(sum(len(each.links) for each in parts))
        return merge(parts, per_atom)

    monkeypatch.setattr(clusters.merge_censuses, "function", listen)
    parts = analyse(system_of(48, (8, 8, 8)), positions, frame_every=0, msd=False)
    assert parts["cluster_sizes"] == whole["cluster_sizes"]
    at_leaves = sum(sorted(heard)[:-9])
    assert max(heard) < 0.35 * at_leaves


@pytest.mark.parametrize("grid", [(1, 1, 1), (2, 2, 1), (7, 2, 2)])
def test_msd_matches_freud_when_atoms_jump_over_partitions(grid):
    random = np.random.default_rng(1)
    hops = random.normal(size=(5, 400, 3)) * random.choice([0.3, 15], (400, 1))
    trajectory = random.random((400, 3)) * LENGTH + hops.cumsum(axis=0)
    results = analyse(system_of(LENGTH, grid), *trajectory, frame_every=0)
    expected = freud.msd.MSD(mode="direct").compute(trajectory).msd
    np.testing.assert_allclose([each["msd"] for each in results], expected, rtol=1e-6)


def test_dump_keeps_every_digit_and_ase_reads_it(tmp_path, monkeypatch):
    monkeypatch.setattr(dump, "_ROWS_PER_TASK", 50)
    system = system_of(LENGTH, (3, 3, 1), origin=ORIGIN, names=("Cu", "Ni"))
    positions = droplets(LENGTH) * 2.5
    results = analyse(system, *[positions] * 3, frame_every=0, dump_every=2)
    assert ["dump" in each for each in results] == [True, False, True]

    path = tmp_path / "atoms.lammpstrj"
    path.write_bytes(results[2]["dump"])
    atoms = atoms_of(system, positions)
    columns = [atoms[name] for name in ("ids", "types", "positions", "velocities", "images")]
    expected = np.column_stack(columns)[np.argsort(atoms["ids"])]
    written = np.loadtxt(path, skiprows=9, usecols=range(11))
    assert (written[np.argsort(written[:, 0])] == expected).all()
    read = ase.io.read(path, format="lammps-dump-text")
    assert (read.positions == expected[:, 2:5]).all()
    assert read.get_chemical_symbols() == [["Cu", "Ni"][int(n) - 1] for n in expected[:, 1]]
    assert read.cell.lengths().tolist() == [LENGTH] * 3
    assert results[2]["dump"].startswith(b"ITEM: TIMESTEP\n30\n")


def test_own_functions_see_all_atoms_or_add_up(own_code):
    file = own_code(
        "def fastest(ids, velocities, timestep):\n"
        "    return [ids[(velocities**2).sum(axis=1).argmax()], timestep]\n"
        "def profile(positions, masses, lengths, bins=4):\n"
        "    mass, _ = np.histogram(positions[:, 2], bins, (0, lengths[2]), weights=masses)\n"
        "    return {'profile': list(mass), 'filled': len(positions) > 0}\n"
    )
    system = system_of(LENGTH, (2, 2, 3), names=("1", "2"))
    positions = liquid(LENGTH, density=0.1)
    keys = {"measure": [f"{file}:fastest"], "total": f"{file}:profile", "reach": 0}
    result = analyse(system, positions, **keys)
    atoms = atoms_of(system, positions)
    assert result["fastest"] == [atoms["ids"][(atoms["velocities"] ** 2).sum(axis=1).argmax()], 10]
    mass, _ = np.histogram(atoms["positions"][:, 2], 4, (0, LENGTH), weights=atoms["types"])
    assert (result["profile"], result["filled"]) == (mass.tolist(), 12)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"widht": 5}, "did you mean 'width'"),
        ({"samples": 3}, "samples"),
        ({"radius": float("nan")}, "radius"),
        ({"radius": [1, 2]}, "2 radii for 1 types"),
        ({"radius": 11}, "radius is 11, .* allows 10$"),
        ({"rdf_distance": 23}, "rdf_distance is 23, .* allows 22$"),
        ({"colour": "spin"}, "it can be type, structure"),
        ({"colour_map": "viridiss"}, "did you mean 'viridis'"),
        ({"colour_range": [1, 1]}, "two different numbers"),
        ({"background": "blurple"}, "no colour"),
        ({"measure": "{}:fine"}, "use analysis.total"),
        ({"total": "{}"}, "looks like"),
        ({"total": "{}:absent"}, "no function 'absent'"),
        ({"total": "{}:odd"}, "parameter 'speed'; it can ask for ids"),
        ({"total": "nowhere.py:f"}, "does not exist"),
    ],
)
def test_bad_settings_are_refused_at_the_start(settings, message, own_code):
    file = own_code("def fine(ids): ...\ndef odd(speed): ...")
    settings = {k: v.format(file) if isinstance(v, str) else v for k, v in settings.items()}
    with pytest.raises(lockstep.ProgramError, match=message):
        program_of(system_of(LENGTH, (2, 2, 2), atoms=27_000_000), [], **settings)


def test_a_dump_may_have_any_size():
    system = system_of(LENGTH, (2, 2, 2), atoms=27_000_000)
    assert program_of(system, [droplets(LENGTH)], dump_every=1).steps == 1
