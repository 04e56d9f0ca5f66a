// Turns a call of `exit` within a command of LAMMPS into a return from that command, since some
// styles end a run that way. See journal/correcting-failed-scripts.md.

#include <setjmp.h>
#include <stdlib.h>

int __cxa_atexit(void (*handler)(void *, int), void *argument, void *owner);
void __cxa_finalize(void *owner);
void *hook_malloc(size_t size), **heap_exit_handlers(void);

struct { int has_exited, status; } ending;
static _Thread_local jmp_buf *way_out;

// Outside a command nothing could return, so there it counts as a crash.
void hook_exit(int status) {
    if (!way_out) abort();
    ending.has_exited = 1, ending.status = status;
    longjmp(*way_out, 1);
}

void hook_abort_all(void *communicator, int status) { hook_exit(status); }

// For an exception that nothing catches. libraries.py has noted its message.
int has_last_words;

void hook_abort(void) {
    if (!has_last_words) abort();
    has_last_words = 0;
    hook_exit(1);
}

// A library that is not relocated, such as Fortran's, calls the real `exit`.
static void on_real_exit(void *argument, int status) { if (way_out) hook_exit(status); }

static void guard(void (*function)(void *, const char *), void *object, const char *text) {
    jmp_buf here;
    __cxa_atexit(on_real_exit, NULL, &ending);
    way_out = &here;
    if (!setjmp(here)) function(object, text);
    way_out = NULL;
    __cxa_finalize(&ending);  // Takes the handler off again.
}

void (*real_library_command)(void *, const char *);

char *guarded_command(void *lammps, const char *text) {
    guard(real_library_command, lammps, text);
    return NULL;
}

// What `exit` would call, such as the destructor that flushes a static stream. It is in the image.

typedef struct Handler { void (*function)(void *), *argument; struct Handler *earlier; } Handler;

int hook_at_exit(void (*function)(void *), void *argument) {
    void **latest = heap_exit_handlers();
    if (!latest || (char *)function > (char *)latest) return 0;  // Relocated code lies lower.
    Handler *handler = hook_malloc(sizeof *handler);
    if (!handler) return -1;
    *handler = (Handler){function, argument, *latest};
    *latest = handler;
    return 0;
}

static void call_handler(void *handler, const char *text) {
    ((Handler *)handler)->function(((Handler *)handler)->argument);
}

void call_exit_handlers(void) {
    void **latest = heap_exit_handlers();
    for (Handler *handler; latest && (handler = *latest); guard(call_handler, handler, NULL))
        *latest = handler->earlier;
}

void drop_exit_handlers(void) { if (heap_exit_handlers()) *heap_exit_handlers() = NULL; }
