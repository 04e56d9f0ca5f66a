"""A step that leaves a timer running fails, since its handler may have yet to write."""

import subprocess

import pytest

import lockstep
from tests.gang.programs import gang, values
from tests.gang.test_open_files import sizes

HANDLES = 'signal.signal(signal.SIGALRM, lambda *_: open("log", "ab", 0).write(b"."))'
IGNORES = "signal.signal({}, lambda *_: 0)"
LEFT = {
    "alarm": (HANDLES, "signal.alarm(999)"),
    "interval": (HANDLES, "signal.setitimer(signal.ITIMER_REAL, 999, 999)"),
    "in place of the run's": (f"{HANDLES}, signal.alarm(999)", "signal.alarm(999)"),
    "blocked": ("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])", "signal.alarm(999)"),
    "by a job": (
        f"import threading\n{HANDLES}",
        "threading.Timer(0.3, signal.alarm, [999]).start()",
    ),
}


@pytest.mark.parametrize("kind", LEFT)
def test_a_step_that_leaves_an_alarm_fails_with_the_remedy(cluster, tmp_path, kind):
    said = r"(?s)step 0.*cancel it within the step.*rank.keep_open\(signal.SIGALRM\)"
    with pytest.raises(lockstep.RunFailed, match=said):
        sizes(cluster, tmp_path, *LEFT[kind])


def test_it_may_wait_for_its_alarm(cluster, tmp_path):
    step = """signal.setitimer(signal.ITIMER_REAL, 0.05)
while os.path.getsize("log") == step.number: time.sleep(0.01)"""
    assert sizes(cluster, tmp_path, HANDLES, step) == [0, 1, 2]


HARMLESS = {
    "cancelled": (HANDLES, "signal.alarm(999), signal.alarm(0)"),
    "without a handler": ("", "signal.alarm(999)"),
    "the run's": (f"{HANDLES}, signal.alarm(999)", "0"),
    "promised": (f"{HANDLES}, rank.keep_open(signal.SIGALRM)", "signal.alarm(999)"),
    "a profiler's, by the clock": (
        IGNORES.format("signal.SIGALRM") + ", signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)",
        "time.sleep(0.03)",
    ),
    "a profiler's, by CPU time": (
        IGNORES.format("signal.SIGPROF"),
        "signal.setitimer(signal.ITIMER_PROF, 0.01, 0.01)",
    ),
}


@pytest.mark.parametrize("kind", HARMLESS)
def test_watchdogs_and_profilers_keep_working(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, *HARMLESS[kind]) == [0] * 3


NATIVE = """#include <lockstep.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
void handle(int number) {}
void call(union sigval value) {}
timer_t made(clockid_t clock, int how) {
    struct sigevent event = {.sigev_notify = how, .sigev_signo = SIGUSR1};
    timer_t timer;
    event.sigev_notify_function = call, timer_create(clock, &event, &timer);
    return timer;
}
void set(timer_t timer, int s) { timer_settime(timer, 0, &(struct itimerspec){{}, {s}}, 0); }
int main() {
    signal(SIGALRM, handle), signal(SIGUSR1, handle);
    timer_t timer = made(CLOCK_MONOTONIC, SIGEV_SIGNAL);
    FILE *log = fopen("log", "w");
    %s;
    for (lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); lockstep_end_step()) {
        double x = lseek(fileno(log), 0, SEEK_END);
        lockstep_put("x", &x, "f8", 0, 0), fputc('.', log), %s;
    }
}"""


def native(cluster, folder, start, step):
    (folder / "code.c").write_text(NATIVE % (start, step))
    command = ["cc", "code.c", "-o", "code", "-pthread", "-lrt", f"-I{lockstep.include_folder()}"]
    subprocess.run(command, cwd=folder, check=True)
    code = "def main(rank): os.chdir(HERE), rank.execute(['./code'])"
    return values(cluster.submit(gang(folder, code, ranks=1, mpi=False)))


@pytest.mark.parametrize(
    ("step", "name"),
    [
        ("alarm(999)", "signal.SIGALRM"),
        ("set(timer, 999)", "signal.SIGUSR1"),
        ("set(made(CLOCK_REALTIME, SIGEV_THREAD), 999)", "32"),
    ],
)
def test_a_compiled_programs_timers_count_too(cluster, tmp_path, step, name):
    with pytest.raises(lockstep.RunFailed, match=rf"(?s)step 0.*rank.keep_open\({name}\)"):
        native(cluster, tmp_path, "", step)


@pytest.mark.parametrize(
    ("start", "step"),
    [
        ("alarm(999), set(timer, 999)", "0"),
        ("", "set(timer, 999), set(timer, 0)"),
        ("", "set(made(CLOCK_PROCESS_CPUTIME_ID, SIGEV_SIGNAL), 999)"),
        ("", "set(made(CLOCK_MONOTONIC, SIGEV_NONE), 999)"),
    ],
)
def test_unless_they_owe_the_step_nothing(cluster, tmp_path, start, step):
    assert native(cluster, tmp_path, start, step) == [[0], [1], [2]]
