// Keeps the baton's signal from ending a rank's sleeps and polls early, which no SA_RESTART does.
// Each is made in slices with that signal blocked, and the baton passes between them. Any other
// signal stays pending meanwhile, and ends the call as it would have.
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "native.h"

#define SECOND_NS INT64_C(1000000000)
#define MILLISECOND_NS INT64_C(1000000)
#define FOR_EVER (INT64_MAX / 2)

typedef struct {
    sigset_t before, during;
    int64_t until_ns;
    struct timespec slice;
} Wait;

static int is_valid(const struct timespec *time) {
    return !time || (time->tv_sec >= 0 && time->tv_nsec >= 0 && time->tv_nsec < SECOND_NS);
}

static int64_t ns_of(const struct timespec *time) {
    return !time || time->tv_sec >= FOR_EVER / SECOND_NS ? FOR_EVER : time->tv_sec * SECOND_NS + time->tv_nsec;
}

static struct timespec left_of(const Wait *wait, int64_t most_ns) {
    int64_t ns = wait->until_ns - lockstep_now_ns();
    ns = ns < 0 ? 0 : ns < most_ns ? ns : most_ns;
    return (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
}

static void begin(Wait *wait, int64_t limit_ns, const sigset_t *mask) {
    sigfillset(&wait->during);
    pthread_sigmask(SIG_BLOCK, &wait->during, &wait->before);
    wait->during = mask ? *mask : wait->before;
    sigaddset(&wait->during, BATON_SIGNAL);
    wait->until_ns = lockstep_now_ns() + limit_ns;
    wait->slice = left_of(wait, lockstep_baton_slice_ns());
}

// After each slice, with what that has returned.
static int goes_on(Wait *wait, int result) {
    if (result || lockstep_now_ns() >= wait->until_ns) {
        pthread_sigmask(SIG_SETMASK, &wait->before, NULL);
        return 0;
    }
    lockstep_baton_end_slice();
    wait->slice = left_of(wait, lockstep_baton_slice_ns());
    return 1;
}

int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *mask) {
    NEXT(ppoll);
    if (!lockstep_baton_is_timed() || !is_valid(limit)) return next(fds, count, limit, mask);
    Wait wait;
    int result;
    begin(&wait, ns_of(limit), mask);
    while (goes_on(&wait, result = next(fds, count, &wait.slice, &wait.during))) continue;
    return result;
}

// A library polls with no time limit at all in each of its own waits, so that must be cheap.
#define AT_ONCE(call) (lockstep_baton_is_timed() ? TEMP_FAILURE_RETRY(call) : call)

int poll(struct pollfd *fds, nfds_t count, int ms) {
    NEXT(poll);
    if (!ms || !lockstep_baton_is_timed()) return AT_ONCE(next(fds, count, ms));
    return ppoll(fds, count, ms < 0 ? NULL : &(struct timespec){ms / 1000, ms % 1000 * MILLISECOND_NS}, NULL);
}

int __poll_chk(struct pollfd *fds, nfds_t count, int ms, size_t room) {
    NEXT(__poll_chk);
    return room / sizeof *fds < count ? next(fds, count, ms, room) : poll(fds, count, ms);
}

int epoll_pwait(int fd, struct epoll_event *events, int count, int ms, const sigset_t *mask) {
    NEXT(epoll_pwait);
    if (!ms || !lockstep_baton_is_timed()) return AT_ONCE(next(fd, events, count, ms, mask));
    Wait wait;
    int result;
    begin(&wait, ms < 0 ? FOR_EVER : ms * MILLISECOND_NS, mask);
    do result = next(fd, events, count, wait.slice.tv_nsec / MILLISECOND_NS ?: 1, &wait.during);
    while (goes_on(&wait, result));
    return result;
}

int epoll_wait(int fd, struct epoll_event *events, int count, int ms) {
    NEXT(epoll_wait);
    return lockstep_baton_is_timed() ? epoll_pwait(fd, events, count, ms, NULL) : next(fd, events, count, ms);
}

int pselect(int count, fd_set *reads, fd_set *writes, fd_set *errors, const struct timespec *limit,
            const sigset_t *mask) {
    NEXT(pselect);
    if (!lockstep_baton_is_timed() || !is_valid(limit) || count < 0 || count > FD_SETSIZE)
        return next(count, reads, writes, errors, limit, mask);
    fd_set *sets[] = {reads, writes, errors}, asked[3];
    size_t nbytes = (count + NFDBITS - 1) / NFDBITS * sizeof(long);
    for (int at = 0; at < 3; at++)
        if (sets[at]) memcpy(asked + at, sets[at], nbytes);
    Wait wait;
    int result;
    begin(&wait, ns_of(limit), mask);
    while (goes_on(&wait, result = next(count, reads, writes, errors, &wait.slice, &wait.during)))
        for (int at = 0; at < 3; at++)
            if (sets[at]) memcpy(sets[at], asked + at, nbytes);
    return result;
}

int select(int count, fd_set *reads, fd_set *writes, fd_set *errors, struct timeval *limit) {
    NEXT(select);
    if (!lockstep_baton_is_timed() || (limit && (limit->tv_usec < 0 || limit->tv_usec > INT_MAX)))
        return next(count, reads, writes, errors, limit);
    if (!limit) return pselect(count, reads, writes, errors, NULL, NULL);
    struct timespec time = {limit->tv_sec + limit->tv_usec / 1000000, limit->tv_usec % 1000000 * 1000};
    Wait wait = {.until_ns = lockstep_now_ns() + ns_of(&time)};
    int result = pselect(count, reads, writes, errors, &time, NULL);
    time = left_of(&wait, FOR_EVER);
    TIMESPEC_TO_TIMEVAL(limit, &time);
    return result;
}

// It really sleeps, since that is how `stragglers.py` tells a pause from a hang.
int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    NEXT(clock_nanosleep);
    static __typeof__(ppoll) *_Atomic take_signals;
    int is_wall = clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME;
    if (!lockstep_baton_is_timed() || !is_wall || !time || !is_valid(time)) return next(clock, flags, time, left);
    if (!take_signals) take_signals = dlsym(RTLD_NEXT, "ppoll");
    struct timespec from = {0}, no_time = {0};
    if (flags & TIMER_ABSTIME) clock_gettime(clock, &from);
    Wait wait;
    int result, error = errno;
    begin(&wait, ns_of(time) - ns_of(&from), NULL);
    do next(CLOCK_MONOTONIC, 0, &wait.slice, NULL);
    while (goes_on(&wait, result = take_signals(NULL, 0, &no_time, &wait.during)));
    if (result && left && !(flags & TIMER_ABSTIME)) *left = left_of(&wait, FOR_EVER);
    errno = error;
    return result ? EINTR : 0;
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    NEXT(nanosleep);
    if (!lockstep_baton_is_timed()) return next(time, left);
    int error = clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
    return error ? errno = error, -1 : 0;
}

int usleep(useconds_t time) { return nanosleep(&(struct timespec){time / 1000000, time % 1000000 * 1000}, NULL); }

unsigned sleep(unsigned seconds) {
    struct timespec time = {seconds};
    return nanosleep(&time, &time) ? time.tv_sec : 0;
}

int pause(void) {
    NEXT(pause);
    return lockstep_baton_is_timed() ? ppoll(NULL, 0, NULL, NULL) : next();
}
