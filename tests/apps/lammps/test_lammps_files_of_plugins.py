"""A plugin's file gets each byte once, or the script is refused."""

import gzip

import pytest

import lockstep
from benchmarks.lammps import differential
from tests.apps.lammps import test_lammps_gang

pytest.importorskip("lammps")
apart, run = test_lammps_gang.apart, test_lammps_gang.run

SCRIPT = (
    "plugin load {}; lattice sc 0.1; region box block 0 3 0 3 0 3; create_box 1 box; "
    "create_atoms 1 box; mass 1 1; pair_style zero 2.5; pair_coeff * *; fix 1 all w; run 30"
)


@pytest.fixture
def files(run, tmp_path):
    def files(**code):
        code = dict.fromkeys(("GLOBAL", "OPEN", "WRITE", "CLOSE"), "") | code
        flags = [f"-D{name}={text}" for name, text in code.items()]
        plugin = test_lammps_gang.compile_plugin("writing.cpp", tmp_path / "a.so", *flags)
        return differential.joined(run(SCRIPT.format(plugin), 1)).files

    return files


def lines_until(last):
    return b"".join(b"%d\n" % each for each in range(1, last + 1))


@pytest.mark.parametrize("ends", ["exit(1)", 'error->one(FLERR, "no")', "*(volatile int *)0 = 0"])
def test_a_failure_keeps_what_a_styles_own_stream_holds(files, ends):
    found = files(OPEN='stream.open("o.txt")', WRITE=f"stream << line; if (now == 25) {ends}")
    assert found["o.txt"] == lines_until(25)


def test_a_compressed_file_gets_what_a_destructor_writes(files):
    found = files(
        OPEN='gz = gzopen("o.gz", "wb")',
        WRITE="gzwrite(gz, line.data(), line.size())",
        CLOSE='gzwrite(gz, "end", 3), gzclose(gz)',
    )
    assert gzip.decompress(found["o.gz"]) == lines_until(30) + b"end"


def test_what_a_global_object_writes_at_its_start_is_there_once(files):
    found = files(
        GLOBAL='std::ofstream out("o.txt", std::ios::app); auto &_ = out << "head" << std::flush',
        WRITE="out << line",
    )
    assert found["o.txt"] == b"head" + lines_until(30)


@pytest.mark.parametrize(
    "call",
    [
        'creat("o.txt", 0666)',
        'openat(AT_FDCWD, "o.txt", O_CREAT | 1, 0666)',
        'freopen("o.txt", "w", stdout)',
        'fdopen(fileno(fopen("o.txt", "w")), "w")',
    ],
)
def test_a_file_that_a_snapshot_cannot_open_again_is_refused(files, call):
    with pytest.raises(lockstep.ProgramError, match=f"calls `{call.partition('(')[0]}"):
        files(OPEN=call)


def test_a_style_may_keep_a_streams_descriptor(files):
    found = files(
        OPEN='FILE *first = fopen("a", "w"); fd = fileno(fopen("o.txt", "w")), fclose(first)',
        WRITE="::write(fd, line.data(), line.size())",
    )
    assert found["o.txt"] == lines_until(30)


def test_a_descriptor_serves_a_compressor_and_may_be_closed(files):
    found = files(
        OPEN='fd = fileno(popen("gzip > \\"o.gz\\"", "w"))',
        WRITE='dprintf(fd, "%s", line.c_str())',
        CLOSE="::close(fd)",
    )
    assert gzip.decompress(found["o.gz"]) == lines_until(30)


@pytest.mark.parametrize(
    ("opens", "reads"),
    [
        ('fd = fileno(fopen("in.test", "r"))', "::read(fd, &c, 1)"),
        ('in.rdbuf()->pubsetbuf(0, 0), in.open("in.test")', "in.get(c)"),
    ],
    ids=["descriptor", "C++"],
)
def test_reading_that_passes_the_stream_by_keeps_its_place(files, tmp_path, opens, reads):
    found = files(
        GLOBAL="std::ifstream in",
        OPEN=f'{opens}, file = fopen("o.txt", "w")',
        WRITE=f"char c; {reads}; fputc(c, file)",
    )
    assert found["o.txt"] == (tmp_path / "in.test").read_bytes()[:30]


def test_a_number_that_is_no_streams_is_refused(files):
    """An image of 0.9.2 may hold one."""
    with pytest.raises(lockstep.ProgramError, match="`write` with the descriptor 700"):
        files(OPEN='::write(700, "text", 4)')


def test_a_plugin_is_refused_if_a_stream_cannot_have_its_number(files):
    with pytest.raises(lockstep.ProgramError, match="may keep the descriptor 991"):
        files(OPEN='fcntl(1, F_DUPFD, 991); for (int n = 0; n < 33; n++) fopen("/dev/null", "w")')


def test_other_files_leave_the_numbers_to_the_streams(files):
    found = files(
        OPEN='fd = fileno(fopen("o.txt", "w"))',
        WRITE='::write(fd, line.data(), line.size()); fclose(fopen("a", "w")); '
        "if (now == 1) for (int n = 0; n < 32; n++) fcntl(1, F_DUPFD, 992)",
    )
    assert found["o.txt"] == lines_until(30)


def test_thread_local_variables_go_on_in_another_process(files):
    found = files(
        GLOBAL='thread_local int count = 100; thread_local std::string text = "a"',
        OPEN='file = fopen("o.txt", "w")',
        WRITE='if (now == 3) text += "b"; if (++count == 130) fputs(text.c_str(), file)',
    )
    assert found["o.txt"] == b"ab"
