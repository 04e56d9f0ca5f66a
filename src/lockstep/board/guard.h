/* Turns a write to a read-only mapping into a note, so that the task can fail with a message.
   The mapping becomes copy-on-write: the write goes ahead, and nobody else sees it. */

#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>

typedef struct Guard {
    struct Guard *next;
    char *start;
    size_t nbytes;
    int fd;
    volatile sig_atomic_t written;
} Guard;

static Guard *volatile guards;
static struct sigaction action_before;

static void on_fault(int number, siginfo_t *about, void *context) {
    char *at = about->si_addr;
    for (Guard *guard = guards; guard && about->si_code == SEGV_ACCERR; guard = guard->next) {
        if (at < guard->start || at >= guard->start + guard->nbytes)
            continue;
        int flags = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;
        guard->written = 1;
        if (mmap(guard->start, guard->nbytes, PROT_READ | PROT_WRITE, flags, guard->fd, 0) != MAP_FAILED)
            return;
    }
    sigaction(number, &action_before, NULL); /* The instruction runs again, and faults for good. */
    if (about->si_code <= 0)
        raise(number); /* No instruction caused it. */
}

static void guard_add(Guard *guard) {
    static int installed;
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    if (!installed)
        installed = !sigaction(SIGSEGV, &action, &action_before);
    guard->next = guards;
    guards = guard;
}

static void guard_remove(Guard *guard) {
    for (Guard *volatile *at = &guards; *at; at = &(*at)->next) {
        if (*at == guard) {
            *at = guard->next;
            return;
        }
    }
}
