/* Lets an MPI program keep its main loop, and run as a gang. See docs/reference/gangs.md.
 *
 *     if (lockstep_init() > 0) lockstep_get("x", x, sizeof x); else set_up();
 *     while (!(lockstep_begin_step() & LOCKSTEP_STOP)) {
 *         advance(100);
 *         lockstep_put("x", x, "f8", 2, (int64_t[]){count, 3});
 *         lockstep_end_step();
 *     }
 *
 * There is no library to link: a rank finds the calls when it runs. Outside Lockstep they do
 * nothing. Link dynamically, and before glibc 2.34 with -ldl. Call them from the main thread.
 */
#ifndef LOCKSTEP_H
#define LOCKSTEP_H

#include <dlfcn.h>
#include <stdint.h>

enum { LOCKSTEP_CHECKPOINT = 1, LOCKSTEP_STOP = 2, LOCKSTEP_REPLAY = 4 };

/* `function` is the runtime's call of that name, or null. */
#define LOCKSTEP_FIND_(function, name) \
    (*(void **)&(function) = dlsym(dlopen(0, RTLD_LAZY), "lockstep_1_" name))

/* After MPI_Init. Returns the first step to compute: 0, or the one after the restored state. */
static inline int64_t lockstep_init(void) {
    int64_t (*call)(void);
    return LOCKSTEP_FIND_(call, "init") ? call() : 0;
}

/* Sleeps until the step has its cores. Returns flags, which are the same on all ranks.
 * No MPI request may be pending. */
static inline int lockstep_begin_step(void) {
    int (*call)(void);
    return LOCKSTEP_FIND_(call, "begin_step") ? call() : 0;
}

/* Copies an array into this rank's piece. The analysis reads it with step.snapshot(name).
 * `dtype` is NumPy's kind and size, such as "f8" or "i4". The last axis varies fastest. */
static inline void lockstep_put(const char *name, const void *data, const char *dtype, int axes,
                                const int64_t *shape) {
    void (*call)(const char *, const void *, const char *, int, const int64_t *);
    if (LOCKSTEP_FIND_(call, "put")) call(name, data, dtype, axes, shape);
}

/* Before the first step: reads what this rank put in the step before it.
 * Returns its bytes, or -1 if there is no such array. With a null `into` it copies nothing. */
static inline int64_t lockstep_get(const char *name, void *into, int64_t room) {
    int64_t (*call)(const char *, void *, int64_t);
    return LOCKSTEP_FIND_(call, "get") ? call(name, into, room) : -1;
}

/* The path of one of this rank's restart files, valid until the next call. Write and close it in
 * a step with LOCKSTEP_CHECKPOINT, and read it after lockstep_init has returned more than 0. */
static inline const char *lockstep_file(const char *name) {
    const char *(*call)(const char *);
    return LOCKSTEP_FIND_(call, "file") ? call(name) : name;
}

/* Completes this rank's piece. A step that does not get here is dropped. */
static inline void lockstep_end_step(void) {
    void (*call)(void);
    if (LOCKSTEP_FIND_(call, "end_step")) call();
}

#endif
