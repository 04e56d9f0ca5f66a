"""A rank's C++ streams are flushed with each step, whoever has written to them."""

import shutil
import subprocess

import pytest

import lockstep
from tests.gang.programs import gang, values

pytestmark = [
    pytest.mark.skipif(not shutil.which("c++"), reason="needs a C++ compiler"),
]

PROGRAM = """#include <atomic>
#include <csignal>
#include <fstream>
#include <iostream>
#include <thread>
#include <lockstep.h>
int main() {
    %s;
    for (lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); lockstep_end_step()) {
        double x = std::ifstream("log", std::ios::ate).tellg();
        %s;
        lockstep_put("x", &x, "f8", 0, 0);
    }
    %s;
}"""
DERIVED = """struct Log : private std::filebuf, public std::ostream {
    Log() : std::ostream(this) { open("log", std::ios::out); }
} out"""
OPENS = 'std::ofstream out("log")'


def sizes(cluster, folder, start, step, end="", options="", steps=3):
    """Of the file `log`, as each step begins."""
    (folder / "code.cpp").write_text(PROGRAM % (start, step, end))
    flags = [f"-I{lockstep.include_folder()}", "-O1", "-pthread", *options.split()]
    subprocess.run(["c++", *flags, "code.cpp", "-o", "code"], cwd=folder, check=True)
    code = "def main(rank): os.chdir(HERE), rank.execute(['sh', '-c', './code > log'])"
    return [x for (x,) in values(cluster.submit(gang(folder, code, 1, steps, mpi=False)))]


@pytest.mark.parametrize(
    ("start", "step", "options"),
    [
        (OPENS, "out.put('.')", "-static-libstdc++ -s -no-pie -fno-pic"),
        (OPENS, 'std::thread([&] { out << "."; }).join()', ""),
        ("std::ios::sync_with_stdio(false)", 'std::cout << "."', ""),
        (DERIVED, 'out << "."', "-fno-rtti"),
    ],
    ids=["stripped", "thread", "cout", "derived"],
)
def test_each_step_s_characters_are_in_the_file(cluster, tmp_path, start, step, options):
    assert sizes(cluster, tmp_path, start, step, options=options) == [0, 1, 2]


def test_a_stream_that_has_moved_since_its_last_write_fails_its_step(cluster, tmp_path):
    step = 'std::ofstream out("log", std::ios::app); out << "."; outs[n++] = std::move(out)'
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*/log is still open"):
        sizes(cluster, tmp_path, "std::ofstream outs[3]; int n = 0", step)


def test_a_stream_that_cannot_encode_a_character_holds_up_no_other(cluster, tmp_path):
    start = f'{OPENS}; std::wofstream held("held"), flushed("flushed")'
    step = """held << L"\\u00c5", flushed << L"\\u00c5" << std::endl, out << ".";
    std::thread([&] { flushed.clear(), flushed.flush(); }).join()"""
    assert sizes(cluster, tmp_path, start, step) == [0, 1, 2]


def test_a_thread_that_is_cancelled_as_it_writes_holds_nothing_up(cluster, tmp_path):
    start = f"""{OPENS}; std::ofstream progress("/dev/null");
    std::thread writer([&] {{ for (;;) progress << "." << std::endl; }});
    pthread_cancel(writer.native_handle()), writer.join()"""
    assert sizes(cluster, tmp_path, start, 'out << "."') == [0, 1, 2]


def test_a_thread_may_write_while_its_stream_is_flushed(cluster, tmp_path):
    start = f"""{OPENS}; std::atomic<long> lines(0), limit(0);
    for (int each : {{SIGSEGV, SIGBUS, SIGABRT}})
        std::signal(each, [](int) {{ std::fopen("crashed", "w"), std::_Exit(1); }});
    std::thread writer([&] {{
        for (; limit >= 0; lines++) {{
            while (lines == limit) std::this_thread::yield();
            out << lines % 10, out.put('\\n');
        }}
    }})"""
    step = """long due = limit; x -= 2 * (due - 20000);  // A crowded machine may restart the rank.
    limit += 20000; while (lines <= due) std::this_thread::yield()"""
    found = sizes(cluster, tmp_path, start, step, "limit = -1, writer.join()", steps=20)
    assert len(found) == 20 and min(found) > 0 and not (tmp_path / "crashed").exists()
    digits = [*map(int, (tmp_path / "log").read_text().split())]
    assert digits == [line % 10 for line in range(len(digits))]
