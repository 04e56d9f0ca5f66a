/* A bell on which one thread sleeps, and which any process may ring.

   Waking a thread on another core costs the waker 13 µs in a virtual machine, takes 30 more, and may
   stop a task there. On the waker's own core it takes 4. So a link's thread is a *guest*: whoever has
   work for it first moves it to their own core. See journal/links-on-idle-cores.md. */

#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>

enum { AWAKE, ASLEEP, WOKEN };

typedef struct {
    uint32_t rung, sleep;
    int guest; /* The sleeper's thread id, or 0 if it is to stay where it is. */
    int host;  /* The CPU to which that thread is bound, plus one, or 0. */
} Futex;

static int has_rung(Futex *bell, uint32_t seen) {
    return __atomic_load_n(&bell->rung, __ATOMIC_ACQUIRE) != seen;
}

/* Whether the bell has rung since it was `seen`, after waiting for that. */
static int bell_wait(Futex *bell, uint32_t seen, double seconds) {
    struct timespec timeout = {(time_t)seconds, (long)(seconds * SECOND_NS) % SECOND_NS};
    __atomic_store_n(&bell->sleep, ASLEEP, __ATOMIC_SEQ_CST);
    if (seconds > 0 && __atomic_load_n(&bell->rung, __ATOMIC_SEQ_CST) == seen)
        syscall(SYS_futex, &bell->rung, FUTEX_WAIT, seen, &timeout, NULL, 0);
    __atomic_store_n(&bell->sleep, AWAKE, __ATOMIC_RELAXED);
    return has_rung(bell, seen);
}

static void bell_count(Futex *bell) {
    __atomic_add_fetch(&bell->rung, 1, __ATOMIC_SEQ_CST);
}

/* After `bell_count`. */
static void bell_ring(Futex *bell) {
    uint32_t asleep = ASLEEP;
    if (__atomic_load_n(&bell->sleep, __ATOMIC_SEQ_CST) != ASLEEP ||
        !__atomic_compare_exchange_n(&bell->sleep, &asleep, WOKEN, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST))
        return;
    int guest = is_host ? bell->guest : 0, cpu = guest ? sched_getcpu() : -1;
    if (guest && bell->host != cpu + 1) {
        cpu_set_t here;
        CPU_ZERO(&here);
        CPU_SET(cpu, &here);
        sched_setaffinity(guest, sizeof here, &here);
        bell->host = cpu + 1;
    }
    syscall(SYS_futex, &bell->rung, FUTEX_WAKE, 1, NULL, NULL, 0);
    if (guest && __atomic_load_n(&bell->sleep, __ATOMIC_RELAXED) == WOKEN)
        sched_yield(); /* Or it might wait here for a whole task. */
}

/* The guest may run on all of its process's cores again. */
static void bell_roam(Futex *bell) {
    cpu_set_t all;
    if (bell->host && !sched_getaffinity(getpid(), sizeof all, &all))
        sched_setaffinity(0, sizeof all, &all);
    bell->host = is_host = 0;
}

static int thread_id(void) {
    return syscall(SYS_gettid);
}

static int is_readable(int fd, int wait_ms) {
    return poll(&(struct pollfd){fd, POLLIN}, 1, wait_ms) > 0;
}

/* Has one call of `take_arrival` give this bell, once the socket is readable. */
static int expect_arrival(int arrivals, int socket, Futex *bell) {
    struct epoll_event event = {EPOLLIN | EPOLLONESHOT, {.ptr = bell}};
    return !epoll_ctl(arrivals, EPOLL_CTL_MOD, socket, &event) ||
           !epoll_ctl(arrivals, EPOLL_CTL_ADD, socket, &event);
}

static Futex *take_arrival(int arrivals) {
    struct epoll_event event;
    return epoll_wait(arrivals, &event, 1, 0) == 1 ? event.data.ptr : NULL;
}
