"""A run's own dumps, and binary ones of LAMMPS, are measured again by one run file."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

import lockstep
from lockstep.apps.dump import program
from lockstep.cli import main
from lockstep.output import folder

TABLE = "[analysis]\nwidth = 48\nheight = 48\nrdf_distance = 2.4\nneighbour_distance = 1.3\n"
MD = """app = "md"
steps = 4
timesteps_per_step = 5
lattice = { cells = 5, density = 0.9 }
initial_temperature = 1
"""
SCRIPT = """
boundary p p f
lattice fcc 0.9
region all prism 0 4 0 4 0 4 1 0.5 0
create_box 2 all
create_atoms 1 box basis 1 2
mass * 1
pair_style lj/cut 2.5
pair_coeff * * 1 1
velocity all create 1 1
fix 1 all nve
fix 2 all wall/reflect zlo EDGE zhi EDGE
dump text all custom 500 text.* id type x y z vx vy vz
dump_modify text format float %.17g
dump one all custom 500 all.bin id type x y z vx vy vz
dump_modify one units yes time yes
run 1000
"""
SAME = ("timestep", "atoms", "mean_coordination", "clusters", "rdf")


def again(place, pattern):
    (file := place / "again.toml").write_text(
        f'app = "dump"\ninput = "{pattern}"\nunits = "lj"\n{TABLE}'
    )
    return file


def measured(results):
    return [[each[key] for key in SAME] for each in results]


@pytest.mark.parametrize("form", ["text", "binary"])
def test_a_run_s_dumps_are_measured_again_as_they_come(tmp_path, form):
    (tmp_path / "md.toml").write_text(f'{MD}{TABLE}dump_every = 1\ndump_format = "{form}"\n')
    live = [*lockstep.run_inline(tmp_path / "md.toml")]
    for steps in (2, 4):
        for step in range(steps):
            (tmp_path / f"dump-{step:06d}").write_bytes(live[step]["dump"])
        options = {"nodes": 2, "cores": 1, "virtual_cores": True}
        lockstep.run(again(tmp_path, "dump-*"), out=tmp_path / "out", **options).wait()
        assert folder.last_step(tmp_path / "out") == steps - 1
    lines = (tmp_path / "out" / folder.RESULTS).read_text().splitlines()
    assert measured(map(json.loads, lines)) == measured(live)
    (tmp_path / "dump-000001b").write_bytes(live[1]["dump"])
    with pytest.raises(lockstep.LockstepError, match="may only grow at its end"):
        lockstep.run(again(tmp_path, "dump-*"), out=tmp_path / "out", **options).wait()


def test_lammps_s_binary_dump_gives_what_its_text_series_gives(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "_ATOMS_OF_A_PARTITION", 60)
    (tmp_path / "in").write_text(SCRIPT)
    subprocess.run([Path(sys.executable).with_name("lmp"), "-in", "in"], cwd=tmp_path, check=True)
    text, binary = ([*lockstep.run_inline(again(tmp_path, name))] for name in ("text.*", "all.bin"))
    assert [each["timestep"] for each in text] == [0, 500, 1000]
    assert measured(binary) == measured(text)
    arguments = ["render", tmp_path / "all.bin", tmp_path / "again.toml", "-o", tmp_path / "drawn"]
    assert CliRunner().invoke(main, [*map(str, arguments)]).exit_code == 0

    whole = (tmp_path / "all.bin").read_bytes()
    for cut in (30, 200, len(whole) - 1):
        (tmp_path / "all.bin").write_bytes(whole[:cut])
        with pytest.raises(lockstep.ProgramError, match="no whole frame"):
            next(iter(lockstep.run_inline(again(tmp_path, "all.bin"))))


def test_a_pattern_without_a_match_is_named(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"no file matches input = 'b\*'"):
        next(iter(lockstep.run_inline(again(tmp_path, "b*"))))


def frame(timestep, ids):
    rows = "".join(f"{n} 1 {n % 4 * 1.2} {n // 4 * 1.2} 1\n" for n in ids)
    head = f"ITEM: TIMESTEP\n{timestep}\nITEM: NUMBER OF ATOMS\n{len(ids)}\n"
    return head + "ITEM: BOX BOUNDS pp pp pp\n" + "0 9\n" * 3 + f"ITEM: ATOMS id type x y z\n{rows}"


@pytest.mark.parametrize("other", [range(9, 17), range(0)])
@pytest.mark.parametrize("name", ["dump.{time}.{rank}", "dump.{rank}.{time}", "dump.{rank}"])
def test_the_parts_of_a_frame_are_not_taken_for_frames(name, other, tmp_path):
    for time in 0, 100:
        for rank, ids in enumerate([range(1, 9), other]):
            with (tmp_path / name.format(time=time, rank=rank)).open("a") as file:
                file.write(frame(time, ids))
    with pytest.raises(lockstep.ProgramError, match="are parts of the frame of timestep 0"):
        next(lockstep.run_inline(again(tmp_path, "dump.*")))


def test_a_frame_may_come_again_in_the_next_file(tmp_path):
    for number, times in enumerate([(0, 100), (100, 200)]):
        (tmp_path / f"dump.{number}").write_text("".join(frame(n, range(1, 9)) for n in times))
    found = lockstep.run_inline(again(tmp_path, "dump.*"))
    assert [each["timestep"] for each in found] == [0, 100, 100, 200]
