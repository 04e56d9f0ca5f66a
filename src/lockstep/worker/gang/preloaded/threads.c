// Marks each thread that a program's own code starts, so that files/jobs.py can wait for it.
// The mark is a pair of unused signals, of which only the first is blocked. A thread has it before
// its own code runs, and /proc shows it to any process.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>

#include "native.h"

#define OWN (SIGRTMAX - 4)
#define OTHER (SIGRTMAX - 5)

// Python does not list the threads of `_thread`.
// libstdc++ starts each `std::thread` itself, with an object whose table lies in its maker.
static int is_own(void *routine, void *argument, void *caller) {
    Dl_info found;
    Owner owner = lockstep_owner_of(routine);
    if (owner == LANGUAGE && dladdr(routine, &found) && strstr(found.dli_fname, "libpython")) return 1;
    if (owner == LANGUAGE && dladdr(caller, &found) && found.dli_sname && strstr(found.dli_sname, "_M_start_thread"))
        return lockstep_owner_of(*(void **)argument) == PROGRAM;
    return owner == PROGRAM && !lockstep_is_in_mpi(routine);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *settings, void *(*routine)(void *), void *argument) {
    NEXT(pthread_create);
    if (!getenv("LOCKSTEP_GANG_FOLDER")) return next(thread, settings, routine, argument);
    sigset_t before, its;
    pthread_sigmask(SIG_SETMASK, NULL, &before);
    its = before;
    if (is_own(routine, argument, __builtin_return_address(0))) sigaddset(&its, OWN), sigdelset(&its, OTHER);
    else if (!sigismember(&its, OTHER)) sigdelset(&its, OWN);
    pthread_sigmask(SIG_SETMASK, &its, NULL);
    int error = next(thread, settings, routine, argument);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return error;
}
