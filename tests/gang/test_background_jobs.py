"""A step is saved only once the work that it has put in the background has ended."""

import itertools
import subprocess
import time

import pytest

import lockstep
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import jobs
from lockstep.worker.gang.files.waits import Work
from tests.gang.programs import gang, values
from tests.gang.test_open_files import sizes

JOB = """import time
until = time.thread_time() + 0.3
while time.thread_time() < until: pass
with open("log", "a") as log: log.write(".")"""
SHELL_JOB = "for n in $(seq 200); do /bin/true; done; printf . >> log"
FORK = "multiprocessing.get_context('fork')"
THREADS = "from concurrent.futures import ThreadPoolExecutor\npool = ThreadPoolExecutor()"

JOBS = {
    "program": ("", f"subprocess.Popen([sys.executable, '-c', {JOB!r}])"),
    "orphan": ("", f"os.system({f'({SHELL_JOB}) &'!r})"),
    "pool": (f"pool = {FORK}.Pool(2)", f"pool.apply_async(exec, [{JOB!r}, {{}}])"),
    "thread": (THREADS, f"pool.submit(exec, {JOB!r}, {{}})"),
    "thread with a stream": (
        f"{THREADS}\nlog = open('log', 'a')",
        f"pool.submit(exec, {JOB.replace(JOB.splitlines()[-1], 'log.write(chr(46))')!r}, locals())",
    ),
}


@pytest.mark.parametrize("kind", JOBS)
def test_a_job_that_has_no_file_open_yet_ends_within_its_step(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, *JOBS[kind]) == [0, 1, 2]


@pytest.mark.parametrize(
    ("start", "step"),
    [("child = {}", "0"), ("rank.keep_open('sh')", "child = child if step.number else {}")],
    ids=["since the start", "promised"],
)
def test_a_program_may_work_for_the_whole_run(cluster, tmp_path, start, step):
    spins = "subprocess.Popen('while :; do /bin/true; done', shell=True)"
    step += "\nstep.number == 2 and child.kill()"
    assert sizes(cluster, tmp_path, start.format(spins), step.format(spins)) == [0] * 3


def test_a_shell_that_hands_its_work_from_child_to_child_is_always_at_work():
    with subprocess.Popen("while :; do /bin/true; done", shell=True) as shell:
        try:
            assert all(proc.is_active(shell.pid) for _ in range(2000))
        finally:
            shell.kill()


@pytest.fixture
def waiter(monkeypatch):
    """After a start without any job. Each look takes a second."""
    monkeypatch.setattr(time, "monotonic", itertools.count().__next__)
    (waiter := jobs.Jobs(lambda _: None, "job {}".format)).wait(set)
    return waiter


def test_a_job_that_does_not_end_fails_its_step(waiter):
    with pytest.raises(lockstep.ProgramError, match="job 7 is still at work 30 s"):
        waiter.wait(lambda: {(7, Work.RUNS)})


def test_monitors_that_never_all_sleep_are_no_job(waiter):
    looks = itertools.count()
    waiter.wait(lambda: {(next(looks) % 2, Work.RUNS)})
    assert next(looks) < 10


def test_a_job_may_hand_its_work_to_another(waiter):
    looks = iter([{(1, Work.RUNS)}] * 9 + [set()] + [{(2, Work.RUNS)}] * 9 + [set()] * 2)
    waiter.wait(looks.__next__)
    assert not [*looks]


LATE = "import time; time.sleep(0.3); open('log', 'a').write('.')"
TIMED = LATE.replace("import time; time.sleep", "import threading; threading.Event().wait")
ASKS = "; threading.current_thread(); "
POLLS = f"""import queue, threading
tasks = queue.Queue()
def serve():
    while True:
        with contextlib.suppress(queue.Empty): tasks.get(timeout=9), exec({LATE!r})
threading.Thread(target=serve, daemon=True).start()"""
SLEEPERS = {
    "shell": ("", "os.system('(sleep 0.3; printf . >> log) &')"),
    "with a time limit": ("", f"subprocess.Popen([sys.executable, '-c', {TIMED!r}])"),
    "for a signal": (
        "",
        """if not os.fork():
    signal.signal(signal.SIGALRM, lambda *_: 0), signal.alarm(1), signal.pause()
    open("log", "a").write("."), os._exit(0)""",
    ),
    "pool": (f"pool = {FORK}.Pool(2)", f"pool.apply_async(exec, [{TIMED!r}, {{}}])"),
    "pool's callback": (
        f"log, pool = open('log', 'a'), {FORK}.Pool(2)",
        "pool.apply_async(time.sleep, [0.3], callback=lambda _: log.write('.'))",
    ),
    "timer": (
        "import threading; log = open('log', 'a')",
        "threading.Timer(0.3, log.write, '.').start()",
    ),
    "thread that polls since the start": (POLLS, "tasks.put(0)"),
    "thread behind its program": (
        f"{THREADS}\nlog = open('log', 'a')",
        "pool.submit(lambda: (os.system('sleep 0.3'), log.write('.')))",
    ),
    "thread that reads from a program": (
        f"{THREADS}\nlog = open('log', 'ab')",
        "child = subprocess.Popen('sleep 0.3; printf .', shell=True, stdout=-1)\n"
        "pool.submit(lambda: log.write(child.stdout.read()))",
    ),
    "unlisted thread": ("import _thread", f"_thread.start_new_thread(exec, ({LATE!r}, {{}}))"),
    "unlisted thread that asks for its name": (
        "import _thread",
        f"_thread.start_new_thread(exec, ({TIMED.replace('; ', ASKS, 1)!r}, {{}}))",
    ),
}


@pytest.mark.parametrize("kind", SLEEPERS)
def test_and_so_does_one_that_sleeps_first(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, *SLEEPERS[kind]) == [0, 1, 2]


WRITES = 'open("log", "ab", 0).write(b"."), os._exit(0)'
NEVER = "os.read(os.pipe()[0], 1)"
ALARMED = f"if not os.fork():\n    signal.signal(signal.SIGALRM, lambda *_: ({WRITES}))\n    "
EXECS = ["sh", "-c", """perl -e 'alarm 2; exec "cat"'; printf . >> log"""]
LIMITED = """if not os.fork():
    import socket, struct
    one, other = socket.socketpair()
    one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 1, 0))
    with contextlib.suppress(BlockingIOError): one.recv(1)
    """
TIMERS = {
    "alarm": f"{ALARMED}signal.alarm(2), {NEVER}",
    "interval": f"{ALARMED}signal.setitimer(signal.ITIMER_REAL, 1), {NEVER}",
    "alarm that ends a later program": f"subprocess.Popen({EXECS}, stdin=os.pipe()[0])",
    "timeout": "subprocess.Popen('timeout 1 cat; printf . >> log', shell=True, stdin=os.pipe()[0])",
    "socket": LIMITED + WRITES,
}


@pytest.mark.parametrize("kind", TIMERS)
def test_or_until_a_timer_ends_its_wait(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, "", TIMERS[kind], steps=2) == [0, 1]


@pytest.mark.parametrize(
    "before", ["signal.alarm(99), signal.alarm(0)", "signal.setitimer(0, 0.01), signal.pause()"]
)
def test_an_alarm_that_is_over_holds_no_step(cluster, tmp_path, before):
    step = f"""if not os.fork():
    import socket
    signal.signal(signal.SIGALRM, lambda *_: 0), {before}
    one, other = socket.socketpair()
    one.recv(1)"""
    step += "\nstep.number == 1 and [os.kill(each, 9) for each in children_of(os.getpid())]"
    start = "from lockstep.linux.syscalls import children_of"
    assert sizes(cluster, tmp_path, start, step, steps=2) == [0, 0]


def test_one_that_sleeps_on_fails_its_step(cluster, tmp_path):
    step = """os.system("(until [ -e over ]; do sleep 1; done; printf . >> log) &")
step.number == 1 and Path("over").touch()"""
    with pytest.raises(lockstep.RunFailed, match=r"(?s)step 0.*sh, which a rank has started"):
        sizes(cluster, tmp_path, "", step, steps=2)


NATIVE = """#include <fstream>
#include <thread>
#include <lockstep.h>
#include <pthread.h>
#include <unistd.h>
std::ofstream file("log");
void *write_late(void *) { usleep(300000), file << "."; return 0; }
int main() {
    pthread_t thread;
    for (lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); lockstep_end_step()) {
        double x = std::ifstream("log", std::ios::ate).tellg();
        lockstep_put("x", &x, "f8", 0, 0), %s;
    }
}"""


@pytest.mark.parametrize(
    "starts", ["std::thread(write_late, &x).detach()", "pthread_create(&thread, 0, write_late, 0)"]
)
def test_a_thread_of_a_compiled_program_is_a_job_too(cluster, tmp_path, starts):
    (tmp_path / "code.cpp").write_text(NATIVE % starts)
    command = ["c++", "code.cpp", "-o", "code", "-pthread", f"-I{lockstep.include_folder()}"]
    subprocess.run(command, cwd=tmp_path, check=True)
    code = "def main(rank): os.chdir(HERE), rank.execute(['./code'])"
    assert values(cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))) == [[0], [1], [2]]


CLIENT = "import socket, sys; socket.create_connection(('127.0.0.1', sys.argv[1])).recv(1)"
SERVERS = f"""import asyncio, socket, threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
step.number == 2 and os.mkdir('over')
if step.number: continue
contexts = [*map(multiprocessing.get_context, ["fork", "spawn", "forkserver"])]
pools = [each.Pool(1) for each in contexts]
executors = [ProcessPoolExecutor(1, contexts[0]), ThreadPoolExecutor()]
[each.apply(abs, [1]) for each in pools], [each.submit(abs, 1).result() for each in executors]
shared = (manager := multiprocessing.Manager()).dict()
threading.Thread(target=asyncio.new_event_loop().run_forever, daemon=True).start()
source = subprocess.Popen("yes", stdout=-1)
server = socket.create_server(("127.0.0.1", 0))
subprocess.Popen([sys.executable, "-c", {CLIENT!r}, str(server.getsockname()[1])])
line = server.accept()
rank.keep_open("sh"), subprocess.Popen("until [ -e over ]; do sleep 1; done", shell=True)"""


def test_a_step_may_start_what_only_waits_for_the_ranks(cluster, tmp_path):
    assert sizes(cluster, tmp_path, "", SERVERS) == [0] * 3


def test_a_monitor_may_sleep_since_the_start(cluster, tmp_path):
    start = "child = subprocess.Popen('until [ -e over ]; do sleep 1; done', shell=True)"
    assert sizes(cluster, tmp_path, start, "step.number == 2 and os.mkdir('over')") == [0] * 3


@pytest.mark.parametrize("pause_s", [0.3, 600])
def test_a_monitor_may_begin_by_running_a_program(cluster, tmp_path, pause_s):
    start = f"""import threading
def monitor():
    while not os.path.exists("over"): os.system("sleep 0.3"), time.sleep({pause_s})
threading.Thread(target=monitor, daemon=True).start()"""
    assert sizes(cluster, tmp_path, start, "step.number == 2 and os.mkdir('over')") == [0] * 3


def test_a_step_may_start_a_progress_bar(cluster, tmp_path):
    step = "step.number or rich.progress.Progress().start()"
    assert sizes(cluster, tmp_path, "import rich.progress", step) == [0] * 3
