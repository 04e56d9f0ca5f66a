/* A lock and a bell that work between processes, any of which may die at any moment. */

#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000L
#define SPINS 200 /* The lock is held for microseconds, and sleeping on it costs tens. */

static __thread int64_t lock_sleeps; /* How often this thread found the lock taken for long. */

static void lock_init(pthread_mutex_t *lock) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(lock, &kind);
    pthread_mutexattr_destroy(&kind);
}

/* False if a holder died, or held on for too long. Tenths of a second are counted and not timed,
   so that a pause of the whole machine costs only one. */
static int lock_take(pthread_mutex_t *lock, int tenths_max) {
    int outcome = EBUSY;
    for (int spin = 0; spin < SPINS && outcome == EBUSY; spin++)
        outcome = pthread_mutex_trylock(lock);
    for (int tenth = 0; tenth < tenths_max && (outcome == EBUSY || outcome == ETIMEDOUT); tenth++) {
        struct timespec until;
        lock_sleeps++;
        clock_gettime(CLOCK_REALTIME, &until);
        until.tv_nsec += SECOND_NS / 10;
        until.tv_sec += until.tv_nsec / SECOND_NS;
        until.tv_nsec %= SECOND_NS;
        outcome = pthread_mutex_timedlock(lock, &until);
    }
    if (outcome == EOWNERDEAD)
        pthread_mutex_unlock(lock); /* Unrepaired, so that it fails for everyone from now on. */
    return outcome == 0;
}

/* Whether the bell has rung since it was `seen`, after waiting for that. */
static int bell_wait(uint32_t *bell, uint32_t seen, double seconds) {
    struct timespec timeout = {(time_t)seconds, (long)(seconds * SECOND_NS) % SECOND_NS};
    if (seconds && __atomic_load_n(bell, __ATOMIC_ACQUIRE) == seen)
        syscall(SYS_futex, bell, FUTEX_WAIT, seen, &timeout, NULL, 0);
    return __atomic_load_n(bell, __ATOMIC_ACQUIRE) != seen;
}

static void bell_count(uint32_t *bell) {
    __atomic_add_fetch(bell, 1, __ATOMIC_RELEASE);
}

static double seconds_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static double process_seconds(void) {
    struct timespec used;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    return used.tv_sec + used.tv_nsec * 1e-9;
}

/* How often this thread has given up its core to wait for something. */
static int64_t thread_sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

/* Like `bell_wait`, but the core stays awake, and any other thread that wants it gets it. */
static int bell_watch(uint32_t *bell, uint32_t seen, double until) {
    while (__atomic_load_n(bell, __ATOMIC_ACQUIRE) == seen) {
        if (seconds_now() >= until)
            return 0;
        sched_yield();
    }
    return 1;
}

static void set_errno(int number) {
    errno = number;
}

static void bell_ring(uint32_t *bell) {
    syscall(SYS_futex, bell, FUTEX_WAKE, 1, NULL, NULL, 0);
}
