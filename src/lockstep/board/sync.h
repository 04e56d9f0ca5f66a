/* Clocks, and a lock that works between processes, any of which may die at any moment. */

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000L
/* The lock is held for microseconds, and sleeping on it costs a hundred. */
#define LOCK_SPIN_S 5e-6
#define LOCK_AWAKE_S 300e-6

#if defined(__x86_64__)
#define relax() __builtin_ia32_pause()
#else
#define relax() __asm__ volatile("" ::: "memory")
#endif

typedef struct {
    pthread_mutex_t mutex;
    /* The holder's CPU, plus one. A hint to spin on: trying the mutex would take its line away. */
    volatile int taken;
} __attribute__((aligned(64))) Lock;

static __thread int is_host;         /* This thread is bound to a core: see bell.h. */
/* It has a lock or waits for one, and so must not be suspended: see guest.h. */
static __thread volatile int is_locking;
static __thread int64_t lock_sleeps; /* How often this thread found the lock taken for long. */

static double seconds_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void lock_init(Lock *lock) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&lock->mutex, &kind);
    pthread_mutexattr_destroy(&kind);
}

/* Yields now and then, if the holder may be waiting for this very core. A guest that yields for
   nothing waits for a whole task. */
static int lock_spin(Lock *lock) {
    double began = seconds_now(), yielded = began, now;
    while ((now = seconds_now()) < began + LOCK_AWAKE_S) {
        int outcome = lock->taken ? EBUSY : pthread_mutex_trylock(&lock->mutex);
        if (outcome != EBUSY)
            return outcome;
        relax();
        if (now > yielded + LOCK_SPIN_S && (!is_host || lock->taken == sched_getcpu() + 1)) {
            sched_yield();
            yielded = now;
        }
    }
    return EBUSY;
}

/* False if a holder died, or held on for too long. Tenths of a second are counted and not timed,
   so that a pause of the whole machine costs only one. After a holder's death, glibc can leave the
   mutex taken for good, so the wait also ends once somebody has set `broken`. */
static int lock_take(Lock *lock, int tenths_max, const volatile int *broken) {
    is_locking++;
    int outcome = pthread_mutex_trylock(&lock->mutex);
    if (outcome == EBUSY)
        outcome = lock_spin(lock);
    for (int tenth = 0; tenth < tenths_max && (outcome == EBUSY || outcome == ETIMEDOUT); tenth++) {
        struct timespec until;
        if (*broken)
            break;
        lock_sleeps++;
        clock_gettime(CLOCK_REALTIME, &until);
        until.tv_nsec += SECOND_NS / 10;
        until.tv_sec += until.tv_nsec / SECOND_NS;
        until.tv_nsec %= SECOND_NS;
        outcome = pthread_mutex_timedlock(&lock->mutex, &until);
    }
    if (outcome == EOWNERDEAD)
        pthread_mutex_unlock(&lock->mutex); /* Unrepaired, so that it fails for all from now on. */
    if (outcome == 0)
        lock->taken = sched_getcpu() + 1;
    if (outcome != 0)
        is_locking--;
    return outcome == 0;
}

static void lock_release(Lock *lock) {
    lock->taken = 0;
    pthread_mutex_unlock(&lock->mutex);
    is_locking--;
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

/* How long this thread has been ready while another had its core. 0 if the kernel does not say. */
static double thread_delay_seconds(void) {
    char text[80] = {0};
    long long running_ns, delay_ns = 0;
    int fd = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
    if (fd < 0)
        return 0;
    if (read(fd, text, sizeof text - 1) > 0)
        sscanf(text, "%lld %lld", &running_ns, &delay_ns);
    close(fd);
    return delay_ns * 1e-9;
}

static void set_errno(int number) {
    errno = number;
}
