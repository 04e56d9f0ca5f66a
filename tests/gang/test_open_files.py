"""What is open at a step's end has all its bytes, or that step fails and names it."""

import os
import subprocess
import sysconfig
import textwrap

import pytest

import lockstep
from lockstep.worker.gang.files import markers
from tests.gang.programs import OPEN_MPI, compiled, gang, values

SIZES = """
import contextlib, ctypes, io, multiprocessing
def main(rank):
    os.chdir(HERE), open("log", "w").close()
{start}
    for step in rank.steps():
        step.save("x", os.path.getsize("log"))
{step}
"""
GZ_OPENS = """(zlib := ctypes.CDLL("libz.so.1")).gzopen.restype = ctypes.c_void_p
file = ctypes.c_void_p(zlib.gzopen(b"log", b"a"))"""
FEEDS = "child = subprocess.Popen({!r}, shell=True, stdin=-1, text=True, stdout={})"
WORKS = """link, its_end = (context := multiprocessing.get_context({method!r})).Pipe()
code = "{opens}; [link.send(log.write(text)) for text in iter(link.recv, None)]"
context.Process(target=exec, args=[code, {given}], daemon=True).start()"""
ASKS = "link.send('.'), link.recv()"


def sizes(cluster, folder, start, step, steps=3, mpi=False):
    """Of the file `log`, as each step begins."""
    code = SIZES.format(start=textwrap.indent(start, " " * 4), step=textwrap.indent(step, " " * 8))
    path = gang(folder, code, ranks=1, steps=steps, mpi=mpi)
    results = cluster.submit(path).results() if cluster else lockstep.run_inline(path)
    return [each["x"][0] for each in results]


FLUSHED = {
    "text": ("log = open('log', 'a')", "log.write('.')"),
    "frozen": ("log = open('log', 'a'); import gc; gc.freeze()", "log.write('.')"),
    "later wrapper": (
        "raw, logs = open('log', 'wb'), []",
        "logs.append(io.TextIOWrapper(raw)), logs[-1].write('.')",
    ),
    "heir of a wrapper": (
        """class Log(io.TextIOWrapper):
    def __init__(self): super().__init__(open('log', 'wb'))
log = Log()""",
        "log.write('.')",
    ),
    "own stream": (
        """class Log(io.TextIOBase):
    def __init__(self): self.file, self.held = open('log', 'w'), []
    def flush(self): self.file.writelines(self.held), self.held.clear()
log = Log()""",
        "log.held.append('.')",
    ),
    "descriptor": ("fd = os.open('log', os.O_WRONLY)", "os.write(fd, b'.')"),
    "stdout": ("os.dup2(os.open('log', os.O_WRONLY), 1)", "sys.__stdout__.write('.')"),
    "held records": (
        """import logging.handlers
log = logging.handlers.MemoryHandler(9, target=logging.FileHandler('log'))""",
        "log.handle(logging.makeLogRecord({'levelno': logging.INFO}))",
    ),
    "FILE": (
        """(libc := ctypes.CDLL(None)).fopen.restype = ctypes.c_void_p
log = ctypes.c_void_p(libc.fopen(b'log', b'a'))""",
        "libc.fputs(b'.', log)",
    ),
    "tee": (FEEDS.format("tee log | cat >/dev/null", None), "child.stdin.write('.')"),
    "fork's own": (
        WORKS.format(method="fork", opens="log = open('log', 'a')", given="{'link': its_end}"),
        ASKS,
    ),
    "handed to a fork": (
        WORKS.format(method="fork", opens="0", given="{'link': its_end, 'log': open('log', 'a')}"),
        ASKS,
    ),
    "beside a pool": (
        "log = open('log', 'a')",
        "log.write('.'); rank.pool = multiprocessing.get_context('fork').Pool(2)",
    ),
    "in the background": (
        "",
        """subprocess.Popen("exec 3>>log; touch began; yes | head -c 99999999 >/dev/null; "
    "printf . >&3", shell=True)
while not os.path.exists("began"): pass
os.remove("began")""",
    ),
}


@pytest.mark.parametrize("kind", FLUSHED)
def test_a_stream_may_stay_open(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, *FLUSHED[kind]) == [0, 1, 2]


@pytest.mark.parametrize("kind", ["later wrapper", "FILE", "handed to a fork"])
def test_and_so_it_may_inline(tmp_path, kind):
    with (tmp_path / "of the caller.gz").open("w"):
        assert sizes(None, tmp_path, *FLUSHED[kind]) == [0, 1, 2]


BZIP2 = """libc, bzip2 = ctypes.CDLL(None), ctypes.CDLL("libbz2.so.1")
for each in (libc.fopen, bzip2.BZ2_bzopen, bzip2.BZ2_bzdopen, bzip2.BZ2_bzWriteOpen):
    each.restype = ctypes.c_void_p
log = ctypes.c_void_p(bzip2.{})"""
BZIP2_WRITES = "bzip2.BZ2_bzwrite(log, b'.', 1)"
REFUSED = {
    **{
        f"bzip2 {name}": (BZIP2.format(call), BZIP2_WRITES, "/log is still open")
        for name, call in {
            "opens it": "BZ2_bzopen(b'log', b'w')",
            "gets a descriptor": "BZ2_bzdopen(os.open('log', os.O_WRONLY), b'w')",
            "gets a FILE": "BZ2_bzWriteOpen(0, ctypes.c_void_p(libc.fopen(b'log', b'w')), 9, 0, 0)",
        }.items()
    },
    **{
        f"zlib gets {name}": (
            f"ctypes.CDLL('libz.so.1').gzdopen({fd}, b'w')",
            "",
            "/log .* library",
        )
        for name, fd in {
            "a descriptor": "os.open('log', os.O_WRONLY)",
            "a stream's": "(log := open('log', 'w')).fileno()",
        }.items()
    },
    **{
        f"SciPy {name}": (
            f"import scipy.io; log = scipy.io.netcdf_file({it}, 'w')",
            "",
            "/log .* library",
        )
        for name, it in {"opens it": "'log'", "gets a stream": "open('log', 'wb')"}.items()
    },
    "library": (GZ_OPENS, "zlib.gzputs(file, b'.')", "/log is still open"),
    "made by Python": (f"Path('log').touch()\n{GZ_OPENS}", "", "/log is still open"),
    "netCDF": (
        "import scipy.io; log = scipy.io.netcdf_file('log.nc', 'w')",
        "",
        "/log.nc .* format",
    ),
    "compressor": (FEEDS.format("exec gzip >> log", None), "", "/log .* in gzip"),
    "captured": (FEEDS.format("exec sort 5>> log", -1), "", "/log .* in sort"),
    "no file yet": (FEEDS.format("exec sort", -1), "", "/sort still reads from a pipe"),
    "shell": (FEEDS.format("text=$(cat); echo $text > log", None), "", "sh still reads"),
    "orphan": ("os.system('sleep 999 >> log &')", "", "/log .* in sleep"),
    "behind tee": ("os.system('sleep 999 | tee log &')", "", "/log .* in tee"),
    "shell at work": (
        "os.system('sh -c \"exec 3>>log; sleep 999 3>&-; :\" &')",
        "",
        "/log .* in sh",
    ),
    "named pipe": (
        "os.mkfifo(fifo := rank.scratch / 'fifo'); pipe = open(fifo, 'r+b', 0)",
        "",
        "/fifo .* reads this pipe",
    ),
    "spawned worker": (
        WORKS.format(method="spawn", opens="log = open('log', 'a')", given="{'link': its_end}"),
        ASKS,
        "/log .* in python",
    ),
    "library of a fork": (
        f"if not os.fork():\n{textwrap.indent(GZ_OPENS, ' ')}\n os.mkdir('ready'), time.sleep(999)",
        "while not os.path.exists('ready'): time.sleep(0.01)",
        "/log .* in python",
    ),
    "above a stream": ("log = open('log.zst', 'wb')", "", "/log.zst .* its format"),
    "by its start": ("log = open('log', 'wb')", "log.write(b'BZh9')", "/log .* its format"),
    "one stream only": (
        "import lzma; log = lzma.open('log', 'wb', format=lzma.FORMAT_ALONE)",
        "log.write(b'.')",
        "/log is still open",
    ),
    "stream of tar": ("import tarfile; log = tarfile.open('log', 'w|')", "", "/log is still open"),
    "member of an archive": (
        "import zipfile; member = (archive := zipfile.ZipFile('log', 'w')).open('a', 'w')",
        "",
        "/log is still open",
    ),
}


@pytest.mark.parametrize("kind", REFUSED)
def test_what_may_hold_bytes_fails_its_first_step(cluster, tmp_path, kind):
    start, step, name = REFUSED[kind]
    with pytest.raises(lockstep.RunFailed, match=rf"(?s)step 0.*{name}.*rank\.keep_open"):
        sizes(cluster, tmp_path, start, step)


EXTENSION = """#include <Python.h>
typedef struct { PyObject_HEAD PyObject *stream; } Writer;
static PyObject *take(PyObject *self, PyObject *stream) {
    ((Writer *)self)->stream = Py_NewRef(stream);
    return Py_NewRef(self);
}
static PyMethodDef methods[] = {{"write", take, METH_O}, {"close", take, METH_O}, {0}};
static PyType_Slot slots[] = {{Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"packer.Writer", sizeof(Writer), .slots = slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "packer"};
PyMODINIT_FUNC PyInit_packer(void) {
    PyObject *module = PyModule_Create(&definition);
    return PyModule_AddObject(module, "Writer", PyType_FromSpec(&spec)), module;
}"""


@pytest.mark.parametrize("place", ["writer = {}", "rank.writers = dict(first={})"])
def test_a_compiled_package_may_not_keep_a_stream(cluster, tmp_path, place):
    (folder := tmp_path / "site-packages").mkdir()
    command = ["cc", "-xc", "-", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}"]
    subprocess.run([*command, "-o", folder / "packer.so"], input=EXTENSION, text=True, check=True)
    start = f"sys.path.append({str(folder)!r}); import packer\n"
    start += place.format("packer.Writer().write(open('log', 'wb'))")
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*/log .* a library that has it"):
        sizes(cluster, tmp_path, start, "")


LIBRARY = """#include <stdio.h>
static FILE *file;
void begin(void) { file = fopen("log", "w"); }
void put(const char *text) { fputs(text, file); }"""


@pytest.mark.parametrize(
    ("name", "text", "passes"),
    [
        ("own.so", "", True),
        ("libother.so.1", "line\n", True),
        ("libother.so.1", "", False),
        ("libother.so.1", "half a line", False),
        ("libother.so.1", "\1\n", False),
    ],
)
def test_an_unknown_library_may_keep_only_a_log_open(cluster, tmp_path, name, text, passes):
    command = ["cc", "-xc", "-", "-shared", "-fPIC", f"-Wl,-soname,{name}", "-o", tmp_path / name]
    subprocess.run(command, input=LIBRARY, text=True, check=True)
    start, step = f"(it := ctypes.CDLL('./{name}')).begin()", f"it.put({text.encode()})"
    if passes:
        assert sizes(cluster, tmp_path, start, step) == [n * len(text) for n in range(3)]
    else:
        with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*/log is still open"):
            sizes(cluster, tmp_path, start, step)


@pytest.mark.parametrize(
    "start",
    [
        "log = open('log', 'wb')",
        "import ase.io; log = ase.io.Trajectory('dump', 'w')",
        """from mpi4py import MPI; import lammps
(it := lammps.lammps(cmdargs=["-log", "none", "-screen", "none"])).commands_list(
    ["region r block 0 1 0 1 0 1", "create_box 1 r", "dump d all dcd 99 dump.dcd"])""",
    ],
    ids=["Python", "ASE", "LAMMPS"],
)
def test_a_dump_may_await_its_first_frame(cluster, tmp_path, start):
    pytest.importorskip("ase"), pytest.importorskip("lammps")
    assert sizes(cluster, tmp_path, start, "", mpi="MPI" in start) == [0] * 3


def test_what_may_hold_bytes_fails_the_last_step_too(cluster, tmp_path):
    step = f"if step.number == 2:\n{textwrap.indent(GZ_OPENS, ' ')}"
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 2.*/log is still open"):
        sizes(cluster, tmp_path, "", step)


def test_and_if_the_program_has_opened_it_while_it_loaded(cluster, tmp_path):
    code = (
        f"import ctypes\n{GZ_OPENS}\ndef main(rank): [step.save('x', 0) for step in rank.steps()]"
    )
    path = gang(tmp_path, code.replace('b"log"', 'bytes(HERE / "log")'), mpi=False)
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*/log is still open"):
        cluster.submit(path).wait()


def test_a_rank_may_promise_to_flush_a_file_or_to_feed_only_a_calculator(cluster, tmp_path):
    start = f"""{GZ_OPENS}
child = subprocess.Popen(["sed", "-u", ""], stdin=-1, stdout=-1, bufsize=0)
rank.keep_open("log"), rank.keep_open("sed")"""
    step = """child.stdin.write(b".\\n")
zlib.gzputs(file, child.stdout.readline()), zlib.gzflush(file, 2)"""
    first, second, third = sizes(cluster, tmp_path, start, step)
    assert first < second < third


def test_what_holds_no_output_may_stay_open(cluster, tmp_path):
    start = """import fcntl, tempfile
from multiprocessing import shared_memory
libc = ctypes.CDLL(None)
mapped, memory = np.memmap("map", "u1", "w+", shape=9), shared_memory.SharedMemory(None, True, 9)
fcntl.flock(libc.open(b"cache.lock", os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX)
libc.open(b"/dev/null", os.O_WRONLY), libc.tmpfile(), libc.creat(bytes(rank.scratch / "a"), 0o600)
tempfile.mkstemp(dir=".")
spooled, manager = tempfile.SpooledTemporaryFile(9), multiprocessing.Manager()"""
    assert sizes(cluster, tmp_path, start, "assert not spooled._rolled") == [0] * 3


def test_a_thread_may_open_and_close_files_as_a_step_ends(cluster, tmp_path):
    start = """import gzip, threading
def write(opens):
    while rank.first_step == 0 and not os.path.exists("over"):
        with opens(f"of {opens.__module__}", "wb") as file:
            file.write(b"text")
for each in (open, gzip.open):
    threading.Thread(target=write, args=[each]).start()"""
    step = "step.number == 199 and os.mkdir('over')"
    assert sizes(cluster, tmp_path, start, step, steps=200) == [0] * 200


def test_a_file_of_h5py_may_stay_open(cluster, tmp_path):
    pytest.importorskip("h5py")
    start = "import h5py; rank.log = h5py.File('log', 'w')"
    first, second, third = sizes(
        cluster, tmp_path, start, "rank.log[str(step.number)] = range(999)"
    )
    assert first < second < third


@pytest.mark.usefixtures("inline_in_a_child")
def test_an_inline_rank_may_keep_a_file_of_mpi_open(tmp_path):
    pytest.importorskip("mpi4py")
    code = """
    def main(rank):
        from mpi4py import MPI
        log = MPI.File.Open(MPI.COMM_WORLD, str(HERE / "log"), MPI.MODE_CREATE | MPI.MODE_WRONLY)
        for step in rank.steps():
            log.Write_ordered(b"."), step.save("x", 0)
        log.Close()
    """
    assert len([*lockstep.run_inline(gang(tmp_path, code))]) == 3
    assert (tmp_path / "log").read_text() == "." * 6


def test_a_pipe_that_is_cut_with_bytes_left_fails_the_run(cluster, tmp_path):
    start = FEEDS.format("exec cat > log", None) + "; child.kill(); child.wait()"
    with pytest.raises(lockstep.RunFailed, match="feeds through a pipe has ended"):
        sizes(cluster, tmp_path, start, "child.stdin.write('.')")


def test_a_confined_rank_is_checked_too(hosts, tmp_path):
    code = """
    import multiprocessing
    def main(rank):
        log, pool = open("/dev/stdout", "w"), multiprocessing.Pool(1)
        for step in rank.steps():
            child = step.number and subprocess.Popen(["sort"], stdin=-1)
            step.save("x", 0)
    """
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 1.*sort still reads"):
        hosts.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()


C_STEPS = """chdir("{folder}"); {start};
for (long step = lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); step++) {{
    FILE *same = fopen("log", "r");
    x = same ? fseek(same, 0, SEEK_END), ftell(same) : 0;
    {step};
    lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
}}
{end};
return MPI_Finalize();"""


def c_sizes(cluster, folder, start, step, end="", **options):
    pytest.importorskip("mpi4py")
    body = C_STEPS.format(folder=folder, start=start, step=step, end=end)
    return [x for (x,) in values(cluster.submit(compiled(folder, body, ranks=1, **options)))]


def test_a_compiled_program_may_keep_its_file_open(cluster, tmp_path):
    start, step = 'FILE *log = fopen("log", "w")', 'fputs(".", log)'
    assert c_sizes(cluster, tmp_path, start, step) == [0, 1, 2]


@pytest.mark.parametrize("options", [{}, {"mpi": OPEN_MPI}], ids=["MPICH", "Open MPI"])
def test_and_one_of_mpi(cluster, tmp_path, options):
    if options and not OPEN_MPI:
        pytest.skip("LOCKSTEP_TEST_OPEN_MPI names no installation")
    start = """MPI_File log;
    MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &log)"""
    step = 'MPI_File_write_all(log, ".", 1, MPI_CHAR, MPI_STATUS_IGNORE)'
    assert c_sizes(cluster, tmp_path, start, step, "MPI_File_close(&log)", **options) == [0, 1, 2]


@pytest.mark.parametrize(
    "start", ['popen("gzip >> log", "w")', 'mkstemp((char[]){"logXXXXXX"})'], ids=["pipe", "bare"]
)
def test_but_no_other(cluster, tmp_path, start):
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*/log\w* is still open"):
        c_sizes(cluster, tmp_path, start, "")


@pytest.mark.skipif(not OPEN_MPI, reason="LOCKSTEP_TEST_OPEN_MPI names no installation")
@pytest.mark.parametrize("opens", ["n = 77; open(n", "open(newunit=n"], ids=["number", "newunit"])
def test_a_unit_of_fortran_may_stay_open(cluster, tmp_path, opens):
    (tmp_path / "code.f90").write_text(f"""program code
    use lockstep
    integer :: n, first
    {opens}, file="log")
    first = lockstep_init()
    do while (iand(lockstep_begin_step(), LOCKSTEP_STOP) == 0)
        call execute_command_line("stat -c %s log >> sizes")
        write(n, "(a)") "."
        call lockstep_end_step()
    end do
    end""")
    sources = [lockstep.include_folder() / "lockstep.f90", "code.f90"]
    variables = os.environ | {"PATH": f"{OPEN_MPI}/bin:{os.environ['PATH']}"}
    subprocess.run(["mpifort", *sources, "-o", "code"], cwd=tmp_path, env=variables, check=True)
    code = "def main(rank): os.chdir(HERE), rank.execute(['./code'])\ndef analyse(step): ..."
    cluster.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()
    assert (tmp_path / "sizes").read_text().split() == [*"024"]


@pytest.mark.parametrize("command", ["./code | tee log", "timeout 999 ./code > log"])
def test_a_wrapper_may_send_the_output_to_a_file(cluster, tmp_path, command):
    pytest.importorskip("mpi4py")
    step = 'setvbuf(stdout, NULL, _IOFBF, 0), printf(".")'
    compiled(tmp_path, C_STEPS.format(folder=tmp_path, start="", step=step, end=""))
    code = f"def main(rank): os.chdir(HERE), rank.execute(['bash', '-c', {command!r}])"
    assert values(cluster.submit(gang(tmp_path, code, ranks=1))) == [[0], [1], [2]]


def test_a_marker_of_an_earlier_release_holds_its_run_back(tmp_path):
    listed = [(b"/home/log.gz", b".lockstep-unfinished-1")]
    markers.require_none(listed, tmp_path)
    (tmp_path / ".lockstep-unfinished-1").touch()
    with pytest.raises(lockstep.ProgramError, match=r"log\.gz may lack output"):
        markers.require_none(listed, tmp_path)


def test_a_program_with_a_sanitizer_runs_behind_the_preloaded_library(cluster, tmp_path):
    (tmp_path / "code.c").write_text(
        '#include <stdio.h>\nint main() { fputc(46, fopen("log", "a")); }'
    )
    subprocess.run(["cc", "-fsanitize=address", "code.c"], cwd=tmp_path, check=True)
    step = "subprocess.run('./a.out', env={}, check=True)"
    assert sizes(cluster, tmp_path, "", step) == [0, 1, 2]
