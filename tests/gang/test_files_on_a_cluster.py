"""On a cluster too, the ranks' files reach written/ once, and later ranks find them again."""

import gzip
import os
import shutil
import signal

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.gang.programs import gang, values
from tests.waiting import eventually

WRITES = """
import gzip
def main(rank):
    name = f"restart/{rank.number}"
    assert rank.first_step == (int(Path(name).read_text()) + 1 if os.path.exists(name) else 0)
    Path("restart").mkdir(exist_ok=True)
    log = open("log", "a")
    packed = gzip.open("dump.gz", "at") if rank.number == 0 else None
    for step in rank.steps():
        Path(name).write_text(str(step.number))
        if rank.number == rank.count - 1:
            print(step.number, file=log)
        if rank.number == 0:
            print(step.number, file=packed)
            Path(f"frame.{step.number}").write_bytes(bytes([step.number]) * LARGE)
            Path(f"frame.{step.number - 2}").unlink(missing_ok=True)
        time.sleep(0.05)
        step.save("x", 0)
    if rank.number == 0:
        Path("end").write_text("done")
"""


def fetched(run, out):
    run.fetch(out, follow=True)
    found = (
        path for path in (out / "written").rglob("*") if path.is_file() and not path.is_symlink()
    )
    return {str(path.relative_to(out / "written")): path.read_bytes() for path in found}


def require_whole(files, steps, ranks, large):
    assert files["log"].split() == gzip.decompress(files["dump.gz"]).split()
    assert files["log"].split() == [b"%d" % step for step in range(steps)]
    assert [files[f"restart/{rank}"] for rank in range(ranks)] == [b"%d" % (steps - 1)] * ranks
    frames = {name: data for name, data in files.items() if name.startswith("frame.")}
    assert frames == {f"frame.{n}": bytes([n]) * large for n in (steps - 2, steps - 1)}
    assert files["end"] == b"done"


def program(tmp_path, steps, ranks, large, **options):
    code = f"import time\nLARGE = {large}\n{WRITES}"
    return gang(tmp_path, code, ranks, steps, mpi=False, **options)


@pytest.mark.parametrize("large", [10, 2 << 20], ids=["in the result", "stored"])
def test_they_outlast_a_resume_and_a_deleted_folder(cluster, tmp_path, large):
    run = cluster.submit(program(tmp_path, 3, 4, large))
    require_whole(fetched(run, tmp_path / "out"), 3, 4, large)
    run.resume(program(tmp_path, 6, 4, large))
    files = fetched(run, tmp_path / "out")
    require_whole(files, 6, 4, large)
    shutil.rmtree(tmp_path / "out/written")
    assert fetched(run, tmp_path / "out") == files == fetched(run, tmp_path / "again")


def test_ranks_find_them_on_other_nodes_after_a_kill(tmp_path):
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        eventually(lambda: len(cluster.status().nodes) == 3)
        run = cluster.submit(program(tmp_path, 40, 6, 1000), nodes_min=3)
        eventually(lambda: run.status().record.published >= 3)
        victim = run.status().record.plan.layouts[-1].owner(5)
        os.kill(local.pids()[victim], signal.SIGKILL)
        require_whole(fetched(run, tmp_path / "out"), 40, 6, 1000)
        assert run.status().record.totals.recoveries


def test_later_ranks_find_their_links_and_empty_folders(cluster, tmp_path):
    code = """
    def main(rank):
        own, first = Path(f"of-{rank.number}"), rank.first_step
        latest, again = Path(f"latest-{rank.number}"), Path(f"again-{rank.number}")
        assert first == (int(latest.read_text()) + 1 if latest.is_symlink() else 0)
        again.symlink_to("the start's")
        os.mkdir(f"every-{rank.number}")
        first or own.mkdir()
        (scratch := Path(f"scratch-{rank.number}")).symlink_to(rank.scratch)
        (start := Path(f"start-{rank.number}")).symlink_to(str(first))
        for step in rank.steps():
            assert scratch.samefile(rank.scratch) and os.readlink(start) == str(first)
            assert os.readlink(again) == (f"at-{step.number - 1}" if step.number else "the start's")
            assert os.listdir(own) == [str(step.number - 1)][: step.number]
            step.number and (own / str(step.number - 1)).rmdir()
            (own / str(step.number)).mkdir()
            Path(name := f"state-{rank.number}-{step.number}").write_text(str(step.number))
            for link, to in ((latest, Path(name).absolute()), (again, f"at-{step.number}")):
                link.unlink(missing_ok=True)
                link.symlink_to(to)
            step.save("x", 0)
    """
    (run := cluster.submit(gang(tmp_path, code, 4, 2, mpi=False), nodes_min=2)).wait()
    for steps in (4, 5):
        run.resume(gang(tmp_path, code, 4, steps, mpi=False))
        assert len(fetched(run, tmp_path / "out")) == 4 * steps


def test_a_file_that_later_ranks_begin_afresh_stays(cluster, tmp_path):
    code = """
    def main(rank):
        log = open("log", "w")
        Path("first").unlink(missing_ok=True)
        for step in rank.steps():
            rank.number or print(step.number, file=log)
            if rank.number == step.number == 0:
                Path("first").write_text("0")
            step.save("x", 0)
    """
    (run := cluster.submit(gang(tmp_path, code, 4, 2, mpi=False))).wait()
    run.resume(gang(tmp_path, code, 4, 4, mpi=False))
    aside = {"log.before-step-2": b"0\n1\n", "first.before-step-2": b"0"}
    assert fetched(run, tmp_path / "out") == {"log": b"2\n3\n", **aside}


@pytest.mark.parametrize(
    ("body", "error"),
    [
        ("Path('../a').write_text('1')", r"\.\./a, which would be lost"),
        (
            "Path('a').write_text(str(step.number))\n            if step.number: return",
            "a in a step",
        ),
    ],
)
def test_what_cannot_be_kept_fails_the_run(cluster, tmp_path, body, error):
    code = f"""
    def main(rank):
        for step in rank.steps():
            {body}
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match=error):
        cluster.submit(gang(tmp_path, code, 2, mpi=False), nodes_min=2).wait()


def test_two_writers_of_one_name_stop_the_run_and_it_can_go_on(cluster, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            if step.number == 1 or rank.number == 1:
                with open("a", "a") as file:
                    file.write(f"{rank.number}:{step.number} ")
            step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, 2, 2, mpi=False), nodes_min=2)
    with pytest.raises(lockstep.RunFailed, match="two nodes have each written a a"):
        run.wait()
    run.resume(gang(tmp_path, code, 2, 3, mpi=False))
    assert fetched(run, tmp_path / "out") == {"a": b"1:0 1:1 1:2 ", "a.from-partition-0": b"0:1 "}


def test_an_elastic_gang_keeps_them_too(cluster, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            if rank.number == rank.count - 1:
                with open("log", "a") as log:
                    print(step.number, file=log)
            for partition in rank.partitions:
                step.save("x", 0, partition=partition)
    """
    (run := cluster.submit(gang(tmp_path, code, 3, 2, mpi=False, ranks_max=4))).wait()
    run.resume(gang(tmp_path, code, 3, 4, mpi=False, ranks_max=4))
    assert fetched(run, tmp_path / "out") == {"log": b"0\n1\n2\n3\n"}
    assert len(values(run)) == 4


def test_so_do_confined_ranks_on_several_hosts(hosts, tmp_path):
    run = hosts.submit(program(tmp_path, 3, 3, 10), nodes_min=3)
    run.wait()
    run.resume(program(tmp_path, 5, 3, 10))
    require_whole(fetched(run, tmp_path / "out"), 5, 3, 10)


def test_a_file_of_the_user_s_is_not_overwritten(cluster, tmp_path):
    (mine := tmp_path / "out/written/log").parent.mkdir(parents=True)
    mine.write_text("mine")
    files = fetched(cluster.submit(program(tmp_path, 3, 2, 1)), tmp_path / "out")
    assert b"mine" in files.values() and mine.read_text() == "0\n1\n2\n"
