// The calls of include/lockstep.h. Each asks the rank's own process: see executable.py.
// The 1 in their names is the version of the header, which programs have compiled in.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "native.h"

enum { BEGIN, END, AXES_MAX = 15 };
#define TIMERS (1LL << 32)

typedef struct {  // In the file of arrays, before each one's bytes.
    char name[112], dtype[8];
    int64_t nbytes, axes, shape[AXES_MAX];
} Header;

static int link_fd = -1, arrays_fd;
static long first_step, restored_bytes, put_bytes;
static int has_begun;
static char folder[PATH_MAX / 2];

static void refuse(const char *call, const char *name, const char *why) {
    fprintf(stderr, "%s(%s): %s\n", call, name, why);
    _exit(1);
}

// Before main, since MPI_Init may wait for ranks that share this one's core.
__attribute__((constructor)) static void join(void) {
    int batons_fd, seat;
    const char *given = getenv("LOCKSTEP_RANK") ?: "";
    if (sscanf(given, "%d %d %d %d %ld %ld %2047[^\n]", &link_fd, &arrays_fd, &batons_fd, &seat,
               &first_step, &restored_bytes, folder) != 7 || lockstep_baton_join(batons_fd, seat))
        return;
    lockstep_cpp_watch();
    if (lockstep_baton_is_claimed()) return;
    if (dlsym(RTLD_DEFAULT, "PMPI_Init")) lockstep_baton_claim();
    else lockstep_baton_take_over();
}

// The C library's own flush at an exit keeps its errors to itself.
__attribute__((destructor)) static void leave(void) {
    if (has_begun && fflush(NULL)) refuse("fflush", "", strerror(errno));
}

// A negative answer asks back: about a timer, or whether a descriptor has been flushed.
static int64_t ask(int64_t request) {
    int64_t answer, words[] = {request, put_bytes, getpid(), lockstep_mpi_is_initialised(RTLD_DEFAULT)};
    if (lockstep_flush()) refuse("fflush", "", strerror(errno));
    lockstep_baton_allow(0);
    int asked = 0;
    do {
        if (TEMP_FAILURE_RETRY(send(link_fd, words, sizeof words, 0)) < 0 ||
            TEMP_FAILURE_RETRY(recv(link_fd, &answer, sizeof answer, 0)) <= 0)
            refuse("lockstep_begin_step", "", "this process was not started by rank.execute");
        if (~answer >= TIMERS - 1) {
            lockstep_read_timer(~answer - TIMERS, words);
            continue;
        }
        // Its threads may have written while the rank waited for them.
        if (answer < 0 && !asked++ && lockstep_flush()) refuse("fflush", "", strerror(errno));
        if (answer < 0) *words = lockstep_is_flushed(~answer);
    } while (answer < 0);
    lockstep_baton_allow(1);
    return answer;
}

static int moves(ssize_t (*move)(int, void *, size_t, off_t), void *data, long count, long at) {
    for (long done; count; data = (char *)data + done, count -= done, at += done)
        if ((done = TEMP_FAILURE_RETRY(move(arrays_fd, data, count, at))) <= 0) return 0;
    return 1;
}

int64_t lockstep_1_init(void) {
    unsetenv("LOCKSTEP_RANK");  // What this process starts is no rank.
    lockstep_baton_claim();
    return first_step;
}

int lockstep_1_begin_step(void) {
    lockstep_mpi_drain(RTLD_DEFAULT);
    has_begun = 1, put_bytes = 0;
    return ask(BEGIN);
}

void lockstep_1_put(const char *name, void *data, const char *dtype, int axes, const int64_t *shape) {
    Header header = {.nbytes = *dtype ? atoi(dtype + 1) : 0, .axes = axes};
    if (!has_begun || put_bytes < 0) refuse("lockstep_put", name, "no step has begun");
    if (strlen(name) >= sizeof header.name) refuse("lockstep_put", name, "the name is too long");
    if (header.nbytes <= 0 || !strchr("biufc", *dtype) || strlen(dtype) >= sizeof header.dtype)
        refuse("lockstep_put", name, "the dtype must be like \"f8\" or \"i4\"");
    if (axes < 0 || axes > AXES_MAX) refuse("lockstep_put", name, "it can have 0 to 15 axes");
    strcpy(header.name, name), strcpy(header.dtype, dtype);
    for (int axis = 0; axis < axes; axis++)
        if ((header.shape[axis] = shape[axis]) < 0 ||
            __builtin_mul_overflow(header.nbytes, shape[axis], &header.nbytes))
            refuse("lockstep_put", name, "its shape is impossible");
    if (!moves((void *)pwrite, &header, sizeof header, put_bytes) ||
        !moves((void *)pwrite, data, header.nbytes, put_bytes + sizeof header))
        refuse("lockstep_put", name, strerror(errno));
    put_bytes += sizeof header + header.nbytes;
}

int64_t lockstep_1_get(const char *name, void *into, int64_t room) {
    Header header;
    if (has_begun) refuse("lockstep_get", name, "call it before the first step");
    for (long at = 0; at < restored_bytes; at += sizeof header + header.nbytes) {
        if (!moves(pread, &header, sizeof header, at)) refuse("lockstep_get", name, strerror(errno));
        if (strcmp(header.name, name)) continue;
        if (into && room < header.nbytes) refuse("lockstep_get", name, "there is too little room");
        if (into && !moves(pread, into, header.nbytes, at + sizeof header))
            refuse("lockstep_get", name, strerror(errno));
        return header.nbytes;
    }
    return -1;
}

const char *lockstep_1_file(const char *name) {
    static char path[PATH_MAX];
    if (strchr(name, '/')) refuse("lockstep_file", name, "a name cannot have a folder");
    snprintf(path, sizeof path, "%s/%s", folder, name);
    return path;
}

void lockstep_1_end_step(void) {
    ask(END);
    put_bytes = -1;
}
