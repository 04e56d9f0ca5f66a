// What the C files need of each other.
#include <stdint.h>
#include <stdio.h>

#define TAKES_MODE(flags) ((flags) & O_CREAT || ((flags) & O_TMPFILE) == O_TMPFILE)

#define BATON_SIGNAL (SIGRTMAX - 2)

#define NEXT(name) \
    static __typeof__(name) *_Atomic next; \
    if (!next) next = dlsym(RTLD_NEXT, #name)

// The baton's signal cuts a write to a full pipe or socket short. The call is repeated from `done`.
#define WHOLE(call, count) ({ \
    size_t done = 0; \
    ssize_t part; \
    unsigned signals; \
    do signals = lockstep_baton_signals(), part = call; \
    while (part > 0 && (done += part) < count && signals != lockstep_baton_signals()); \
    done ? (ssize_t)done : part; \
})

enum { DESCRIPTORS_MAX = 1 << 16 };  // Nothing is known of a higher one.

typedef enum {
    PROGRAM,
    PACKAGE,   // An installed simulation code, or an extension of Python.
    LANGUAGE,  // It acts for its caller.
    LIBRARY,
} Owner;

Owner lockstep_owner_of(void *code);
int64_t lockstep_now_ns(void);
void lockstep_note_broken(int error);
void lockstep_note_hang_up(void);
void lockstep_note_poll(void);
int lockstep_baton_is_claimed(void);
void lockstep_baton_claim(void);
void lockstep_baton_take_over(void);
int lockstep_baton_join(int fd, int seat);
void lockstep_baton_allow(int allowed);
int lockstep_baton_is_timed(void);
unsigned lockstep_baton_signals(void);
int64_t lockstep_baton_slice_ns(void);
void lockstep_baton_end_slice(void);
int lockstep_company_works(void);
int lockstep_company_goes_on(void);
void lockstep_await_core(int core);
int lockstep_lend(int core, int is_pinned, int64_t now_ns, int64_t waited_ns, int64_t *cost_ns);
void lockstep_watch_socket(int fd, void *caller);
void lockstep_cpp_watch(void);
int lockstep_cpp_flush(void);
int lockstep_cpp_holds(int fd);
void lockstep_cpp_note_opened(int fd);
void lockstep_read_timer(int id, int64_t found[3]);
int lockstep_flush(void);
int lockstep_is_flushed(int fd);
int lockstep_library_may_hold(int fd);
int lockstep_mend_once(int fd);
int lockstep_opened(int fd, int folder, const char *path, int flags, void *caller);
void lockstep_note_writer(int fd, uintmax_t inode);
void lockstep_note_failure(int fd, const char *name);
int lockstep_check_stream(FILE *stream);
void lockstep_check_streams(void);
int lockstep_is_in_mpi(void *code);
int lockstep_mpi_is_initialised(void *library);
void lockstep_mpi_drain(void *library);
