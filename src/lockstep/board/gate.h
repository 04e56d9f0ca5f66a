/* A gate stands between a row's worker and its core. See journal/lending-cores.md.

   While a gang's rank is the core's *host*, the worker is its *guest*: it runs only during a loan,
   which a waiting rank grants and a timer ends. Each side sleeps while the other has the core.
   A host that is another task grants no loans. Only Lockstep's own tasks become guests.
   This file is what the two sides share: guest.h has the worker's, and lending.c the rank's. */

#include <limits.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define GATE_SIGNAL (SIGRTMAX - 3)

enum {                     /* The fields of a gate's word, and who writes each. */
    GATE_HOSTED = 1,       /* The agent, for the core's host. */
    GATE_AWAKE = 2,        /* The worker. It sets this only while `gate_is_open`. */
    GATE_BARRED = 4,       /* The agent, while it stops the run. No loan begins. */
    GATE_LENDER_1 = 8,     /* The lender's row, plus one. It sets that, and the worker clears it. */
    GATE_REQUEST = 1 << 16, /* A count: the agent adds its requests, and the worker takes them off. */
    GATE_LENDER = GATE_REQUEST - GATE_LENDER_1,
};

typedef struct {
    _Atomic uint32_t word;
    int32_t process;
    int32_t cpu;         /* To which a lender has bound the worker, plus one. 0 is its row's own. */
    int16_t has_company; /* This request has threads or children, which its sleep would not stop. */
    int16_t has_refused; /* Some request could not be suspended. */
    _Atomic int32_t is_lender_awake;
    int32_t loan_ns;
    int64_t shut_at_ns;   /* Since when its request has waited. */
    int64_t suspended_ns; /* For how long it has, in all. */
} __attribute__((aligned(64))) Gate;

/* The kernel may preempt one side as it wakes the other, and both would then want the core. This
   lets the first get to sleep. It returns false once that seems to have died or been stopped. */
static inline int gate_give_way(int tries) {
    if (tries < 2) syscall(SYS_sched_yield);
    else nanosleep(&(struct timespec){.tv_nsec = 10000}, NULL);  /* A yield is only a hint. */
    return tries < 100;
}

static inline int gate_is_open(uint32_t word) {
    return word >= GATE_REQUEST && (!(word & GATE_HOSTED) || word & GATE_LENDER);
}

static inline void gate_wait(Gate *gate, uint32_t word) {
    syscall(SYS_futex, &gate->word, FUTEX_WAIT, word, NULL);
}

static inline void gate_wake(Gate *gate) { syscall(SYS_futex, &gate->word, FUTEX_WAKE, INT_MAX); }

/* Whether the worker still runs from before its core had a host. If so, it is told to stop. */
static inline int gate_evict(Gate *gate, int process) {
    uint32_t word = gate->word;
    if (!(word & GATE_AWAKE) || gate_is_open(word)) return 0;
    if (!gate->has_company) syscall(SYS_tgkill, process, process, GATE_SIGNAL);
    return 1;
}
