"""What a rank writes arrives whole, or the run fails."""

import bz2
import gzip
import importlib
import json
import lzma
import shutil
import subprocess
import tarfile
import zipfile

import numpy as np
import pytest

import lockstep
from lockstep.packed import torn
from tests.gang.programs import compiled, gang, values
from tests.waiting import eventually

# With moves, a node that seems slow on a crowded machine would hand its rank to the other.
LOCAL = {"nodes": 2, "cores": 1, "virtual_cores": True, "policy": "auto:no-move"}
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


def words_in(*paths):
    """Each once, since a recovery on a crowded machine may repeat a step."""
    return [*dict.fromkeys(word for path in paths for word in path.read_text().split())]


def test_a_local_run_keeps_the_working_folders_files_across_a_resume(tmp_path):
    (tmp_path / "input.txt").write_text("given")
    for steps in (2, 4):
        path = gang(tmp_path, WRITES, steps=steps, mpi=False)
        lockstep.run(path, out=tmp_path / "out", **LOCAL).wait()
    written = tmp_path / "out/written"
    assert words_in(written / "trajectory") == [*"0123"]
    assert {*words_in(*written.glob("log*"))} == {*"0123"}
    assert "0" not in words_in(written / "log")
    assert words_in(written / "ends/0", written / "ends/1") == ["done"]


def test_later_ranks_find_the_files_times_and_links(tmp_path):
    code = """
    def main(rank):
        os.symlink("sim.py", "input")
        for step in rank.steps():
            step.save("x", step.number and [Path("latest").read_text(), os.stat("0").st_mtime])
            Path(name := str(step.number)).write_text(name), os.utime(name, (7, 7))
            Path("latest").unlink(missing_ok=True), os.symlink(os.path.abspath(name), "latest")
    """
    for steps in (2, 3):
        written = run_locally(tmp_path, code, steps, ranks=1)
    assert (tmp_path / "out/results.jsonl").read_text().count("7.0]") == 2
    assert (written / "latest").read_text() == "2"


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_inputs_stay_renamed_or_removed_as_the_steps_left_them(cluster, tmp_path, where):
    (tmp_path / "input.txt").write_text("given")
    (tmp_path / "spent.txt").write_text("once")
    code = """
    lockstep.input_file("input.txt"), lockstep.input_file("spent.txt")
    def main(rank):
        assert Path("spent.txt").exists() == (rank.first_step == 0)
        for step in rank.steps():
            if step.number == 0:
                os.rename("input.txt", "first.txt"), os.remove("spent.txt")
                Path("input.txt").write_text("replaced")
            step.save("x", [path.read_text() for path in sorted(Path().glob("*.txt"))])
    """
    for steps in (2, 4, 6):
        if where == "local":
            run_locally(tmp_path, code, steps, ranks=1)
            continue
        path = gang(tmp_path, code, steps=steps, ranks=1, mpi=False)
        if steps == 2:
            run = cluster.submit(path)
        else:
            run.resume(path)
        run.wait(), run.fetch(tmp_path / "out")
    assert (tmp_path / "out/results.jsonl").read_text().count('"x":[["given","replaced"]') == 6
    assert (tmp_path / "out/written/first.txt").read_text() == "given"


def test_a_folder_of_inputs_and_an_input_that_the_first_start_has_removed_stay_away(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/table").touch(), (tmp_path / "spent").touch()
    code = """
    lockstep.input_file("data/table"), lockstep.input_file("spent")
    def main(rank):
        rank.first_step or os.remove("spent")
        for step in rank.steps():
            step.number or os.rename("data", "used")
            step.save("x", [os.path.lexists(name) for name in ("spent", "data", "used/table")])
    """
    for steps in (1, 2, 3):
        run_locally(tmp_path, code, steps, ranks=1)
    assert (tmp_path / "out/results.jsonl").read_text().count("[[false,false,true]]") == 3


def test_a_link_to_an_input_outlasts_the_input_s_name(tmp_path):
    """Lockstep 0.9.2 has kept a renamed input as such a link."""
    (tmp_path / "table").write_text("42")
    code = """
    TABLE = lockstep.input_file("table")
    def main(rank):
        for step in rank.steps():
            step.number or (os.symlink(TABLE, "own"), os.remove("table"))
            step.save("x", [Path("own").read_text(), os.path.lexists("table")])
    """
    for steps in (1, 2, 3):
        run_locally(tmp_path, code, steps, ranks=1)
    assert (tmp_path / "out/results.jsonl").read_text().count('[["42",false]]') == 3


def test_links_to_folders_inputs_and_scratch_let_later_ranks_go_on(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/table").write_text("42")
    code = """
    TABLE = lockstep.input_file("data/table")
    def main(rank):
        os.makedirs("own", exist_ok=True), os.symlink("own", "made in each start")
        Path("outside").exists() or os.symlink(HERE / "data", "outside")
        for step in rank.steps():
            os.symlink("own", f"at-{step.number}")
            step.number or os.symlink(TABLE, "own/input")
            Path("scratch").exists() or os.symlink(rank.scratch, "scratch")
            step.save("x", Path("outside/table").read_text() + Path("at-0/input").read_text())
    """
    for steps in (1, 2):
        run_locally(tmp_path, code, steps, ranks=1)
    assert (tmp_path / "out/results.jsonl").read_text().count("4242") == 2


def test_a_step_that_is_tried_again_makes_its_link_again(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            os.symlink("sim.py", f"at-{step.number}"), step.number and die_once()
            step.save("x", 0)
    """
    run_locally(tmp_path, code, 1, ranks=1)
    assert (run_locally(tmp_path, code, 2, ranks=1) / "at-1").is_symlink()


def test_a_saved_steps_link_is_not_made_again(tmp_path):
    code = """
    from contextlib import suppress

    def main(rank):
        for step in rank.steps():
            with suppress(FileExistsError):
                os.symlink(f"at-{step.number}", "first")
            step.save("x", 0)
    """
    run_locally(tmp_path, code, 1, ranks=1)
    assert (run_locally(tmp_path, code, 2, ranks=1) / "first").readlink().name == "at-0"


def test_a_step_that_is_tried_again_makes_its_folder_again(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            os.mkdir(f"at-{step.number}"), step.number and die_once()
            step.save("x", 0)
    """
    run_locally(tmp_path, code, 1, ranks=1)
    assert (run_locally(tmp_path, code, 2, ranks=1) / "at-1").is_dir()


def test_later_ranks_find_folders_and_links_as_the_saved_steps_left_them(tmp_path):
    code = """
    def main(rank):
        os.symlink("at-none", "latest")
        rank.first_step or (os.symlink("sim.py", "once"), os.mkdir("empty-0"))
        for step in rank.steps():
            n = step.number
            step.save("x", [os.readlink("latest"), os.readlink("once")])
            os.mkdir(f"at-{n}"), open(f"at-{n}/frame", "x").write(str(n))
            os.rmdir(f"empty-{n}"), os.mkdir(f"empty-{n + 1}")
            os.unlink("latest"), os.symlink(f"at-{n}", "latest")
            if n == 2 and not (HERE / "died").exists():
                (HERE / "died").touch(), 1 / 0
    """
    with pytest.raises(lockstep.RunFailed, match="ZeroDivision"):
        run_locally(tmp_path, code, 4, ranks=1)
    written = run_locally(tmp_path, code, 4, ranks=1)
    lines = map(json.loads, (tmp_path / "out/results.jsonl").read_text().splitlines())
    assert [line["x"] for line in lines] == [[[f"at-{n}", "sim.py"]] for n in ("none", 0, 1, 2)]
    assert [each.read_text() for each in sorted(written.glob("at-*/*"))] == [*"0123"]
    assert [each.name for each in written.glob("empty*")] == ["empty-4"]
    assert not [*tmp_path.rglob(".ranks-*")]


def test_a_thread_may_write_to_a_compressed_file_through_a_buffer(cluster, tmp_path):
    code = """
    import gzip, io
    from concurrent.futures import ThreadPoolExecutor
    def main(rank):
        with io.BufferedWriter(gzip.open(HERE / "t", "ab")) as file, ThreadPoolExecutor(1) as pool:
            for step in rank.steps():
                pool.submit(np.savetxt, file, np.random.random((10_000, 3))), time.sleep(0.02)
                step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, 1, 10, mpi=False))
    eventually(lambda: run.status().record.published == 9)


def test_a_file_that_later_ranks_empty_is_empty(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            Path("queue").write_text("" if step.number else "job")
            step.save("x", 0)
    """
    for steps in (1, 2):
        written = run_locally(tmp_path, code, steps, ranks=1)
    assert (written / "queue").read_text() == ""


def test_two_nodes_cannot_write_one_file(tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            if len(rank.nodes) == 2:
                print(rank.number, file=open("shared", "a"))
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match="two nodes have each written a shared"):
        lockstep.run(
            gang(tmp_path, code, steps=10**6, mpi=False), out=tmp_path / "out", **LOCAL
        ).wait()


@pytest.mark.parametrize("path", ["Path('lost.txt')", "Path(__file__).with_name('lost.txt')"])
def test_a_file_that_nothing_would_keep_fails_the_run(cluster, tmp_path, path):
    code = f"""
    def main(rank):
        for step in rank.steps():
            {path}.write_text("precious")
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*lost\.txt.*os\.chdir"):
        cluster.submit(gang(tmp_path, code, mpi=False, keeps_files=False)).wait()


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
    assert words_in(tmp_path / "plain") == [*"0123", "thread", "farewell"]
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


def run_locally(folder, code, steps, **options):
    """Returns the folder `written`."""
    path = gang(folder, code, steps=steps, mpi=False, **options)
    lockstep.run(path, out=folder / "out", **LOCAL).wait()
    return folder / "out/written"


def test_compressed_files_outlast_a_killed_rank(tmp_path):
    code = """
    import bz2, gzip, lzma
    def main(rank):
        files = [gzip.open("t.gz", "at"), bz2.open("t.bz2", "at"), lzma.open("t.xz", "at")]
        for step in rank.steps():
            for file in files:
                print(step.number, file=file, flush=True)
            if step.number == 5:
                die_once()
            step.save("x", 0)
    """
    written = run_locally(tmp_path, code, 8, ranks=1)
    for name, module in {"t.gz": gzip, "t.bz2": bz2, "t.xz": lzma}.items():
        assert {*map(int, module.decompress((written / name).read_bytes()).split())} == {*range(8)}


def test_an_archive_and_a_library_s_flushed_gzip_file_outlast_a_killed_rank(tmp_path):
    code = """
    import zipfile, zlib
    def main(rank):
        archive, file = zipfile.ZipFile("t.npz", "a"), open("t.gz", "ab", 0)
        packer = zlib.compressobj(wbits=31)
        rank.keep_open("t.gz")
        for step in rank.steps():
            file.write(packer.compress(b"%d" % step.number) + packer.flush(zlib.Z_SYNC_FLUSH))
            with archive.open(f"{step.number}.npy", "w", force_zip64=True) as member:
                np.save(member, np.full(9999, step.number))
                if step.number == 3:
                    die_once()
            step.save("x", 0)
        file.write(packer.flush())
    """
    written = run_locally(tmp_path, code, 5, ranks=1)
    assert {*gzip.decompress((written / "t.gz").read_bytes())} == {*b"01234"}
    with np.load(written / "t.npz") as arrays:
        assert [arrays[name].mean() for name in "01234"] == [*range(5)]


def test_a_whole_archive_of_another_tool_is_left_alone(tmp_path):
    (entry := zipfile.ZipInfo("second")).extra = other = b"ux\4\0more"
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        archive.writestr("first", "1")
        with archive.open(entry, "w", force_zip64=True) as member:
            member.write(b"2")
    start, _, rest = path.read_bytes().partition(other)
    path.write_bytes(whole := start + rest[:20] + other + rest[20:])  # Its sizes come first.
    torn.mend(path)
    assert path.read_bytes() == whole


def test_a_log_that_was_opened_while_loading_is_kept_from_each_node(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    code = """
    import logging
    logging.getLogger("own").addHandler(logging.FileHandler("sim.log"))
    def main(rank):
        for step in rank.steps():
            logging.getLogger("own").error(f"{rank.number}{step.number}")
            step.save("x", 0)
    """
    logs = run_locally(tmp_path, code, 2).glob("sim.log*")
    assert {*"".join(each.read_text() for each in logs).split()} == {"00", "01", "10", "11"}


def test_the_trial_s_files_are_dropped_and_a_mapped_copy_is_renewed(tmp_path):
    code = """
    def refuse(*_): raise OSError("another file system")
    if 'bundles' in Path(__file__).parts:  # On a node.
        Path.hardlink_to = refuse
    def main(rank):
        mapped = np.lib.format.open_memmap("x.npy", "w+", int, (12,))
        for step in rank.steps():
            if step.number == 12:
                return
            mapped[: step.number + 1] = range(step.number + 1)
            step.save("x", 0)
            step.save_state("ballast", np.zeros(1 << 20))
    """
    written = run_locally(tmp_path, code, 10**6, ranks=1, replay=True)
    assert np.load(written / "x.npy").tolist() == [*range(12)]


@pytest.mark.parametrize("module", ["gzip", "bz2"])
def test_a_compressed_file_that_a_thread_keeps_writing_is_whole_after_each_step(
    cluster, tmp_path, module
):
    code = f"""
    import threading, {module} as module
    def main(rank):
        (HERE / "log").unlink(missing_ok=True)  # A crowded machine may restart the rank.
        file, over, counts = module.open(HERE / "log", "at"), threading.Event(), [0]
        (may_write := threading.Event()).set()
        def write():
            while may_write.wait() and not over.is_set():
                file.write(f"{{counts[0]:999}}\\n")
                counts[0] += 1
        (thread := threading.Thread(target=write)).start()
        due = 0
        for step in rank.steps():
            may_write.clear()  # Or the file would grow faster than it is read.
            with module.open(HERE / "log") as log:
                step.save("x", due - len(log.read(1000 * due)) / 1000)
            may_write.set()
            while counts[0] == due:
                time.sleep(0.001)
            due = counts[0]
        over.set(), thread.join()
    """
    assert values(cluster.submit(gang(tmp_path, code, 1, 20, mpi=False))) == [[0]] * 20
    with importlib.import_module(module).open(tmp_path / "log") as log:
        numbers = [*map(int, log)]
    assert numbers == [*range(len(numbers))]


def test_text_that_a_thread_is_handing_to_the_compressor_is_flushed_too(cluster, tmp_path):
    code = """
    import bz2, threading
    def main(rank):
        file = bz2.open(HERE / "log", "wt")
        asked, is_between = threading.Event(), threading.Event()
        def hold_up(frame, *_):
            if frame.f_locals.get("arguments") == (b".",):
                sys.settrace(None), is_between.set(), time.sleep(1)
        def write():
            asked.wait(), sys.settrace(hold_up), file.flush()
        threading.Thread(target=write, daemon=True).start()
        from lockstep.worker.gang.files.jobs import Threads
        Threads.wait = lambda *_: None  # As for a thread that works for the whole run.
        for step in rank.steps():
            step.save("x", len(bz2.decompress((HERE / "log").read_bytes())))
            step.number or (file.write("."), asked.set(), is_between.wait())
    """
    assert values(cluster.submit(gang(tmp_path, code, 1, 2, mpi=False))) == [[0], [1]]


def test_a_confined_rank_finds_an_input_in_a_sibling_folder(hosts, tmp_path):
    (tmp_path / "table").write_text("42")
    (folder := tmp_path / "job").mkdir()
    code = """
    lockstep.input_file("../table")
    def main(rank):
        for step in rank.steps():
            step.save("x", Path("../table").read_text())
    """
    assert values(hosts.submit(gang(folder, code, steps=1, mpi=False))) == [["42"] * 2]


@pytest.mark.skipif(not shutil.which("c++"), reason="needs a C++ compiler")
@pytest.mark.parametrize("option", ["-O2", "-DWIDE", "-static-libstdc++"])
def test_a_stream_of_cpp_is_flushed_with_its_step(cluster, tmp_path, option):
    (tmp_path / "code.cpp").write_text("""#include <fstream>
    #include <vector>
    #include <lockstep.h>
    #ifdef WIDE
    #define ofstream wofstream
    #endif
    int main(int, char **words) {
        std::vector<std::ofstream> outs(1);
        outs[0].open(words[1]);
        for (lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); lockstep_end_step()) {
            double x = std::ifstream(words[1], std::ios::ate).tellg();
            outs.resize(outs.size() * 20);  // Moves it, and frees or unmaps where it was.
            std::ofstream("/dev/null") << "closed before the step ends";
            outs[0] << ".", lockstep_put("x", &x, "f8", 0, 0);
        }
    }""")
    command = ["c++", f"-I{lockstep.include_folder()}", option, "code.cpp", "-o", "code"]
    subprocess.run(command, cwd=tmp_path, check=True)
    code = "def main(rank): rank.execute([HERE / 'code', HERE / 'log'])"
    assert values(cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))) == [[0], [1], [2]]


def test_folders_removals_and_a_failing_rank_s_last_file_are_kept(tmp_path):
    code = """
    def main(rank):
        if not rank.first_step:
            Path("dumps").mkdir(), Path("mark").touch(), Path("old").write_text("old")
            os.makedirs("gone/too")
        for step in rank.steps():
            if step.number == 0 and Path("gone").exists():
                os.removedirs("gone/too")
            if step.number == 1:
                Path("old").unlink(missing_ok=True)
            if step.number == 2:
                Path("dumps/crash").write_text("atoms")
                raise RuntimeError("it blew up")
            step.save("x", 0)
    """
    written = run_locally(tmp_path, code, 1, ranks=1)
    with pytest.raises(lockstep.RunFailed, match=r"(?s)it blew up.*unsaved"):
        run_locally(tmp_path, code, 3, ranks=1)
    assert {each.name for each in written.rglob("*")} == {"dumps", "mark"}
    assert (tmp_path / "out/.lockstep/unsaved/dumps/crash").read_text() == "atoms"


def test_an_archive_stays_one_stream_and_a_linked_rank_s_log_is_whole(cluster, tmp_path):
    code = """
    import gzip, tarfile
    def main(rank):
        os.chdir(HERE), rank.connect([])
        with tarfile.open("a.tar.gz", "w:gz") as archive, gzip.open("log.gz", "wb") as log:
            for step in rank.steps():
                step.save("x", len(gzip.decompress(Path("log.gz").read_bytes())) + rank.first_step)
                archive.addfile(tarfile.TarInfo(str(step.number))), log.write(b".")
    """
    assert values(cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))) == [[0], [1], [2]]
    with tarfile.open(tmp_path / "a.tar.gz", "r|gz") as archive:
        assert archive.getnames()[-1] == "2"


@pytest.mark.parametrize("log", ["open('sim.log', 'a', buffering=1)", "gzip.open('log.gz', 'at')"])
def test_a_cluster_prints_a_log_opened_while_loading(cluster, local, tmp_path, monkeypatch, log):
    monkeypatch.chdir(tmp_path)
    code = f"""
    import gzip
    log = {log}
    def main(rank):
        for step in rank.steps():
            step.save("x", log.write("of a rank\\n"))
    def analyse(step):
        step.publish("x", log.write(f"of the analysis in step {{step.number}}\\n"))
    """
    (run := cluster.submit(gang(tmp_path, code, mpi=False))).wait()
    outputs = local.folders.glob(f"**/{run.id}/logs/output*")
    assert any(b"of a rank" in each.read_bytes() for each in outputs)


@pytest.mark.parametrize(
    ("handler", "decode"),
    [
        ("StreamHandler(gzip.open('log', 'wt'))", gzip.decompress),
        ("StreamHandler(bz2.open('log', 'at'))", bz2.decompress),
        ("handlers.RotatingFileHandler('log', maxBytes=5, backupCount=9)", bytes),
    ],
    ids=["gzip", "bzip2", "rotating"],
)
def test_any_log_opened_while_loading_is_whole(tmp_path, monkeypatch, handler, decode):
    monkeypatch.chdir(tmp_path)
    code = f"""
    import bz2, gzip, logging.handlers
    logging.getLogger("own").addHandler(logging.{handler})
    logging.getLogger("own").error("loaded")
    def main(rank):
        for step in rank.steps():
            logging.getLogger("own").error(f"{{rank.number}}-{{step.number}}")
            step.save("x", 0)
    """
    logs = run_locally(tmp_path, code, 4, ranks=(ranks := 2 if "Rotating" in handler else 4))
    lines = b"".join(decode(each.read_bytes()) for each in logs.glob("log*")).decode().split()
    assert {*lines} == {"loaded", *(f"{r}-{step}" for r in range(ranks) for step in range(4))}


@pytest.mark.parametrize("where", ["cluster", "inline", "inline thread"])
def test_ranks_come_to_their_end_when_a_result_ends_the_run(cluster, tmp_path, where):
    code = """
    def main(rank):
        for step in rank.steps():
            for partition in rank.partitions:
                step.save("x", 0, partition=partition)
        (HERE / "ended").write_text(str(step.number))
    def analyse(step):
        step.publish("run_ended", True)
    """
    ranks, options = (1, {"ranks_max": 1}) if "thread" in where else (3, {})
    path = gang(tmp_path, code, ranks, steps=99, mpi=False, **options)
    results = cluster.submit(path).results() if where == "cluster" else lockstep.run_inline(path)
    assert len([*results]) == 5
    assert (tmp_path / "ended").read_text() == "4"


def test_the_flush_does_not_disturb_a_thread_that_builds_a_tuple(tmp_path):
    code = """
    import io, threading
    from concurrent.futures import ThreadPoolExecutor, wait
    class Slow(io.RawIOBase):
        def fileno(self):  # The flush asks this.
            may_end.set(), wait([builder])
    def main(rank):
        global builder, may_end
        has_begun, may_end = threading.Event(), threading.Event()
        items = (has_begun.set() or may_end.wait() for _ in range(1))
        builder = ThreadPoolExecutor().submit(tuple, items)
        has_begun.wait()
        with Slow() as slow, open(HERE / "log", "w"):
            for step in rank.steps():
                step.save("x", 0)
        may_end.set(), builder.result()
    """
    assert len([*lockstep.run_inline(gang(tmp_path, code, ranks=1, mpi=False))]) == 3
