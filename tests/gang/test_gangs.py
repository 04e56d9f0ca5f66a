"""Gangs on real processes and the real MPI library, on one cluster of two nodes."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import lockstep
from tests.gang.programs import OPEN_MPI, gang, values
from tests.gang.rings import expected, ring
from tests.waiting import eventually

pytest.importorskip("mpi4py")

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples/gang"
MPICH = Path(sys.prefix)


def ranks_of(local):
    """Each rank's process, and the files in shared memory that it has."""
    found = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):  # Ranks end when their gang moves.
            if str(local.state) in " ".join(process.as_dict(["cmdline"])["cmdline"] or ()):
                files = {each.path for each in process.memory_maps() if "/dev/shm/" in each.path}
                found |= {process: files} if files else {}
    return found


def one_rank_a_node(local):
    with contextlib.suppress(psutil.NoSuchProcess):  # The gang is moving.
        return [*{each.ppid(): each.pid for each in ranks_of(local)}.values()]
    return []


def test_the_rank_count_follows_the_cores_and_stays_on_fewer(tmp_path):
    out, shape = tmp_path / "out", {"nodes": 2, "virtual_cores": True}
    assert [*lockstep.run(ring(tmp_path, steps=3), out=out, cores=3, **shape)] == expected(6, 3)
    program = ring(tmp_path, keep_every=7)
    assert [*lockstep.run(program, out=out, cores=1, **shape)] == expected(6, 8)
    assert [[*piece] for piece in lockstep.read_snapshot(out, 7)] == [["shown", "log"]] * 6


def test_an_inline_run_gives_the_same(tmp_path):
    command = [sys.executable, "-m", "lockstep", "run", ring(tmp_path, ranks=3), "--inline"]
    subprocess.run([*command, "--out", tmp_path / "out"], check=True)
    lines = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [*map(json.loads, lines)] == expected(3, 8)


@pytest.mark.parametrize("flaw", ["is killed", "is stopped", "kills its launcher"])
def test_a_lost_rank_changes_no_byte(cluster, tmp_path, flaw):
    run = cluster.submit(ring(tmp_path, flaw=flaw, flawed_step=4, once=str(tmp_path / "once")))
    assert [*run.results()] == expected(4, 8)
    assert run.status().record.totals.recoveries >= 1


def test_a_rank_that_does_not_end_when_it_is_killed_gives_up_its_core(cluster, local, tmp_path):
    """A tracer holds it, and hides its end from its launcher."""
    run, libc = cluster.submit(ring(tmp_path, steps=10**6)), ctypes.CDLL(None)
    eventually(lambda: run.status().record.published >= 0)
    pid, other = eventually(lambda: len(its := one_rank_a_node(local)) == 2 and its)
    seize, interrupt = 0x4206, 0x4207
    if libc.ptrace(seize, pid, None, None) or libc.ptrace(interrupt, pid, None, None):
        run.cancel()
        pytest.skip("this kernel lets no process trace another")
    try:
        os.kill(other, signal.SIGKILL)
        steps = run.status().record.published + 10
        eventually(lambda: run.status().record.published >= steps)
        assert [*itertools.islice(run.results(), steps)] == expected(4, steps)
    finally:
        run.cancel()
        os.kill(pid, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
            pass


def test_a_long_step_goes_on_although_a_connection_of_the_program_is_reset(cluster, tmp_path):
    run = cluster.submit(ring(tmp_path, flaw="dawdles", flawed_step=4))
    assert [*run.results()] == expected(4, 8)
    assert run.status().record.totals.recoveries == 0


@pytest.mark.parametrize("flaw", ["raises", "aborts", "is killed"])
def test_a_bad_rank_fails_the_run_with_its_own_words(cluster, tmp_path, flaw):
    run, lines = cluster.submit(ring(tmp_path, flaw=flaw, flawed_step=4)), []
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 4.*rank 3.*the last rank's own words"):
        lines.extend(run.results())
    assert lines == expected(4, 4)


def test_a_cancelled_gang_leaves_nothing_and_resumes_by_a_replay(cluster, local, tmp_path):
    run = cluster.submit(ring(tmp_path, steps=10**6, state_bytes=4 << 20))
    logs = local.state / "logs"
    eventually(lambda: any("replays are exact" in each.read_text() for each in logs.iterdir()))
    proved = run.status().record.published
    eventually(lambda: run.status().record.published > proved + 8)
    ranks = eventually(lambda: ranks_of(local), holds=lambda found: len(found) == 4)  # It may move.
    steps = run.cancel().record.published + 12
    eventually(lambda: not any(each.is_running() for each in ranks))
    eventually(lambda: not any(Path(each).exists() for its in ranks.values() for each in its))
    run.resume()
    lines = [line for _, line in zip(range(steps), run.results(), strict=False)]
    run.cancel()
    assert lines == expected(4, steps)
    outputs = local.folders.glob(f"**/{run.id}/logs/output*")
    assert any("rank 0 replays" in each.read_text() for each in outputs)


def test_leaving_main_finishes_the_run_and_ranks_need_no_mpi(cluster, tmp_path):
    (path := tmp_path / "short.py").write_text("""import lockstep
def main(rank):
    (rank.scratch / str(rank.number)).touch()  # A move or a recovery brings an empty folder.
    for step in rank.steps():
        if step.number == 3:
            return
        step.save("met", sorted(int(f.name) for f in rank.scratch.iterdir()))
        step.save("beside", [*rank.beside])
def analyse(step):
    step.publish("same", step.gather(step.snapshot("met").value == step.snapshot("beside").value))
gang = lockstep.Gang(main, mpi=False)
program = lockstep.Program(simulate=gang, analyse=analyse, partitions=5, steps=99)
""")
    assert [line["same"] for line in cluster.submit(path).results()] == [[True] * 5] * 3


def test_mpi_that_starts_while_the_program_loads_is_refused(cluster, tmp_path):
    path = Path(ring(tmp_path))
    path.write_text(f"{path.read_text()}\nfrom mpi4py import MPI\n")
    with pytest.raises(lockstep.RunFailed, match="each rank would be alone"):
        cluster.submit(path).wait()


@pytest.mark.parametrize("mpi", [MPICH, OPEN_MPI], ids=["MPICH", "Open MPI"])
@pytest.mark.usefixtures("inline_in_a_child")
def test_the_examples_in_c_and_mpi4py_agree_across_a_restart(cluster, tmp_path, mpi):
    if mpi is None:
        pytest.skip("LOCKSTEP_TEST_OPEN_MPI names no installation")
    folder = shutil.copytree(EXAMPLES, tmp_path / "spots")
    flags = ["-O2", "-ffp-contract=off", f"-I{lockstep.include_folder()}", "spots.c", "-o", "spots"]
    variables = os.environ | {"OMPI_CC": "cc"}
    subprocess.run([f"{mpi}/bin/mpicc", *flags], cwd=folder, env=variables, check=True)
    for name, steps in (("spots", 3), ("spots", 6), ("spots_mpi4py", 6)):
        text = (folder / f"{name}.py").read_text().replace("steps=60", f"steps={steps}")
        (folder / f"{name}_{steps}.py").write_text(text)
    (run := cluster.submit(folder / "spots_3.py")).wait()
    run.resume(folder / "spots_6.py")
    lines = [*run.results()]
    assert lines == [*cluster.submit(folder / "spots_mpi4py_6.py").results()]
    assert lines[:3] == [*lockstep.run_inline(folder / "spots_3.py")]  # On one node.
    assert len({line["image"] for line in lines}) == 6 and lines[0]["image"].startswith(b"\x89PNG")


@pytest.mark.skipif(not OPEN_MPI, reason="LOCKSTEP_TEST_OPEN_MPI names no installation")
def test_fortran_goes_on_from_its_arrays_and_its_restart_file(cluster, tmp_path):
    sources = [lockstep.include_folder() / "lockstep.f90", HERE / "counter.f90"]
    variables = os.environ | {"PATH": f"{OPEN_MPI}/bin:{os.environ['PATH']}"}
    subprocess.run(["mpifort", *sources, "-o", "counter"], cwd=tmp_path, env=variables, check=True)
    text = """import lockstep
counter = lockstep.input_file("counter")
gang = lockstep.Gang(lambda rank: rank.execute([counter]))
def analyse(step):
    step.publish("shown", step.gather(step.snapshot("shown")))
program = lockstep.Program(simulate=gang, analyse=analyse, partitions=3, steps={})
"""
    (path := tmp_path / "counter.py").write_text(text.format(3))
    (run := cluster.submit(path)).wait()
    path.write_text(text.format(5))
    run.resume(path)
    assert [*run.results()][-1]["shown"] == [[[61, 62, 63], [64, 65, 66]]] * 3


def test_independent_ranks_take_whichever_core_is_free(cluster, tmp_path):
    (path := tmp_path / "sweep.py").write_text("""import time, lockstep
def main(rank):
    for step in rank.steps():
        (mark := rank.scratch / str(rank.number)).touch()
        time.sleep(0.03)
        step.save("at once", len([*rank.scratch.iterdir()]))
        step.save("own", [rank.number, step.number])
        mark.unlink()
def analyse(step):
    step.publish("at once", step.reduce(max, step.snapshot("at once")))
    step.publish("own", step.gather(step.snapshot("own")))
gang = lockstep.Gang(main, mpi=False, independent=True)
program = lockstep.Program(simulate=gang, analyse=analyse, partitions=9, steps=3)
""")
    lines = [*cluster.submit(path).results()]
    assert [line["own"] for line in lines] == [[[r, n] for r in range(9)] for n in range(3)]
    assert max(line["at once"] for line in lines) <= 2


@pytest.mark.parametrize("ranks_max", [None, 9], ids=["fixed", "elastic"])
def test_a_program_may_compute_with_the_rank_count(cluster, tmp_path, ranks_max):
    code = """
    COUNTS = [lockstep.rank_count(), lockstep.rank_count(3)]
    def main(rank):
        for step in rank.steps():
            for partition in rank.partitions:
                step.save("x", COUNTS, partition=partition)
    """
    options = {"ranks": "2 * COUNTS[0] - 1", "mpi": False, "ranks_max": ranks_max}
    (run := cluster.submit(gang(tmp_path, code, steps=1, **options), nodes_max=2)).wait()
    run.resume(gang(tmp_path, code, steps=2, **options))
    assert values(run) == [[[4, 3]] * 7] * 2


@pytest.mark.skipif(not OPEN_MPI, reason="LOCKSTEP_TEST_OPEN_MPI names no installation")
def test_fortran_cannot_get_an_array_without_its_room(cluster, tmp_path):
    text = "use lockstep\nreal(8) x(3)\nn = lockstep_get('x', x)\nend\n"
    (tmp_path / "code.f90").write_text(text)
    command = ["mpifort", lockstep.include_folder() / "lockstep.f90", "code.f90", "-o", "code"]
    variables = os.environ | {"PATH": f"{OPEN_MPI}/bin:{os.environ['PATH']}"}
    subprocess.run(command, cwd=tmp_path, env=variables, check=True)
    code = "CODE = lockstep.input_file('code')\ndef main(rank): rank.execute([CODE])"
    with pytest.raises(lockstep.RunFailed, match="give the room"):
        cluster.submit(gang(tmp_path, code)).wait()
