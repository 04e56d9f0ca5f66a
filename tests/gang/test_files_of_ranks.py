"""What a rank writes arrives whole, or the run fails."""

import gzip
import zipfile

import pytest

import lockstep
from tests.gang.programs import compiled, gang, values

pytestmark = pytest.mark.xdist_group("files of ranks")

LOCAL = {"nodes": 2, "cores": 1, "virtual_cores": True}
WRITES = """
lockstep.input_file("input.txt")
def main(rank):
    assert Path("input.txt").read_text() == "given"
    trajectory = open("trajectory", "a")
    if not rank.number:
        log = open("log", "w")
    for step in rank.steps():
        if not rank.number:
            print(step.number, file=trajectory)
            print(step.number, file=log)
        step.save("x", 0)
    Path("ends").mkdir(exist_ok=True)
    Path(f"ends/{rank.number}").write_text("done")
"""


def test_a_local_run_keeps_the_working_folders_files_across_a_resume(tmp_path):
    (tmp_path / "input.txt").write_text("given")
    for steps in (2, 4):
        path = gang(tmp_path, WRITES, steps=steps, mpi=False)
        lockstep.run(path, out=tmp_path / "out", **LOCAL).wait()
    written = tmp_path / "out/written"
    files = (each for each in written.rglob("*") if each.is_file())
    assert {str(each.relative_to(written)): each.read_text() for each in files} == {
        "trajectory": "0\n1\n2\n3\n",
        "log.before-step-2": "0\n1\n",
        "log": "2\n3\n",
        "ends/0": "done",
        "ends/1": "done",
    }


def test_two_nodes_cannot_write_one_file(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            print(rank.number, file=open("shared", "a"))
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match="two nodes have each written a shared"):
        lockstep.run(gang(tmp_path, code, mpi=False), out=tmp_path / "out", **LOCAL).wait()


@pytest.mark.parametrize("path", ["Path('lost.txt')", "Path(__file__).with_name('lost.txt')"])
def test_a_file_that_nothing_would_keep_fails_the_run(cluster, tmp_path, path):
    code = f"""
    def main(rank):
        for step in rank.steps():
            {path}.write_text("precious")
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*lost\.txt.*os\.chdir"):
        cluster.submit(gang(tmp_path, code, mpi=False)).wait()


def test_open_files_have_every_saved_step_and_are_closed_at_the_end(cluster, tmp_path):
    code = """
    import atexit, gzip, threading, zipfile
    files = []
    def main(rank):
        files.extend([open(HERE / "plain", "a"), gzip.open(HERE / "packed", "wt")])
        files.append(zipfile.ZipFile(HERE / "archive", "w"))
        files[2].writestr("name", "member")
        atexit.register(print, "farewell", file=files[0])
        for step in rank.steps():
            for file in files[:2]:
                print(step.number, file=file)
            step.save("x", 0)
            if step.number == 2 and not rank.first_step:
                time.sleep(999)
        threading.Timer(0.2, print, ["thread"], {"file": files[0]}).start()
        os.system(f"(sleep 0.5; echo late > {HERE}/background) &")
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, steps=4, mpi=False))
    assert [line["step"] for _, line in zip(range(2), run.results(), strict=False)] == [0, 1]
    run.cancel()
    run.resume()
    run.wait()
    assert (tmp_path / "plain").read_text().split() == [*"0123", "thread", "farewell"]
    assert gzip.decompress((tmp_path / "packed").read_bytes()).endswith(b"3\n")
    with zipfile.ZipFile(tmp_path / "archive") as archive:
        assert archive.read("name") == b"member"
    assert (tmp_path / "background").read_text() == "late\n"


def test_a_full_disk_under_a_buffered_file_fails_the_run(cluster, tmp_path):
    pytest.importorskip("mpi4py")
    body = """FILE *file = fopen("/dev/full", "w");
    while (!(lockstep_begin_step() & LOCKSTEP_STOP)) {
        fputs("line", file), lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
    }
    return MPI_Finalize();"""
    with pytest.raises(lockstep.RunFailed, match="No space left"):
        cluster.submit(compiled(tmp_path, body)).wait()


def test_a_rank_can_open_its_standard_streams_by_name(cluster, local, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            script = f"echo out {step.number} > /dev/stdout && echo err {step.number} > /dev/stderr"
            step.save("x", os.system(script))
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, steps=2, mpi=False))
    assert values(run) == [[0], [0]]
    logs = "".join(each.read_text() for each in local.folders.glob(f"**/{run.id}/logs/output*"))
    assert {*logs.splitlines()} >= {"out 0", "err 0", "out 1", "err 1"}
