// Shows when a process's `alarm` is due, which the kernel keeps to itself, to files/waits.py.
// Each process has a timer that never runs. /proc lists it with its value, which is that time in ns.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "native.h"

#define MARK (SIGRTMAX - 4)
#define NEVER_ENDS INT64_MAX

static _Atomic int shown = -1;

static int64_t due_ns(void) {
    struct itimerval left;
    getitimer(ITIMER_REAL, &left);
    if (timerisset(&left.it_interval) || left.it_value.tv_sec > INT32_MAX) return NEVER_ENDS;
    if (!timerisset(&left.it_value)) return 0;
    return lockstep_now_ns() + left.it_value.tv_sec * 1000000000LL + left.it_value.tv_usec * 1000;
}

static int64_t ns_of(struct timespec time) {
    return (time.tv_sec > UINT32_MAX ? UINT32_MAX : time.tv_sec) * 1000000000LL + time.tv_nsec;
}

static void show(void) {
    struct sigevent event = {.sigev_notify = SIGEV_NONE, .sigev_signo = MARK};
    int made = -1, error = errno;
    event.sigev_value.sival_ptr = (void *)due_ns();
    syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &made);
    int old = atomic_exchange(&shown, made);
    if (old >= 0) syscall(SYS_timer_delete, old);
    errno = error;
}

// A fork has no timers, and an `exec` keeps only the alarm.
static void show_anew(void) { shown = -1, show(); }
__attribute__((constructor)) static void begin(void) { show(), pthread_atfork(NULL, NULL, show_anew); }

// For files/timers.py: the earliest and the latest time at which a timer is due, and its period.
// The id -1 stands for the alarm.
void lockstep_read_timer(int id, int64_t found[3]) {
    struct itimerspec its = {0};
    struct itimerval real;
    int64_t before_ns = lockstep_now_ns();
    if (id >= 0) syscall(SYS_timer_gettime, id, &its);
    else if (!getitimer(ITIMER_REAL, &real)) {
        TIMEVAL_TO_TIMESPEC(&real.it_value, &its.it_value);
        TIMEVAL_TO_TIMESPEC(&real.it_interval, &its.it_interval);
    }
    int64_t left_ns = ns_of(its.it_value);
    found[0] = left_ns ? before_ns + left_ns : 0;
    found[1] = left_ns ? lockstep_now_ns() + left_ns : 0;
    found[2] = ns_of(its.it_interval);
}

#define SHOWN(name, ...) \
    NEXT(name); \
    __auto_type result = next(__VA_ARGS__); \
    show(); \
    return result

unsigned alarm(unsigned seconds) { SHOWN(alarm, seconds); }
useconds_t ualarm(useconds_t first, useconds_t interval) { SHOWN(ualarm, first, interval); }
int setitimer(__itimer_which_t which, const struct itimerval *new, struct itimerval *old) {
    SHOWN(setitimer, which, new, old);
}
