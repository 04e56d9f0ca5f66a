// Loaded into every process of a gang, ahead of the C library. It holds no policy.
//
// The baton: the ranks on one row of the core table form a ring, and only one of them is awake.
// It wakes the next when it waits, which MPI shows by calling sched_yield, or after a time slice.
// A slice does not end while the rank's threads or children work, since they would go on.
// If other rows have only one rank, those that are asleep *roam*: each is sent on to the row that
// has run for longest, so that all ranks lose the same time. See journal/gang-cores.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "native.h"
#include "strangers.h"

enum {
    SLICE_NS = 10000000,  // For waits that never yield, such as a read.
    ROAMING_SLICE_NS = 1000000,  // All must have had their turns within a timestep.
    HOLD_NS_MIN = 50000,  // Two ranks that both wait would otherwise do nothing but switch.
    POLL_NS_MAX = 20000,  // Between two polls that are so close, a rank has waited.
    POLL_NS_MIN = 5000,   // Between two loans, so that a message of several parts gets through.
    POLLS_A_YIELD = 64,   // Alone on a core. The node's own services then run during the wait.
};

enum { SHUT = 0, OPEN = -1 };  // Or else an inbox has a seat's number, plus one.

typedef struct {  // `baton.py` lays out the rings.
    _Atomic int32_t may_run, is_parked;
    int32_t next, is_pinned;
    _Atomic int32_t process;  // Of those that the rank has started, the one that now speaks for it.
    _Atomic int32_t is_asleep;
    int32_t giver;
    _Atomic int32_t broken;  // The errno with which it has lost a connection to another rank.
    uint32_t waits;          // How often it has called sched_yield.
    int64_t waited_ns;
    _Atomic int32_t was_hung_up_on;
    _Atomic int32_t claimant;  // The process that is known to be the rank's program, and not its helper.
    int64_t lent_ns;
    int32_t core;  // Whose gate it has in this turn, or -1.
    int32_t should_leave;  // From the launcher to the rank's program.
    int32_t is_void;       // From the launcher too: the launch is over, so every wait must fail.
    int32_t may_roam;
    int32_t thread;         // The one that waits for the baton.
    _Atomic int32_t inbox;  // It is open only while the rank is awake, and alone on its row.
    int64_t taken_ns;       // When it got the baton.
    int32_t awaits_guest;   // A task has its core.
    _Atomic int32_t passer;  // The process that is handing the baton on.
    int32_t has_monitor;     // Something of the rank's was already at work when this turn began.
    uint32_t spells;         // How often it has begun to wait.
} __attribute__((aligned(64))) Seat;

static Seat *seats, *mine;
static int process, own_thread, seat_count, has_taken_over;
static timer_t timer;
static volatile sig_atomic_t has_missed_slice, is_timed;
static volatile unsigned signals;
static __thread volatile sig_atomic_t may_pass __attribute__((tls_model("initial-exec")));

int64_t lockstep_now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

int64_t lockstep_baton_slice_ns(void) { return mine->may_roam ? ROAMING_SLICE_NS : SLICE_NS; }

int lockstep_baton_is_timed(void) { return may_pass && is_timed; }

// How often the timer has interrupted this thread, or 0 if it never does.
unsigned lockstep_baton_signals(void) { return may_pass ? signals : 0; }

static void time_slice(int is_on) {
    long slice_ns = is_on * lockstep_baton_slice_ns();
    has_missed_slice = 0;
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = slice_ns}, NULL);
}

static int is_alive(int pid) {
    int error = errno, answer = pid && !kill(pid, 0);
    errno = error;
    return answer;
}

int lockstep_baton_is_claimed(void) { return mine->claimant != process && is_alive(mine->claimant); }

// Whether another process of this rank now passes its baton.
static int is_replaced(void) {
    if (mine->claimant == process) return 0;
    if (has_taken_over && lockstep_baton_is_claimed()) return 1;
    return mine->process != process && is_alive(mine->process);
}

// Takes a rank that was sent here into the ring.
static void shut_inbox(void) {
    int sent = mine->inbox == SHUT ? SHUT : atomic_exchange(&mine->inbox, SHUT);
    if (sent <= SHUT) return;
    Seat *seat = seats + sent - 1;
    seat->next = mine->next, seat->core = mine->core, mine->next = sent - 1;
    cpu_set_t here;
    if (mine->is_pinned && !sched_getaffinity(0, sizeof here, &here))
        sched_setaffinity(seat->thread, sizeof here, &here);
}

// It drops parked seats from the ring, so that the launcher can give them other cores.
static Seat *successor(void) {
    Seat *seat = seats + mine->next;
    while (seat != mine && seat->is_parked) seat = seats + seat->next;
    mine->next = seat - seats;
    return seat;
}

static void allow(int allowed) {
    may_pass = 0;
    shut_inbox();
    int is_alone = seats + mine->next == mine;
    if (allowed && is_alone && mine->may_roam && mine->may_run) mine->inbox = OPEN;
    may_pass = allowed;
    int was_timed = is_timed;
    is_timed = allowed && (!is_alone || mine->may_roam);
    if (is_timed || was_timed) time_slice(is_timed);
}

// Whether the baton may pass from this thread. It must not while the rank has the board's lock.
void lockstep_baton_allow(int allowed) {
    if (!mine) return;
    if (allowed) mine->process = process;
    allow(allowed);
}

void lockstep_baton_give(Seat *seat) {
    seat->may_run = 1;
    syscall(SYS_futex, &seat->may_run, FUTEX_WAKE, INT_MAX);  // A shell may sleep there too.
}

static void give_on(void) {
    Seat *next = successor();
    next->giver = mine - seats;
    lockstep_baton_give(next);
}

static void await_baton(void) {
    mine->thread = own_thread, mine->is_asleep = 1;
    while (!mine->may_run && !is_replaced()) syscall(SYS_futex, &mine->may_run, FUTEX_WAIT, 0, NULL);
    if ((may_pass = is_replaced())) return time_slice(1);
    // The kernel often preempts the giver as it wakes this rank, and both would then want the core.
    while (!seats[mine->giver].is_asleep && !seats[mine->giver].may_run) syscall(SYS_sched_yield);
    mine->is_asleep = 0;
    mine->awaits_guest = 1;
    if (mine->core >= 0) lockstep_await_core(mine->core);
    mine->awaits_guest = 0;
    mine->taken_ns = lockstep_now_ns();
    successor();
    allow(1);
}

// For a turn.
void lockstep_baton_await(void) {
    mine->process = process;
    mine->has_monitor = 1;
    await_baton();
    int is_sharing = seats + mine->next != mine || mine->may_roam;
    mine->has_monitor = is_sharing && lockstep_company_works();
}

// A process that has just started takes the place of another, which may have given the baton away.
void lockstep_baton_take_over(void) {
    has_taken_over = 1;
    mine->process = process;
    while (is_alive(mine->passer)) syscall(SYS_sched_yield);
    if (mine->may_run) lockstep_baton_allow(1);
    else await_baton();
}

// Leaves the ring until the next turn.
void lockstep_baton_park(void) {
    if (!mine->may_run) allow(0), await_baton();  // Its program was killed in its sleep.
    lockstep_baton_allow(0);
    mine->is_parked = 1;
    mine->may_run = 0;
    if (successor() != mine) give_on();
}

// Keeps the baton from the programs that this process starts, and from those beside it in a pipe.
void lockstep_baton_claim(void) {
    if (!mine) return;
    mine->claimant = process;
    lockstep_baton_take_over();
}

// Sends the next of the ring to another row, where it runs next. Returns whether it has.
static int send_away(void) {
    Seat *seat = successor(), *host = NULL;
    for (Seat *each = seats; each < seats + seat_count; each++)
        if (each->inbox == OPEN && (!host || each->taken_ns < host->taken_ns)) host = each;
    int open = OPEN, next = seat->next;
    if (seat == mine || !host || !atomic_compare_exchange_strong(&host->inbox, &open, seat - seats + 1))
        return 0;
    mine->next = next;
    return 1;
}

// Returns whether the baton has gone.
static int hand_on(int is_slice_over) {
    is_slice_over &= mine->inbox == SHUT;
    allow(0);
    if (is_slice_over && mine->may_roam && send_away()) return allow(1), 0;
    mine->may_run = 0;
    give_on();
    return 1;
}

static void pass(int signal) {
    signals += signal != 0;
    has_missed_slice = !may_pass;
    if (!may_pass) return;
    int error = errno, has_gone = 0;
    if (is_replaced()) {
        if (!lockstep_baton_is_claimed()) time_slice(1);  // That may end, and leave it to this one.
    } else if (mine->inbox == OPEN || (signal && !mine->has_monitor && lockstep_company_goes_on())) {
        time_slice(1);
    } else {
        mine->passer = process;
        has_gone = !is_replaced() && (!mine->may_run || hand_on(signal != 0));
        mine->passer = 0;
    }
    if (has_gone) await_baton();
    errno = error;
}

void lockstep_baton_end_slice(void) { pass(BATON_SIGNAL); }

static void leave_to_parent(void) { may_pass = 0; }

// Makes the calling thread the one that passes a seat's baton. Returns 0, or -1 with errno.
int lockstep_baton_join(int fd, int seat) {
    struct stat file;
    if (fcntl(fd, F_GET_SEALS) < 0 || fstat(fd, &file)) return -1;  // Only a file in memory.
    seats = mmap(NULL, file.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (seats == MAP_FAILED) return -1;
    mine = seats + seat, process = getpid(), seat_count = file.st_size / sizeof(Seat) - 1;
    pthread_atfork(NULL, NULL, leave_to_parent);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = BATON_SIGNAL};
    event._sigev_un._tid = own_thread = syscall(SYS_gettid);
    sigaction(event.sigev_signo, &(struct sigaction){.sa_handler = pass, .sa_flags = SA_RESTART}, NULL);
    return timer_create(CLOCK_MONOTONIC, &event, &timer);
}

static int64_t polled_ns;

// Returns whether the rank has only waited since its last poll.
static int goes_on_waiting(int64_t now_ns) {
    if (now_ns - polled_ns >= POLL_NS_MAX) return 0;
    mine->waited_ns += now_ns - polled_ns, polled_ns = now_ns;
    return 1;
}

// A link had nothing to read. One look at dozens of them takes as long as a piece of work.
void lockstep_note_poll(void) {
    if (may_pass) goes_on_waiting(lockstep_now_ns());
}

int sched_yield(void) {
    static unsigned polls;
    if (mine) mine->waits++;
    static int64_t began_ns, returned_ns;
    if (!may_pass) return syscall(SYS_sched_yield);
    if (mine->is_void) return errno = ECANCELED, -1;
    int64_t now_ns = lockstep_now_ns();
    if (!goes_on_waiting(now_ns)) began_ns = polled_ns = now_ns, mine->spells++;
    if (seats + mine->next != mine || mine->inbox > SHUT) {  // The timer may change the ring here.
        if (now_ns - mine->taken_ns > HOLD_NS_MIN) pass(0);
        return 0;
    }
    int64_t cost_ns;
    may_pass = 0, mine->awaits_guest = 1;
    int has_lent = mine->core >= 0 && now_ns > returned_ns + POLL_NS_MIN &&
                   lockstep_lend(mine->core, mine->is_pinned, now_ns, now_ns - began_ns, &cost_ns);
    may_pass = 1, mine->awaits_guest = 0;
    if (has_missed_slice && mine->may_roam) time_slice(1);
    if (has_lent) {
        polled_ns = returned_ns = lockstep_now_ns();
        mine->waited_ns += cost_ns;
        mine->lent_ns += returned_ns - now_ns - cost_ns;
        return 0;
    }
    if (!mine->is_pinned) return syscall(SYS_sched_yield);
    Strangers *strangers = (Strangers *)(seats + seat_count);
    if (++polls % POLLS_A_YIELD || !lockstep_may_yield(strangers, now_ns, now_ns - began_ns)) return 0;
    syscall(SYS_sched_yield);
    int64_t back_ns = lockstep_now_ns();
    lockstep_note_yield(strangers, back_ns, back_ns - now_ns);
    return 0;
}

void lockstep_note_broken(int error) {
    if (mine) mine->broken = error;
}

void lockstep_note_hang_up(void) {
    if (mine) mine->was_hung_up_on = 1;
}

static int mpi_says(void *library, const char *question) {
    int (*ask)(int *) = dlsym(library, question), answer = 0;
    return ask && !ask(&answer) && answer;
}

int lockstep_mpi_is_initialised(void *library) { return mpi_says(library, "PMPI_Initialized"); }

// A send may return with its bytes still in the library, which a sleeping rank would never pass on.
// After a barrier only its own messages can be left, and a second one finds their links open.
void lockstep_mpi_drain(void *library) {
    if (!lockstep_mpi_is_initialised(library) || mpi_says(library, "PMPI_Finalized")) return;
    int (*barrier)(void *) = dlsym(library, "PMPI_Barrier");
    Dl_info found;
    dladdr(barrier, &found);
    void *numbered = (void *)(strstr(found.dli_fname, "mpi_abi") ? 0x101L : 0x44000000L);
    void *world = dlsym(library, "ompi_mpi_comm_world") ?: numbered;
    static void *own;  // On it, no barrier of the program can answer.
    if (!own) ((int (*)(void *, void *))dlsym(library, "PMPI_Comm_dup"))(world, &own);
    barrier(own);
    barrier(own);
}
