/* Turns a write to a read-only mapping into a note, so that the task can fail with a message.
   The mapping becomes copy-on-write: the write goes ahead, and nobody else sees it.
   A write beside an array of `apart.pxi` becomes a note too, and goes to a page of its own. */

#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <unistd.h>

#define DESERT_START ((size_t)1 << 41) /* Only such arrays lie here, below the boards. */
#define DESERT_END ((size_t)1 << 44)
#define STRAYS_MAX 4096 /* A task that touches more pages crashes. */

typedef struct Guard {
    struct Guard *next;
    char *start;
    size_t nbytes;
    int fd;
    volatile sig_atomic_t written;
} Guard;

static Guard *volatile guards;
static struct sigaction action_before;
static size_t page_bytes;
static char *volatile strays[STRAYS_MAX];
static int stray_count;
static char *volatile stray_write;

/* A read gets zeros, since a vector's load may reach past an array. A write then faults again. */
static int allow_stray(char *at, int is_unmapped) {
    char *page = at - (size_t)at % page_bytes;
    if ((size_t)at < DESERT_START || (size_t)at >= DESERT_END)
        return 0;
    if (is_unmapped) {
        int index = __atomic_fetch_add(&stray_count, 1, __ATOMIC_SEQ_CST);
        if (index >= STRAYS_MAX)
            return 0;
        strays[index] = page;
        return mmap(page, page_bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == page;
    }
    for (int index = 0; index < stray_count && index < STRAYS_MAX; index++) {
        if (strays[index] == page) {
            stray_write = at;
            return !mprotect(page, page_bytes, PROT_READ | PROT_WRITE);
        }
    }
    return 0;
}

static void forget_strays(void) {
    for (int index = 0; index < stray_count && index < STRAYS_MAX; index++)
        munmap(strays[index], page_bytes);
    stray_count = 0;
    stray_write = NULL;
}

static void on_fault(int number, siginfo_t *about, void *context) {
    char *at = about->si_addr;
    if (about->si_code > 0 && allow_stray(at, about->si_code == SEGV_MAPERR))
        return;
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

static void guard_install(void) {
    static int installed;
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    if (!installed) {
        page_bytes = sysconf(_SC_PAGESIZE);
        installed = !sigaction(SIGSEGV, &action, &action_before);
    }
}

static void guard_add(Guard *guard) {
    guard_install();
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
