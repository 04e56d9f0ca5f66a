"""A large script starts from a miniature of its system, and gives what it would have otherwise."""

import gzip
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps import program
from lockstep.apps.lammps.start import miniature, rehearsal
from lockstep.bundle import bundle, loading
from lockstep.client.packing import pack
from tests.apps.lammps import comparing, styles
from tests.apps.lammps.test_lammps_edits import run as run
from tests.apps.lammps.test_lammps_gang import apart as apart

lammps = pytest.importorskip("lammps")

BENCH = Path(lammps.__file__).parent / "share/lammps/bench"
RUN = "mass * 1; pair_style lj/cut 1.2; pair_coeff * * 1 1; velocity all create 1 1; run 30"
CUBE = "lattice fcc 0.8; region b block 0 {0} 0 {0} 0 {0}; create_box 2 b"
BOX = CUBE.format(20)
FULL = f"{BOX}; create_atoms 1 box"
CELL = f"{CUBE.format(1)}; create_atoms 1 box"
BUILDS = {
    "a crystal": FULL,
    "a ball": f"{BOX}; region r sphere 10 10 10 8; create_atoms 1 region r",
    "a sheet": "lattice fcc 0.8; region b block 0 90 0 90 -2 2; create_box 1 b; "
    "region r block INF INF INF INF -0.1 0.1; create_atoms 1 region r",
    "a thin wire": "lattice fcc 0.8; region b block 0 30 0 30 0 150; create_box 1 b; "
    "region r cylinder z 9 9 2 INF INF; create_atoms 1 region r",
    "a tilted box": "lattice bcc 0.8; region b prism 0 20 0 20 0 20 5 3 1; create_box 1 b; "
    "create_atoms 1 box",
    "two dimensions": "dimension 2; lattice hex 0.8; region b block 0 99 0 60 -0.1 0.1; "
    "create_box 1 b; create_atoms 1 box",
    "a gas": f"{BOX}; create_atoms 1 random 20000 5 NULL",
    "a replicated cell": f"{CELL}; replicate 19 23 11",
    "replicated with a tilt": f"{CELL}; change_box all triclinic xy final 0.5 xz final 0.2 "
    "yz final 0.1 remap units box; replicate 19 23 11",
    "a half deleted": f"{FULL}; region r block 0 9.9 INF INF INF INF; delete_atoms region r",
    "nearly all deleted": f"{FULL}; region r sphere 9 9 9 2 side out; delete_atoms region r",
    "a projectile": f"{FULL}; create_atoms 2 single 0.25 0.25 0.25; mass * 1; group one id 32001; "
    "velocity one set 1 1 1; variable v equal vx[32001]",
    "its own data file": f"{FULL}; mass * 1; write_data a; clear; read_data a",
    "its own restart file": f"{FULL}; mass * 1; write_restart a; clear; read_restart a",
    "a data file": "read_data given.data",
    "a compressed one, twice": "read_data given.gz; read_data given.gz add append shift 0 0 40",
    "a restart file": "read_restart given.restart",
}
COPPER = (
    "units metal; lattice fcc 3.615; region b block 0 {0} 0 {0} 0 {0}; create_box 1 b; "
    "create_atoms 1 box; pair_style eam; pair_coeff * * Cu_u3.eam; "
    "velocity all create 900 1 loop geom; fix 1 all nve"
)


@pytest.fixture
def huge(monkeypatch):
    """The set-up of 256 million atoms. No test may build them, for the machine's sake."""
    begin = miniature.Miniature.__init__

    def begin_small(self, instance, allowed, whole_max):
        if not whole_max:
            raise SystemExit("it would build all atoms")
        begin(self, instance, allowed, whole_max)

    monkeypatch.setattr(miniature.Miniature, "__init__", begin_small)
    return COPPER.format(400)


@pytest.fixture(scope="module")
def given(tmp_path_factory):
    script = tmp_path_factory.mktemp("given") / "in.test"
    lines = f"{FULL}; mass * 1; write_data given.data; write_restart given.restart"
    script.write_text(lines.replace("; ", "\n"))
    files = differential.unbroken(script).files
    return files | {"given.gz": gzip.compress(files["given.data"], 1)}


def surveys(script):
    """Of the whole system, and of a miniature."""
    requests = (rehearsal.Request(str(script), 10, None, [], [], n) for n in (None, 5000))
    return [rehearsal.survey_all(each, [{}])[0][0] for each in requests]


def require_alike(whole, small):
    assert small.atoms == pytest.approx(whole.atoms, rel=0.2)
    for name in ("steps", "has_ended", "open_at", "suspicion", "set_up", "features", "defined"):
        assert getattr(small, name) == getattr(whole, name)
    shrinks = not all(whole.sample.box.periodic)
    assert np.allclose(small.sample.box.prism, whole.sample.box.prism, rtol=0.02 * shrinks)


@pytest.mark.parametrize("name", BUILDS)
def test_a_miniature_tells_what_the_whole_system_does(name, given, tmp_path):
    for file in filter(BUILDS[name].__contains__, given):
        (tmp_path / file).write_bytes(given[file])
    (script := tmp_path / "in.test").write_text(f"{BUILDS[name]}; {RUN}".replace("; ", "\n"))
    whole, small = surveys(script)
    require_alike(whole, small)
    assert small.is_thinned == (name != "nearly all deleted")


def test_a_data_file_that_is_cut_short_gets_lammps_own_error(given, tmp_path):
    (tmp_path / "given.data").write_bytes(given["given.data"][:900_000])
    (script := tmp_path / "in.test").write_text(f"read_data given.data; {RUN}".replace("; ", "\n"))
    request = rehearsal.Request(str(script), 10, None, [], [], 5000)
    with pytest.raises(lockstep.ProgramError, match=r"line 1 .*data file"):
        rehearsal.survey_all(request, [{}])


@pytest.mark.parametrize("name", ["chain", "chain.scaled", "chute", "rhodo"])
def test_molecules_and_grains_have_miniatures(name, tmp_path):
    if not BENCH.is_dir():
        pytest.skip("this LAMMPS has no benchmarks")
    shutil.copy(BENCH / f"data.{name.partition('.')[0]}", tmp_path)
    whole, small = surveys(shutil.copy(BENCH / f"in.{name}", tmp_path))
    require_alike(whole, small)
    assert small.is_thinned


def test_replicated_molecules_lose_their_bonds(tmp_path):
    (tmp_path / "chain.mol").write_text(styles.FILES["chain.mol"])
    lines = f"{styles.BONDED}; replicate 4 4 4; fix 1 all nve; run 30"
    (script := tmp_path / "in.test").write_text(lines.replace("; ", "\n"))
    whole, small = surveys(script)
    require_alike(whole, small)
    assert small.is_thinned


@pytest.mark.parametrize("keys", [{"ranks": 64}, {}])
def test_a_script_of_any_size_starts(keys, huge, tmp_path):
    made = comparing.load(tmp_path, f"{huge}; fix 2 all recenter 0 0 0; run $(0.5/dt)", **keys)
    assert made.steps == 50
    assert made.snapshot_bytes == pytest.approx(256e6 * 550, rel=0.2)


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("fix 2 all nvx", "no `fix nvx`"),
        ("velocity mobile create 1 1", "mobile"),
        ("pair_coeff * * Cu.missing", "Cu.missing"),
        ("create_atoms 1 region nowhere", "nowhere"),
        ("fix 2 all nvt temp 300 300 0", "damping"),
        ("pair_style lj/cut 2", "coeffs"),
        ("run 5; unfix 7", "fix ID 7"),
    ],
)
def test_its_mistakes_are_refused_at_once(line, said, huge, tmp_path):
    with pytest.raises(lockstep.ProgramError, match=rf"in\.test, line 1[01].*{said}"):
        comparing.load(tmp_path, f"{huge}; {line}; run 5")


def test_what_fails_only_in_a_miniature_is_not_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(miniature, "WHOLE_MAX", 500)
    lines = "region r sphere 0 0 0 0.1; group one region r; variable share equal $(1/count(one)); "
    lines += "if '$(atoms) == 2048' then 'compute k all ke/atom' 'run 20'; run 10"
    comparing.load(tmp_path, f"{COPPER.format(8)}; {lines}", ranks=1)
    table = {"input": str(tmp_path / "in.test"), "ranks": 1, "timesteps_per_step": 10}
    results = lockstep.run_inline(program.build(table | {"analysis": {"colour": "c_k"}}))
    assert [each["timestep"] for each in results] == [10, 20, 30]


@pytest.mark.parametrize("keys", [{"ranks": 1}, {}])
def test_the_results_do_not_depend_on_the_miniature(keys, tmp_path, monkeypatch):
    (tmp_path / "notes.txt").write_text("earlier\n")
    comparing.load(tmp_path, f"print now append notes.txt; {COPPER.format(8)}; run 20", **keys)
    text = (path := tmp_path / "run.toml").read_text()
    path.write_text(text.replace("frame_every = 0", "width = 64\nheight = 48\nclusters = true"))

    def results(whole_max):
        monkeypatch.setattr(miniature, "WHOLE_MAX", whole_max)
        made = loading.load(path)
        assert ("md does" in made.description) == (not keys)
        timed = "log.lammps" * bool(keys)
        found = lockstep.run_inline(made)
        return [{k: repr(v) for k, v in each.items() if k != timed} for each in found]

    assert results(500) == results(3000) == results(5000)  # At 3,000 it tries one, and goes back.


def test_three_ranks_find_the_neighbour_distance_of_one(apart, tmp_path):
    sheet = "region r block INF INF INF INF 2.2 INF; delete_atoms region r; clear"
    lines = f"{COPPER.format(3)}; run 10; {sheet}; {COPPER.format(6)}; "
    lines += "displace_atoms all random 0.2 0.2 0.2 5; run 10"
    (script := tmp_path / "in.test").write_text(lines.replace("; ", "\n"))
    runs = (apart(on_ranks.run, script, ranks, timesteps_per_step=10) for ranks in (1, 3))
    one, three = (each[-1]["neighbour_distance"] for each in runs)
    assert one == three


def test_nodes_do_not_rehearse(tmp_path, monkeypatch):
    steps = comparing.load(tmp_path, f"{styles.NVE}; run 50", ranks=2).steps
    packed = pack(tmp_path / "run.toml")
    assert packed.digest == pack(tmp_path / "run.toml").digest
    packed.unzip(tmp_path / "node")
    monkeypatch.delattr(rehearsal, "_survey_all")
    assert bundle.load(tmp_path / "node").steps == steps


def test_a_run_that_began_without_miniatures_goes_on_without(tmp_path, monkeypatch):
    monkeypatch.setattr(miniature, "WHOLE_MAX", None)
    comparing.load(tmp_path, f"{COPPER.format(8)}; run 20", ranks=2)
    earlier = pack(tmp_path / "run.toml").manifest
    identity = {key: each for key, each in earlier.identity.items() if "rehearsed" not in key}
    earlier = msgspec.structs.replace(earlier, identity=identity)
    monkeypatch.setattr(miniature, "WHOLE_MAX", 500)
    monkeypatch.delattr(miniature.Miniature, "_add")
    assert loading.load(tmp_path / "run.toml", earlier=earlier).identity == identity


@pytest.mark.parametrize(
    "lines",
    [
        "timestep $(10/atoms); run $(round(0.1/dt))",
        "fix 2 all dt/reset 1 NULL NULL 0.05; run 0; run $(round(0.1/dt))",
        "print $(floor(atoms/100)) file n.txt; variable n file n.txt; run ${n}",
    ],
)
def test_a_length_that_follows_from_the_atoms_is_open(lines, tmp_path):
    (script := tmp_path / "in.test").write_text(f"{COPPER.format(12)}; {lines}".replace("; ", "\n"))
    whole, small = surveys(script)
    assert small.is_thinned
    assert small.open_at and small.open_at.number == len(script.read_text().splitlines())
    assert whole.steps


def test_a_rough_count_cuts_no_minimisation_short(tmp_path, monkeypatch):
    lines = f"{BOX}; region r sphere 10 10 10 7; create_atoms 1 region r; {RUN}"
    lines = lines.replace("run 30", "minimize 0 0 100000 100000")
    whole = comparing.load(tmp_path, lines, ranks=1).steps
    for whole_max in (1000, 2000, 4000):
        monkeypatch.setattr(miniature, "WHOLE_MAX", whole_max)
        assert comparing.load(tmp_path, lines, ranks=1).steps >= whole


def test_a_style_without_energies_of_atoms_is_noticed_though_a_miniature_fails(tmp_path):
    lines = (
        f"atom_style hybrid sphere dipole; boundary p p f; {CUBE.format(11)}; create_atoms 1 box; "
        "mass * 1; set atom 5000 dipole/random 1 0.1; pair_style lj/cut/dipole/long 1.5; "
        "pair_coeff * * 1 1; kspace_style ewald/dipole 0.1; kspace_modify slab 3 gewald 0.1; run 1"
    )
    (script := tmp_path / "in.test").write_text(lines.replace("; ", "\n"))
    whole, small = surveys(script)
    assert whole.lacks_atom_energies_at
    assert small.lacks_atom_energies_at == whole.lacks_atom_energies_at


@pytest.mark.parametrize(
    ("wrong", "ranks", "said"),
    [
        ("variable s equal $(1/(count(all)-55296))", 1, "by 0"),
        ("variable x atom x/(id!=50000); set group all x v_x", 2, "by 0"),  # On one of the ranks.
        ("variable x atom x+1e9*(id==50000); set group all x v_x", 2, "Lost atoms"),
    ],
)
def test_a_set_up_that_only_the_true_atoms_fail_can_be_corrected(wrong, ranks, said, run):
    start = f"boundary f p p; {COPPER.format(24)}"
    with pytest.raises(lockstep.RunFailed, match=rf"in\.test, line 1\d.*{said}"):
        run(f"{start}; {wrong}; run 2", ranks=ranks)
    assert run(f"{start}; run 2", ranks=ranks) == [2]


def test_an_index_that_only_all_atoms_have_is_not_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(miniature, "WHOLE_MAX", 50)
    script = f"atom_style bond; {CUBE.format(12)}; create_atoms 1 box; variable m atom ceil(id/4); "
    script += "set group all mol v_m; mass * 1; fix 1 all rigid molecule; "
    script += "thermo_style custom step f_1[1700][1]; run 2"
    assert [*lockstep.run_inline(comparing.load(tmp_path, script))][-1]["f_1[1700][1]"] > 0


def test_a_shrink_wrapped_box_gives_the_same_frames(tmp_path, monkeypatch):
    script = f"boundary p p s; {CUBE.format(12)}; region r block INF INF INF INF 4 6; "
    (tmp_path / "in.test").write_text(f"{script}create_atoms 1 region r; {RUN}".replace("; ", "\n"))
    frames = []
    for most in (50, 10**6):
        monkeypatch.setattr(miniature, "WHOLE_MAX", most)
        made = program.build({"input": str(tmp_path / "in.test"), "ranks": 1})
        frames.append([each["frame"] for each in lockstep.run_inline(made)])
    assert frames[0] == frames[1]
