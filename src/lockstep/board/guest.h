/* The worker's and the agent's side of a gate. A task is suspended by sleeping in a signal's handler,
   so it loses no work, and needs no help from its code. */

#include <sys/stat.h>
#include <sys/wait.h>

#include "gate.h"

enum { GUEST_RETRY_NS = 50000 };

static Gate *own_gate;
static timer_t loan_timer;
static int threads_fd;
static volatile sig_atomic_t may_be_suspended, is_timed;
static long threads_before;  /* When the request began, with the CPU time of all but this one. */
static int64_t others_before_ns;

static int64_t gate_now_ns(void) { return seconds_now() * SECOND_NS; }

static double guest_suspended_s(void) { return own_gate ? own_gate->suspended_ns * 1e-9 : 0; }

static void end_loan_in(long ns) {
    is_timed = ns > 0;
    timer_settime(loan_timer, 0, &(struct itimerspec){.it_value.tv_nsec = ns}, NULL);
}

static long count_threads(void) {
    struct stat folder;
    return fstat(threads_fd, &folder) ? -1 : (long)folder.st_nlink - 2;
}

static int64_t cpu_time_ns(clockid_t clock) {
    struct timespec used;
    clock_gettime(clock, &used);
    return used.tv_sec * SECOND_NS + used.tv_nsec;
}

/* Sleeps until there is a request, and a core for it. */
static void await_core(void) {
    Gate *gate = own_gate;
    uint32_t word;
    for (;;) {
        if (!gate_is_open(word = gate->word)) gate_wait(gate, word);
        else if (atomic_compare_exchange_weak(&gate->word, &word, word | GATE_AWAKE)) break;
    }
    if (gate->shut_at_ns) gate->suspended_ns += gate_now_ns() - gate->shut_at_ns;
    gate->shut_at_ns = 0;
    if (word & GATE_LENDER) {
        for (int tries = 0; gate->is_lender_awake && gate_give_way(tries); tries++) continue;
        end_loan_in(gate->loan_ns);
    }
}

static void give_up_core(int is_done) {
    Gate *gate = own_gate;
    may_be_suspended = 0;
    if (is_done) gate->word -= GATE_REQUEST;
    if (atomic_fetch_and(&gate->word, ~GATE_LENDER) & GATE_LENDER) gate_wake(gate);
    gate->word &= ~GATE_AWAKE;
}

/* A thread that an earlier task has left asleep is none. The order of the clocks' readings here and
   in `guest_enter` keeps the time between them from counting as another thread's. */
static int has_company(void) {
    siginfo_t child;
    long threads = count_threads();
    if (threads < 0 || (threads > 1 && threads != threads_before)) return 1;
    if (threads > 1) {
        int64_t all_ns = cpu_time_ns(CLOCK_PROCESS_CPUTIME_ID);
        if (all_ns - cpu_time_ns(CLOCK_THREAD_CPUTIME_ID) > others_before_ns) return 1;
    }
    return !waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
}

static void guest_enter(void) {
    await_core();
    if ((threads_before = count_threads()) > 1) {
        int64_t own_ns = cpu_time_ns(CLOCK_THREAD_CPUTIME_ID);
        others_before_ns = cpu_time_ns(CLOCK_PROCESS_CPUTIME_ID) - own_ns;
    }
    may_be_suspended = 1;
}

/* The next request may be a user's task, which no signal must reach. */
static void guest_leave(void) {
    give_up_core(1);
    if (is_timed) end_loan_in(0);
    own_gate->has_company = 0;
}

/* A loan ends also if the guest has meanwhile got its own core back, and then goes on there. */
static void suspend(int signal) {
    Gate *gate = own_gate;
    uint32_t word = gate->word;
    int error = errno;
    if (!(word & (GATE_HOSTED | GATE_LENDER) && word & GATE_AWAKE)) return;
    if (!may_be_suspended || is_locking) {
        end_loan_in(GUEST_RETRY_NS);
    } else if (has_company()) {
        gate->has_company = gate->has_refused = 1;
    } else {
        gate->shut_at_ns = gate_now_ns();
        give_up_core(0);
        await_core();
        may_be_suspended = 1;
    }
    errno = error;
}

/* Makes this process, which has one thread, the gate's worker. Returns 0, or -1 with errno. */
static int guest_join(Gate *gate) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = GATE_SIGNAL};
    event._sigev_un._tid = gate->process = getpid();
    is_locking = 0;  // Its first use may allocate memory, which the handler must not.
    own_gate = gate, threads_fd = open("/proc/self/task", O_RDONLY | O_CLOEXEC);
    sigaction(GATE_SIGNAL, &(struct sigaction){.sa_handler = suspend, .sa_flags = SA_RESTART}, NULL);
    return timer_create(CLOCK_MONOTONIC, &event, &loan_timer);
}

static void gate_offer(Gate *gate) {
    gate->suspended_ns = 0;
    gate->shut_at_ns = gate->word & GATE_HOSTED ? gate_now_ns() : 0;
    if (gate_is_open(gate->word += GATE_REQUEST)) gate_wake(gate);
}

static int gate_is_suspended(Gate *gate) {
    uint32_t word = gate->word;
    return word >= GATE_REQUEST && !gate_is_open(word);
}

/* With the present suspension. */
static double gate_suspended_s(Gate *gate) {
    int64_t ns = gate->suspended_ns, since_ns = gate->shut_at_ns;
    if (since_ns && gate->word >= GATE_REQUEST) ns += gate_now_ns() - since_ns;
    return ns > 0 ? ns * 1e-9 : 0;
}

/* Returns whether the worker has a loan. */
static int gate_bar(Gate *gate, int is_barred) {
    uint32_t word = is_barred ? (gate->word |= GATE_BARRED) : (gate->word &= ~GATE_BARRED);
    return word & GATE_LENDER && !gate->has_company;
}

static void gate_host(Gate *gate, int is_hosted) {
    if (is_hosted) {
        if (!(atomic_fetch_or(&gate->word, GATE_HOSTED) & GATE_AWAKE) && !gate->shut_at_ns)
            gate->shut_at_ns = gate_now_ns();
    } else if (gate_is_open(gate->word &= ~GATE_HOSTED)) {
        gate_wake(gate);
    }
}

/* After the worker's death. A rank may be waiting for its loan to end. */
static void gate_reset(Gate *gate) {
    gate->word &= GATE_HOSTED | GATE_BARRED;
    gate->cpu = gate->process = gate->has_company = 0;
    gate_wake(gate);
}
