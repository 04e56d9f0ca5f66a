// Flushes libstdc++'s file streams. It keeps no list of them, so two virtual functions note each.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include "native.h"

#define FILEBUF "St13basic_filebufIcSt11char_traitsIcEE"

enum { BUCKETS = 251, VTABLE_HEAD = 2, VTABLE_SLOTS = 16 };

typedef struct {  // The start of a std::filebuf, which the library's ABI fixes.
    void **vtable, *areas[6], *locale;
    pthread_mutex_t unused;
    FILE *file;
} Filebuf;

typedef struct Written {
    Filebuf *buffer;
    FILE *file;
    pthread_t writer;  // The latest.
    struct Written *next;
} Written;

static Written *written[BUCKETS];
static pthread_mutex_t lock;
static void **vtable;
static long (*xsputn)(Filebuf *, const char *, long);
static int (*overflow)(Filebuf *, int), (*sync_buffer)(Filebuf *);

static void note(Filebuf *buffer) {
    pthread_mutex_lock(&lock);
    Written **at = written + (uintptr_t)buffer % BUCKETS;
    while (*at && (*at)->buffer != buffer) at = &(*at)->next;
    if (!*at && !(*at = calloc(1, sizeof **at))) abort();
    **at = (Written){buffer, buffer->file, pthread_self(), (*at)->next};
    pthread_mutex_unlock(&lock);
}

static long on_xsputn(Filebuf *buffer, const char *data, long count) {
    note(buffer);
    return xsputn(buffer, data, count);
}

static int on_overflow(Filebuf *buffer, int character) {
    note(buffer);
    return overflow(buffer, character);
}

static void renew_lock(void) { lock = (pthread_mutex_t)PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP; }

static void replace(void *function, void *by) {
    uintptr_t page = getpagesize();
    for (void **slot = vtable; slot < vtable + VTABLE_SLOTS; slot++)
        if (*slot == function && !mprotect((void *)((uintptr_t)slot & -page), 1, PROT_READ | PROT_WRITE))
            *slot = by;
}

// Does nothing in a process that has not loaded the library.
void lockstep_cpp_watch(void) {
    void *library = vtable ? NULL : dlopen("libstdc++.so.6", RTLD_LAZY | RTLD_NOLOAD);
    if (!library) return;
    if (dlsym(RTLD_DEFAULT, "_ZTV" FILEBUF)) library = RTLD_DEFAULT;  // A program may have a copy.
    xsputn = dlsym(library, "_ZN" FILEBUF "6xsputnEPKcl");
    overflow = dlsym(library, "_ZN" FILEBUF "8overflowEi");
    sync_buffer = dlsym(library, "_ZN" FILEBUF "4syncEv");
    if (!(xsputn && overflow && sync_buffer && (vtable = dlsym(library, "_ZTV" FILEBUF)))) return;
    renew_lock();
    pthread_atfork(NULL, NULL, renew_lock);
    replace(xsputn, on_xsputn);
    replace(overflow, on_overflow);
}

// The stream may have been destroyed since, and its memory unmapped.
static int is_open(const Written *stream) {
    Filebuf now;
    struct iovec into = {&now, sizeof now}, from = {stream->buffer, sizeof now};
    return process_vm_readv(getpid(), &into, 1, &from, 1, 0) == sizeof now &&
           now.vtable == vtable + VTABLE_HEAD && now.file && now.file == stream->file;
}

// Those that the calling thread was the last to write to, for they have no locks. Like fflush.
int lockstep_cpp_flush(void) {
    int error = 0;
    pthread_mutex_lock(&lock);
    for (Written **bucket = written; bucket < written + BUCKETS; bucket++)
        for (Written **at = bucket, *stream; (stream = *at);) {
            if (!pthread_equal(stream->writer, pthread_self())) {
                at = &stream->next;
            } else if (is_open(stream)) {
                if (sync_buffer(stream->buffer)) error = errno ?: EIO;
                at = &stream->next;
            } else {
                *at = stream->next;
                free(stream);
            }
        }
    pthread_mutex_unlock(&lock);
    return error ? (errno = error, EOF) : 0;
}
