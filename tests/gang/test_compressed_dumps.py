"""A rank's compressed file stays readable, whatever ends a step that writes to it."""

import bz2
import gc
import gzip
import io
import lzma
import os
import shutil
import subprocess
import zipfile
import zlib

import pytest

import lockstep
from lockstep.packed import torn
from tests.gang.programs import gang
from tests.waiting import eventually


def first_member(path):
    """All that OVITO reads."""
    text = (reader := zlib.decompressobj(31)).decompress(path.read_bytes())
    assert reader.eof and not reader.unused_data
    return text.decode()


@pytest.mark.parametrize(
    ("start", "step"),
    [
        ("log = gzip.open('log.gz', 'at' if rank.first_step else 'wt')", ""),
        ("log = io.TextIOWrapper(gzip.GzipFile(fileobj=open('log.gz', 'ab')))", ""),
        ("", "log = gzip.open('log.gz', 'at')"),
    ],
    ids=["stays open", "above a file", "in each step"],
)
def test_a_gzip_file_is_one_member_across_a_kill_and_a_resume(tmp_path, start, step):
    code = f"""
    import gzip, io
    def main(rank):
        {start}
        for step in rank.steps():
            {step}
            print(step.number, file=log)
            step.number == 3 and die_once()
            step.save("x", 0)
    """
    for steps in (2, 5):
        path = gang(tmp_path, code, ranks=1, steps=steps, mpi=False)
        lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True).wait()
    (path,) = (tmp_path / "out/written").iterdir()
    assert [*dict.fromkeys(first_member(path).split())] == [*"01234"]


@pytest.mark.parametrize("module", [gzip, bz2, lzma], ids=["gzip", "bzip2", "xz"])
def test_a_file_has_what_was_written_just_before_it_was_closed(tmp_path, module):
    code = f"""
    import {module.__name__} as module
    def main(rank):
        with module.open(HERE / "long", "wb") as long, module.open(HERE / "empty", "wb"):
            for step in rank.steps():
                with module.open(HERE / "short", "ab") as short:
                    short.write(np.array([step.number], "u1"))
                long.write(bytes([step.number]) * 9_000_000), long.write(bytes(9_000_000))
                step.save("x", 0)
    """
    assert len([*lockstep.run_inline(gang(tmp_path, code, ranks=1, steps=2, mpi=False))]) == 2
    text = b"".join(bytes([each]) * 9_000_000 for each in (0, 0, 1, 0))
    for name, due in {"long": text, "short": b"\0\1", "empty": b""}.items():
        assert (data := (tmp_path / name).read_bytes()) and module.decompress(data) == due


def test_ranks_may_share_a_gzip_file(cluster, tmp_path):
    code = """
    import gzip
    def main(rank):
        with gzip.open(HERE / "log.gz", "at") as log:
            for step in rank.steps():
                for line in range(50):
                    print("the same words", rank.number, step.number, line, file=log, flush=True)
                step.save("x", 0)
    """
    cluster.submit(gang(tmp_path, code, ranks=4, mpi=False)).wait()
    due = {f"the same words {r} {s} {n}" for r in range(4) for s in range(3) for n in range(50)}
    assert {*first_member(tmp_path / "log.gz").splitlines()} == due


@pytest.mark.parametrize("struck_in", [0, 1])
@pytest.mark.parametrize(
    "command",
    [
        "gzip >> log.gz",
        "{python} -c \"import gzip; log = gzip.open('log.gz', 'at'); log.writelines(open(0))\"",
    ],
    ids=["shell", "python"],
)
def test_a_killed_compressor_leaves_no_half_stream_in_a_named_folder(
    cluster, tmp_path, command, struck_in
):
    code = f"""
    from lockstep.linux import syscalls
    from lockstep.worker import orphans
    def main(rank):
        os.chdir(HERE), open("log.gz", "a").close()
        for step in rank.steps():
            with os.popen({command!r}.format(python=sys.executable), "w") as pipe:
                if step.number == {struck_in} and not (HERE / "struck").exists():
                    before = os.path.getsize("log.gz")
                    while os.path.getsize("log.gz") == before:
                        print(os.urandom(9999).hex(), file=pipe)
                    syscalls.signal_trees(syscalls.children_of(os.getpid()), 9)  # As with its node.
                    (HERE / "struck").touch(), os.kill(os.getppid(), 9), time.sleep(999)
                print(step.number, file=pipe)
            step.save("x", 0)
    """
    cluster.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()
    words = gzip.decompress((tmp_path / "log.gz").read_bytes()).split()
    assert [*dict.fromkeys(words)] == [b"0", b"1", b"2"]
    assert [each.stat().st_size > 0 for each in tmp_path.glob(".log.gz.torn-at-*")] == [True]


def test_an_archive_in_a_named_folder_outlasts_a_stop(cluster, tmp_path):
    code = """
    import zipfile
    def main(rank):
        with zipfile.ZipFile(HERE / "all.zip", "a") as archive:
            for step in rank.steps():
                time.sleep(999 * (step.number == 2 and not rank.first_step))
                archive.writestr(str(step.number), "text"), step.save("x", 0)
            (HERE / "names").write_text("".join(archive.namelist()))
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))
    eventually(lambda: run.status().record.saved == 1)
    run.cancel()
    run.resume()
    run.wait()
    assert (tmp_path / "names").read_text() == "012"


def program(*command):
    def compress(data):
        if not shutil.which(command[0]):
            pytest.skip(f"needs {command[0]}")
        return subprocess.run(command, input=data, capture_output=True, check=True).stdout

    return compress


formats = pytest.mark.parametrize(
    "compress",
    [gzip.compress, bz2.compress, lzma.compress, program("zstd"), program("lz4", "-BX", "-B4")],
    ids=["gzip", "bzip2", "xz", "zstd", "lz4"],
)


@formats
def test_only_a_torn_stream_is_cut_off(tmp_path, compress):
    whole, last = compress(os.urandom(200_000) + bytes(300_000)), compress(b"last" * 99)
    for count in range(len(last) + 1):
        (path := tmp_path / "any name").write_bytes(whole + last[:count])
        torn.mend(path)
        assert path.read_bytes() == whole + last * (count == len(last))
    path.write_bytes(other := whole + b"of another format")
    torn.mend(path)
    assert path.read_bytes() == other


@formats
def test_whole_streams_behind_a_tear_stay(tmp_path, compress):
    first, last = compress(b"first"), compress(b"last" * 99)
    struck = compress(b"struck" * 99)
    for count in range(1, len(struck)):
        (path := tmp_path / "any name").write_bytes(first + (struck[:count] + last) * 2)
        torn.mend(path)
        assert path.read_bytes() == first + last * 2


def test_several_open_members_keep_what_was_flushed_and_no_member_within_them(tmp_path):
    def flushed(text):
        packer = zlib.compressobj(0, wbits=31)
        return packer.compress(text) + packer.flush(zlib.Z_SYNC_FLUSH)

    texts = [os.urandom(99_000) + gzip.compress(b"within") + b"a", b"b", b"c"]
    (path := tmp_path / "any name").write_bytes(b"".join(map(flushed, texts)) + gzip.compress(b"d"))
    torn.mend(path)
    assert gzip.decompress(path.read_bytes()) == b"".join(texts) + b"d"


def test_a_damaged_member_is_no_tear(tmp_path):
    (data := bytearray(gzip.compress(os.urandom(999)) * 3))[1500] ^= 1
    (path := tmp_path / "any name").write_bytes(data)
    torn.mend(path)
    assert path.read_bytes() == data


ADD = "'echo new | gzip >> log.gz'"
LOG = "log = gzip.open(HERE / 'log.gz', 'at')"
OPENERS = {
    "program": ("", f"subprocess.run({ADD}, shell=True)"),
    "without the environment": ("", f"subprocess.run({ADD}, shell=True, env={{}})"),
    "env -i": ("", f"subprocess.run(['env', '-i', 'sh', '-c', {ADD}])"),
    "spawned": ("", f"os.waitpid(os.posix_spawnp('sh', ['sh', '-c', {ADD}], {{}}), 0)"),
    "system": ("", f"os.environ.clear(), os.system({ADD})"),
    "while loading": (LOG, "print('new', file=log)"),
    "only while loading": (f"{LOG}; log.close()", f"os.system({ADD})"),
}


@pytest.mark.parametrize(("loading", "step"), OPENERS.values(), ids=OPENERS)
def test_a_torn_file_is_mended_whoever_opens_it(cluster, tmp_path, loading, step):
    (tmp_path / "log.gz").write_bytes(gzip.compress(b"old\n") + gzip.compress(b"torn" * 99)[:14])
    code = f"""
    import gzip
    {loading}
    def main(rank):
        os.chdir(HERE)
        for step in rank.steps():
            {step}, step.save("x", 0)
    """
    cluster.submit(gang(tmp_path, code, ranks=1, steps=1, mpi=False)).wait()
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"old\nnew\n"


def test_a_file_from_the_loading_is_mended_for_each_launch(cluster, tmp_path):
    code = """
    import gzip
    log = open(HERE / "log.gz", "ab", buffering=0)
    def main(rank):
        rank.keep_open(HERE / "log.gz")
        for step in rank.steps():
            log.write((member := gzip.compress(b"%d" % step.number))[:12])
            step.number == 1 and die_once()
            log.write(member[12:]), step.save("x", 0)
    """
    cluster.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()
    assert {*gzip.decompress((tmp_path / "log.gz").read_bytes())} == {*b"012"}


@pytest.mark.parametrize(
    ("loading", "step", "read"),
    [
        (
            "log = gzip.open(HERE / 'log', 'at'); print('loaded', file=log, flush=True)",
            "print(step.number, file=log)",
            lambda path: {*first_member(path).split()} - {"loaded"},
        ),
        (
            "log = zipfile.ZipFile(HERE / 'log', 'a')",
            "log.writestr(str(step.number), 'text')",
            lambda path: {*zipfile.ZipFile(io.BytesIO(path.read_bytes())).namelist()},
        ),
    ],
    ids=["gzip", "zip"],
)
def test_a_file_that_the_client_and_each_node_load_has_every_step(tmp_path, loading, step, read):
    code = f"""
    import gzip, zipfile
    {loading}
    def main(rank):
        for step in rank.steps():
            {step}
            step.number == 3 and die_once()
            step.save("x", 0)
        log.close()
    """
    for steps in (2, 5):
        path = gang(tmp_path, code, ranks=1, steps=steps, mpi=False)
        lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True).wait()
    for each in [*gc.get_objects()]:  # As the client's exit would.
        if type(each) in (gzip.GzipFile, zipfile.ZipFile):
            name = each.name if type(each) is gzip.GzipFile else each.filename
            if str(name) == str(tmp_path / "log"):
                each.close()
    assert read(tmp_path / "log") == {*"01234"}
