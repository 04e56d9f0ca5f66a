// Tells whether a rank's other threads, or anything that it has started, want its core.
// A signal's handler asks, so it allocates nothing, and passes by the wrappers of this library.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "native.h"

enum { DEPTH_MAX = 32 };

static int open_in(int folder, const char *name) { return syscall(SYS_openat, folder, name, O_RDONLY | O_CLOEXEC); }

static int is_runnable(int thread) {
    char text[64] = {0};  // The name, which may have any letters, ends within it.
    int file = open_in(thread, "stat");
    syscall(SYS_read, file, text, sizeof text - 1);
    syscall(SYS_close, file);
    char *end = strrchr(text, ')');
    return end && end[1] && end[2] == 'R';
}

static int works(const char *process, int depth);

static int has_working_child(int thread, int depth) {
    char text[256], child[16];
    int file = open_in(thread, "children"), length = 0, found = 0;
    for (long count; !found && (count = syscall(SYS_read, file, text, sizeof text)) > 0;)
        for (char *at = text; !found && at < text + count; at++)
            if (*at != ' ') child[length++ % 15] = *at;
            else child[length % 15] = 0, length = 0, found = works(child, depth + 1);
    syscall(SYS_close, file);
    return found;
}

static int works(const char *process, int depth) {
    char path[32], entries[256] __attribute__((aligned(8)));
    stpcpy(stpcpy(stpcpy(path, "/proc/"), process), "/task");
    int threads = depth < DEPTH_MAX ? open_in(AT_FDCWD, path) : -1, found = 0;
    for (long count; !found && (count = syscall(SYS_getdents64, threads, entries, sizeof entries)) > 0;)
        for (char *at = entries; !found && at < entries + count; at += ((struct dirent64 *)at)->d_reclen) {
            const char *name = ((struct dirent64 *)at)->d_name;
            if (*name == '.') continue;
            int thread = open_in(threads, name), is_asking = !depth && atoi(name) == syscall(SYS_gettid);
            found = (!is_asking && is_runnable(thread)) || has_working_child(thread, depth);
            syscall(SYS_close, thread);
        }
    syscall(SYS_close, threads);
    return found;
}

static int64_t used_ns(clockid_t clock) {
    struct timespec used;
    clock_gettime(clock, &used);
    return used.tv_sec * 1000000000L + used.tv_nsec;
}

int lockstep_company_works(void) { return works("self", 0); }

// The same, but it spares /proc if there is no child, and no thread has wanted to run since the last call.
// The order of the clocks' readings keeps the time between them from counting as another thread's.
int lockstep_company_goes_on(void) {
    static int64_t others_ns;
    static int worked;  // It may have waited for a CPU ever since.
    siginfo_t child;
    int64_t all_ns = used_ns(CLOCK_PROCESS_CPUTIME_ID), own_ns = used_ns(CLOCK_THREAD_CPUTIME_ID);
    int has_run = all_ns - own_ns > others_ns;
    if (has_run) others_ns = used_ns(CLOCK_PROCESS_CPUTIME_ID) - own_ns;
    int may_work = worked || has_run || !waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
    return worked = may_work && lockstep_company_works();
}
