// A rank's side of the gates: it lends its core to a suspended task while it waits for other ranks.
#define _GNU_SOURCE
#include <sched.h>
#include <time.h>

#include "../../../board/gate.h"
#include "native.h"

enum {
    // A wait goes on about as long as it has lasted, so longer ones get longer loans.
    WAITED_NS_MIN = 50000,
    LOAN_NS_MIN = 100000,
    LOAN_NS_MAX = 200000,
    LOANS_A_WAIT = 4,
    NEGLECTED_NS = 5000000,  // Its own rank seldom waits, so any other may run it.
    EVICTING_NAP_NS = 200000,
};

static Gate *gates;
static int count;

void lockstep_lend_through(Gate *all, int cores) { gates = all, count = cores; }

void lockstep_await_core(int core) {
    while (gates && gate_evict(gates + core, gates[core].process))
        nanosleep(&(struct timespec){.tv_nsec = EVICTING_NAP_NS}, NULL);
}

static int wants_loan(Gate *gate, uint32_t word) {
    return word >= GATE_REQUEST && word % GATE_REQUEST == GATE_HOSTED && !gate->has_company;
}

// This core's own, or else the one that it ran last, or else the one that has waited longest.
static Gate *choose(int core, int64_t now_ns) {
    static Gate *adopted;
    static int64_t adopted_at_ns, looked_ns;
    if (wants_loan(gates + core, gates[core].word)) return gates + core;
    if (!adopted || !wants_loan(adopted, adopted->word) || now_ns > adopted_at_ns + NEGLECTED_NS) {
        adopted = NULL;
        if (now_ns < looked_ns + LOAN_NS_MIN) return NULL;  // Each look takes lines from other cores.
        looked_ns = now_ns;
        int64_t oldest_ns = now_ns - NEGLECTED_NS;
        for (Gate *gate = gates; gate < gates + count; gate++)
            if (wants_loan(gate, gate->word) && gate->shut_at_ns < oldest_ns)
                oldest_ns = (adopted = gate)->shut_at_ns;
    }
    adopted_at_ns = now_ns;
    return adopted;
}

static void bring_here(Gate *gate, int is_own) {
    int cpu = sched_getcpu();
    if (gate->cpu == cpu + 1 || (is_own && !gate->cpu)) return;
    cpu_set_t here;
    CPU_ZERO(&here);
    CPU_SET(cpu, &here);
    gate->cpu = cpu + 1;
    if (gate->process) sched_setaffinity(gate->process, sizeof here, &here);
}

static int is_falling_asleep(uint32_t word) {
    return (word & (GATE_HOSTED | GATE_AWAKE | GATE_LENDER)) == (GATE_HOSTED | GATE_AWAKE);
}

static int64_t cpu_ns(void) {
    struct timespec used;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec * 1000000000L + used.tv_nsec;
}

// Returns whether it has lent the core, once it has that back, and the CPU time that this has cost.
int lockstep_lend(int core, int is_pinned, int64_t now_ns, int64_t waited_ns, int64_t *cost_ns) {
    Gate *gate = gates && waited_ns > WAITED_NS_MIN ? choose(core, now_ns) : NULL;
    if (!gate) return 0;
    uint32_t word = gate->word, lender = (core + 1) * GATE_LENDER_1;
    if (!wants_loan(gate, word) || !gate->process) return 0;
    int64_t began_ns = cpu_ns(), loan_ns = waited_ns / LOANS_A_WAIT;
    gate->loan_ns = loan_ns < LOAN_NS_MIN ? LOAN_NS_MIN : loan_ns > LOAN_NS_MAX ? LOAN_NS_MAX : loan_ns;
    if (!atomic_compare_exchange_strong(&gate->word, &word, word | lender)) return 0;
    gate->is_lender_awake = 1;
    if (is_pinned) bring_here(gate, gate == gates + core);
    gate_wake(gate);
    gate->is_lender_awake = 0;
    while (((word = gate->word) & GATE_LENDER) == lender) gate_wait(gate, word);
    for (int tries = 0; is_falling_asleep(gate->word); tries++)
        if (!gate_give_way(tries)) break;
    *cost_ns = cpu_ns() - began_ns;
    return 1;
}
