"""Saving a working folder: no failed write counts, and no work is for the past or for others."""

import json
import os
import zlib

import numpy as np
import pytest

import lockstep
from lockstep.client import access
from lockstep.model.unfold import unfold
from lockstep.output import ranks_files
from lockstep.protocol.gang import INDEX, SHELF_VARIABLE
from lockstep.protocol.graph import Side
from lockstep.protocol.saved_folder import FOLDER, digest_of
from lockstep.worker.gang.files import holding, versions
from tests.cluster import rig
from tests.gang.folders import contents_of
from tests.gang.programs import compiled, gang, values
from tests.gang.test_files_of_ranks import run_locally
from tests.gang.test_files_of_unsaved_steps import append, start
from tests.vault.harness import bytes_read

WRITERS = {
    "C, closed": "(file := fopen()), libc.fputs(LINE, file), libc.fclose(file)",
    "C, open": "libc.fputs(LINE, kept := kept or fopen()), libc.fflush(kept)",
    "shell": "os.system(f'printf {LINE.decode()} >> log')",
    "program": "os.system(f'''awk 'BEGIN {{ printf \"{LINE.decode()}\" >> \"log\" }}' ''')",
    "Python": "with suppress(OSError), open('log', 'ab') as file: file.write(LINE)",
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_step_in_which_a_write_failed_is_computed_again(cluster, tmp_path, writer):
    code = f"""
    import ctypes, resource
    from contextlib import suppress
    LINE = b"x" * 5000
    def main(rank):
        libc, kept, none = ctypes.CDLL(None), None, resource.RLIM_INFINITY
        libc.fopen.restype = ctypes.c_void_p
        fopen = lambda: ctypes.c_void_p(libc.fopen(b"log", b"a"))
        for step in rank.steps():
            if step.number == 2 and not (HERE / "full").exists():
                (HERE / "full").touch(), resource.setrlimit(resource.RLIMIT_FSIZE, (12_000, none))
            {WRITERS[writer]}
            resource.setrlimit(resource.RLIMIT_FSIZE, (none, none))
            step.save("x", 0)
    """
    (run := cluster.submit(gang(tmp_path, code, 1, 4, mpi=False))).fetch(
        tmp_path / "o", follow=True
    )
    assert (tmp_path / "o/written/log").read_bytes() == b"x" * 20_000
    assert run.status().record.totals.recoveries


def test_nor_is_one_saved_whose_restart_file_is_cut(cluster, tmp_path):
    pytest.importorskip("mpi4py")
    body = f"""static char state[20000]; long limits[2] = {{9000, -1}};
    int setrlimit(int, void *); void *signal(int, long);
    signal(25, 1);
    if (lockstep_init()) x = fread(state, 1, 20000, fopen(lockstep_file("r"), "r")); else x = 20000;
    for (int n = 0; !(lockstep_begin_step() & LOCKSTEP_STOP); n++, lockstep_end_step()) {{
        int is_full = n == 1 && !rank && fopen("{tmp_path}/full", "wx");
        limits[0] = is_full ? 9000 : -1, setrlimit(1, limits);
        FILE *file = fopen(lockstep_file("r"), "w");
        fwrite(state, 1, 20000, file), fclose(file), lockstep_put("x", &x, "f8", 0, 0);
    }}
    return MPI_Finalize();"""
    (run := cluster.submit(compiled(tmp_path, body, steps=2))).wait()
    run.resume(compiled(tmp_path, body, steps=3))
    assert values(run) == [[20_000] * 2] * 3


LARGE = """
def main(rank):
    for step in rank.steps():
        if not step.number:
            Path(f"restart.{rank.number}").write_bytes(bytes([rank.number + 1]) * (17 << 20))
        read = [rank.number, *READ] if rank.first_step else [rank.number]
        on_disk = sum(each.stat().st_blocks * 512 for each in Path().glob("restart.*")) >> 20
        step.save("x", [on_disk, *(Path(f"restart.{n}").read_bytes()[-1] - 1 for n in read)])
"""


@pytest.mark.parametrize(("read", "recoveries"), [([], 0), ([0], 1), ([0, 1], 2)])
def test_a_node_gets_large_files_of_others_only_if_ranks_open_them(
    cluster, tmp_path, read, recoveries
):
    code, options = f"READ = {read}\n{LARGE}", {"nodes_min": 2, "policy": "auto:no-move"}
    (run := cluster.submit(gang(tmp_path, code, 2, 1, mpi=False), **options)).wait()
    before = run.status().record.totals.recoveries
    for steps in (2, 3):
        run.resume(gang(tmp_path, code, 2, steps, mpi=False)), run.wait()
    on_disk = [17 * len({rank, *read}) for rank in range(2)]
    assert values(run)[1:] == [[[on_disk[rank], rank, *read] for rank in range(2)]] * 2
    assert run.status().record.totals.recoveries - before <= recoveries


def test_a_file_moves_with_the_rank_that_wrote_it(tmp_path):
    for steps, nodes in ((1, 2), (2, 3)):
        path = gang(tmp_path, f"READ = []\n{LARGE}", 3, steps, mpi=False)
        options = {"cores": 2, "virtual_cores": True, "policy": "auto:no-move"}
        with lockstep.run(path, out=tmp_path / "out", nodes=nodes, **options) as run:
            last = [*run][-1]["x"]
    assert last == [[17, rank] for rank in range(3)]


def test_a_step_reads_only_changed_files_and_saves_only_new_chunks(folders, monkeypatch):
    path = start(folders, 0)
    (
        (path / "old").write_bytes(os.urandom(9 << 20)),
        (path / "dump").write_bytes(os.urandom(9 << 20)),
    )
    folders.folders[0]._tree.await_tick(), folders.end_step()
    sizes, read = [], versions.read
    monkeypatch.setattr(versions, "read", lambda fd, *a: sizes.append(os.fstat(fd)) or read(fd, *a))
    append(folders, dump="more")
    assert [each.st_size for each in sizes] == [(9 << 20) + 4]
    new = [data for name, data in folders.pieces[1][0].items() if name not in folders.pieces[0][0]]
    assert sum(map(len, new)) < holding.PACK_BYTES
    assert (folders.out / "files/1.changes").stat().st_size < 100


def test_a_client_reads_a_growing_file_again_only_if_somebody_has_touched_it(folders):
    start(folders, 0), append(folders, dump="1" * 5_000_000)
    client, written = ranks_files.RanksFiles(folders.out), folders.out / "written/dump"
    folders.fetch(client), append(folders, dump="2"), folders.fetch(client)
    append(folders, dump="3")
    before = bytes_read("thread-self")
    folders.fetch(client)
    assert bytes_read("thread-self") - before < 6_000_000  # The test reads it once.
    was = written.stat()
    folders.folders[0]._tree.await_tick()
    with written.open("r+") as file:
        file.write("0")
    os.utime(written, ns=(was.st_atime_ns, was.st_mtime_ns))
    append(folders, dump="4")
    assert folders.fetch(client) == {"dump": b"1" * 5_000_000 + b"234"}


def test_a_partition_that_has_written_nothing_gives_all_without_waiting_for_others():
    program = lockstep.Program(
        simulate=lockstep.Gang(print), analyse=lambda step: None, partitions=2, steps=1
    )
    graph = unfold(program, Side.ANALYSIS, 0, 1, {INDEX: None})
    waiting = {each.slot for each in graph.imports}
    for task in graph.tasks:
        if waiting.intersection(task.inputs):
            waiting.update(range(task.output, task.output + task.outputs))
    assert graph.exports and waiting.isdisjoint(each.slot for each in graph.exports)


def test_a_write_through_a_mapping_is_saved(folders):
    mapped = np.memmap(start(folders, 0) / "mapped", np.uint8, "w+", shape=9000)
    for step in range(3):
        mapped[step] = 1
        folders.folders[0]._tree.await_tick(), folders.end_step()
    assert folders.fetch()["mapped"][:4] == b"\1\1\1\0"


@pytest.mark.parametrize("is_local", [True, False])
def test_what_is_saved_does_not_grow_with_past_steps(folders, tmp_path, monkeypatch, is_local):
    monkeypatch.setattr(holding, "PACK_BYTES", 10_000)
    monkeypatch.setattr(holding, "IN_PIECES_BYTES_MAX", 0)
    is_local and monkeypatch.setenv(SHELF_VARIABLE, str(tmp_path / "packs"))
    sizes = []
    for step in range(100):
        path = start(folders, step) if step % 30 == 0 else folders.paths[0]
        (path / f"restart.{step:03}").write_bytes(os.urandom(12_000))
        (path / f"restart.{step - 2:03}").unlink(missing_ok=True)
        folders.end_step()
        shelved = sum(each.stat().st_size for each in tmp_path.glob("packs/*"))
        sizes.append(sum(map(len, folders.pieces[step][0].values())) + shelved)
    assert max(sizes[70:]) <= max(sizes[:40]) + 100
    assert bool(shelved) == is_local


def test_a_local_run_has_a_large_file_beside_its_pieces(tmp_path):
    code = """
    import zlib
    def main(rank):
        for step in rank.steps():
            with open("dump", "ab") as dump:
                dump.write(np.random.default_rng(step.number).bytes(40 << 20))
            step.save("x", zlib.crc32(Path("dump").read_bytes()))
    """
    for steps in (2, 3):
        written = run_locally(tmp_path, code, steps, ranks=1)

    dump = b"".join(np.random.default_rng(step).bytes(40 << 20) for step in range(3))
    last = json.loads((tmp_path / "out/results.jsonl").read_text().splitlines()[-1])
    assert last["x"] == [zlib.crc32(dump)] == [zlib.crc32((written / "dump").read_bytes())]
    assert [*tmp_path.glob("out/.lockstep/*/packs/*")]


def test_later_ranks_find_the_files_as_they_were_marked(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            with open("log", "a") as log:
                print(step.number, file=log)
            rank.mark_files(), step.save("x", sorted(map(str, Path().glob("*log"))))
        os.rename("log", f"{step.number}.log")
    """
    assert contents_of(run_locally(tmp_path, code, 2, ranks=1)) == {"1.log": b"0\n1\n"}
    assert contents_of(run_locally(tmp_path, code, 3, ranks=1)) == {"2.log": b"0\n1\n2\n"}
    assert (tmp_path / "out/results.jsonl").read_text().count('[["log"]]') == 3


def test_a_local_run_keeps_what_ranks_do_once_they_have_left_a_step(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            with open("log", "a") as log:
                rank.number or print(step.number, file=log)
            step.number or rank.number or Path("result").write_text("draft")
            if step.number == 2:
                break
            step.save("x", 0)
        Path("ended").touch()
        if not rank.number:
            os.rename("result", "draft"), os.symlink("log", "latest")
    """
    written = run_locally(tmp_path, code, 9)
    wanted = {"log": b"0\n1\n2\n", "ended": b"", "draft": b"draft", "latest": "log"}
    assert contents_of(written) == wanted and lockstep.verify(written.parent).problems == []
    (written / "log").unlink()
    assert contents_of(run_locally(tmp_path, code, 9)) == wanted


def test_a_name_may_have_the_greatest_length(folders):
    start(folders, 0), append(folders, **{(name := "é" * 127): "a"})
    (folders.out / "written").mkdir(), (folders.out / "written" / name).write_text("mine")
    (folders.start(1) / name).write_text("b")
    folders.look(), folders.end_step()
    assert sorted(folders.fetch().values()) == [b"a", b"b", b"mine"]


def test_a_gap_that_is_filled_leaves_all_files_right(folders):
    path = start(folders, 0)
    append(folders, log="0", restart="one file")
    (path / "restart").unlink(), append(folders, log="1")
    (path / "restart").mkdir(), append(folders, **{"log": "2", "restart/part": "in parts"})
    gap = folders.lines.pop(1)
    assert "log" not in folders.fetch()
    ranks_files.RanksFiles(folders.out).forget(), folders.lines.insert(1, gap)
    assert folders.fetch().items() >= {"log": b"012", "restart/part": b"in parts"}.items()


def test_a_fetch_mends_what_verify_finds_and_keeps_a_user_s_edit(folders):
    start(folders, 0), append(folders, a="1", b="2", c="3"), folders.fetch()
    (written := folders.out / "written").joinpath("a").unlink(), (written / "b").write_text("mine")
    found = [*ranks_files.flaws(folders.out, reads=False)]
    assert found == ["written/a is missing", "written/b is not what its steps made"]
    assert sorted(folders.fetch().values()) == [b"1", b"2", b"3", b"mine"]
    assert not [*ranks_files.flaws(folders.out, reads=True)]


def test_no_file_is_written_through_a_link(folders, tmp_path):
    path = start(folders, 0, nodes=(0, 1))
    places = (tmp_path / f"outside-{number}" for number in range(100))
    # Of a link and a folder, the one with the higher digest gets the name.
    (outside := next(e for e in places if digest_of(os.fsencode(e)) > FOLDER.digest)).mkdir()
    (path / "a").symlink_to(outside)
    (folders.paths[1] / "a").mkdir(), (folders.paths[1] / "a/file").write_text("1")
    folders.end_step()
    assert folders.fetch()["a.displaced/file"] == b"1" and not [*outside.iterdir()]


def test_steps_that_are_computed_again_leave_their_files_in_superseded(cluster, local, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            Path(f"sample-{step.number}").write_bytes(os.urandom(9)), step.save("x", 0)
            with open("log", "ab") as log:
                log.write(os.urandom(9))
    """
    (run := cluster.submit(gang(tmp_path, code, 1, 2, mpi=False))).wait()
    run.checkpoint(tmp_path / "state", out := tmp_path / "out")
    run.resume(path := gang(tmp_path, code, 1, 4, mpi=False)), run.fetch(out, follow=True)
    before = contents_of(out / "written")
    access.write(key := tmp_path / "key.pem", local.controllers, local.credential.path.read_bytes())
    rig.lockstep("submit", path, "--from", tmp_path / "state", "--out", out, "--cluster", key)
    [moved], after = (
        map(contents_of, out.glob("superseded/*/written")),
        contents_of(out / "written"),
    )
    assert moved == {name: before[name] for name in ("log", "sample-2", "sample-3")}
    assert after.keys() == before.keys() and after["log"][:18] == before["log"][:18]


@pytest.mark.parametrize("kind", ["tar", "hdf5"])
def test_later_ranks_append_to_a_file_that_stays_open(tmp_path, kind):
    opening, adding = "tarfile.open('t', 'a')", "file.addfile(tarfile.TarInfo(str(step.number)))"
    if kind == "hdf5":
        pytest.importorskip("h5py")
        opening, adding = "h5py.File('t', 'a', libver='latest')", "file[str(step.number)] = 1"
    code = f"""
    import {opening.partition(".")[0]}
    def main(rank):
        file = {opening}
        for step in rank.steps():
            {adding}
            step.number == 4 and die_once()  # Step 0 is published by then.
            step.save("x", {"file.getnames()" if kind == "tar" else "[*file]"})
    """
    run_locally(tmp_path, code, 5, ranks=1)
    last = json.loads((tmp_path / "out/results.jsonl").read_text().splitlines()[-1])
    assert last["x"] == [[*"01234"]]


def test_a_disk_without_leases_shows_a_mapping_too(folders, monkeypatch):
    monkeypatch.setattr(versions, "has_writer", lambda fd: True)
    path = start(folders, 0)
    (path / "closed").write_text("once")
    mapped = np.memmap(path / "mapped", np.uint8, "w+", shape=9000)
    for step in range(3):
        mapped[step] = 1
        folders.folders[0]._tree.await_tick(), folders.end_step()
    assert folders.folders[0].carried._watch.open == {b"mapped"}
    assert folders.fetch()["mapped"][:4] == b"\1\1\1\0"


def test_a_file_whose_start_the_folder_lacks_is_no_flaw(folders):
    start(folders, 0), append(folders, log="0"), append(folders, log="1")
    del folders.lines[0]
    assert folders.fetch() == {}
    folders.end_step(), folders.fetch()
    assert not [*ranks_files.flaws(folders.out, reads=True)]


def test_a_new_run_in_an_emptied_folder_goes_back_to_its_own_saved_step(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            Path(f"{NAME}.{step.number}").touch(exist_ok=False), step.save("x", 0)
            assert step.number < 2 or (HERE / "mended").exists()
    """
    run_locally(tmp_path, f"    NAME = 'old'{code}", 2, ranks=1)
    (tmp_path / "out/.lockstep/lengths.jsonl").write_text("of 0.10.0")
    os.system(f"rm -r {tmp_path}/out/*")
    with pytest.raises(lockstep.RunFailed, match="AssertionError"):
        run_locally(tmp_path, f"    NAME = 'new'{code}", 3, ranks=1)
    assert not (tmp_path / "out/.lockstep/lengths.jsonl").exists()
    (tmp_path / "mended").touch()
    written = run_locally(tmp_path, f"    NAME = 'new'{code}", 3, ranks=1)
    assert sorted(contents_of(written)) == ["new.0", "new.1", "new.2"]


def test_an_edit_is_kept_while_a_client_follows_the_run(folders):
    start(folders, 0), append(folders, log="0"), folders.fetch()
    (client := ranks_files.RanksFiles(folders.out)).catch_up()
    (folders.out / "written/log").write_text("0 mine")
    append(folders, log="1")
    assert sorted(folders.fetch(client).values()) == [b"0 mine", b"01"]


def test_a_file_that_was_set_aside_outlasts_its_folder_s_name(folders):
    (start(folders, 0) / "work").mkdir(), append(folders, **{"work/log": "old"})
    (path := folders.start(1)).joinpath("work/log").write_text("new")
    folders.look(), folders.end_step(), folders.fetch()
    (path / "work").rename(path / "stage"), (path / "work").symlink_to("stage"), folders.end_step()
    wanted = {"work": "stage", "work.displaced/log.before-step-1": b"old"}
    assert folders.fetch().items() >= wanted.items()
    assert not [*ranks_files.flaws(folders.out, reads=True)]


def test_an_input_that_ranks_have_only_made_executable_can_be_changed(folders):
    folders.inputs = {"solver": "old"}
    (start(folders, 0) / "solver").chmod(0o755), folders.end_step()
    for step, text in enumerate(["new", "newer"], 1):
        (folders.home / "bundle-0/solver").write_text(text)
        path = start(folders, step) / "solver"
        assert (path.read_text(), path.stat().st_mode & 0o777) == (text, 0o755)
        folders.end_step()


@pytest.mark.parametrize("starts", [{0, 5, 6}, {0, 1, 4}], ids=str)
def test_what_each_start_collects_anew_is_all_kept(folders, starts):
    for step in range(7):
        if step in starts:
            path, rows = start(folders, step), []
            (path / "log").write_text("")
        rows.append(step), (path / "history").write_text(json.dumps(rows))
        append(folders, log=str(step)), folders.fetch()
    found = folders.fetch().items()
    assert sorted(n for name, data in found if "hist" in name for n in json.loads(data)) == [
        *range(7)
    ]
    assert sorted(b"".join(data for name, data in found if "log" in name).decode()) == [*"0123456"]


def test_a_file_that_is_named_like_a_loaded_log_comes_back(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    code = """
    LOG = open("log", "a")
    def main(rank):
        for step in rank.steps():
            with open("log.0", "a") as own:
                print(step.number, file=own), step.save("x", 0)
    """
    for steps in (1, 2):
        written = run_locally(tmp_path, code, steps, ranks=1)
    assert contents_of(written) == {"log.0": b"0\n1\n"}


def test_a_read_of_a_stream_that_is_for_writing_is_no_failed_write(cluster, tmp_path):
    code = """
    import ctypes
    def main(rank):
        (libc := ctypes.CDLL(None)).fopen.restype = ctypes.c_void_p
        libc.fgetc(log := ctypes.c_void_p(libc.fopen(b"log", b"a")))
        for step in rank.steps():
            libc.fputs(b".", log), os.path.exists("sets errno"), step.save("x", 0)
    """
    assert values(cluster.submit(gang(tmp_path, code, 1, 2, mpi=False))) == [[0], [0]]


def test_holes_take_no_room(folders):
    with (start(folders, 0) / "sparse").open("wb") as file:
        for step in range(2):
            file.seek(step * 20 << 20), file.write(b"1"), file.truncate((step + 1) * 30 << 20)
            folders.end_step(), folders.fetch()
    assert folders.fetch()["sparse"] == (start(folders, 2) / "sparse").read_bytes()
    files = (each for each in folders.home.rglob("*") if each.is_file())
    assert sum(each.stat().st_blocks * 512 for each in files) < 9 << 20


def test_a_cluster_saves_over_256_mib(cluster, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            with open("dump", "ab") as dump:
                step.number or dump.truncate(300 << 20), dump.write(b"1")
            step.save("x", os.path.getsize("dump") - (300 << 20))
    """
    (run := cluster.submit(gang(tmp_path, code, 1, 1, mpi=False))).wait()
    run.resume(gang(tmp_path, code, 1, 2, mpi=False))
    assert values(run) == [[1], [2]]


def test_a_local_run_shows_the_files_of_a_gang_that_keeps_none(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            Path("log").write_text(str(step.number)), step.save("x", 0)
    """
    for steps in (1, 2):
        written = run_locally(tmp_path, code, steps, ranks=1, keeps_files=False)
    assert sorted(contents_of(written).values()) == [b"0", b"1"]


def test_an_exit_handler_that_the_program_registers_while_it_loads_runs(tmp_path):
    code = """
    import atexit
    STEPS = []
    atexit.register(lambda: STEPS and Path("summary").write_text(str(STEPS)))
    def main(rank):
        for step in rank.steps():
            STEPS.append(step.number), step.save("x", 0)
    """
    assert contents_of(run_locally(tmp_path, code, 2, ranks=1)) == {"summary": b"[0, 1]"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no read of such a copy is seen")
def test_a_rank_does_not_read_an_outdated_copy_of_another_node_s_file(folders):
    start(folders, 0, nodes=(0, 1)), append(folders, dump="0")
    start(folders, 1, nodes=(0, 1)), append(folders, dump="1")
    seen = (folders.paths[1] / "dump").read_text()
    assert seen == "01" or folders.end_step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a file to rewrite")
def test_one_step_s_file_stays_if_later_ranks_write_it_anew_just_once(folders):
    start(folders, 0), append(folders, log="0")
    (start(folders, 1) / "log").write_text("1"), folders.end_step()
    assert sorted(folders.fetch().values()) == [b"0", b"1"]
