// Notes when a TCP connection of the MPI library breaks. The library may say nothing, and wait for
// ever for a message that was on it. See journal/bugs/gang-waits-after-a-reset.md.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE  // It would define recv.
#include <dlfcn.h>
#include <errno.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "native.h"

int lockstep_is_in_mpi(void *code) {
    static const char *names[] = {
        "/libfabric", "/libmpi", "/libopen-pal", "/mca_btl", "/mca_fs", "/mca_io", "/libucs", 0};
    Dl_info found;
    const char *file = dladdr(code, &found) ? strrchr(found.dli_fname, '/') : NULL;
    for (const char **name = names; file && *name; name++)
        if (strstr(file, *name)) return 1;
    return 0;
}

// A rank that only waits learns by a probe of a reset that has reached just the other end.
void lockstep_watch_socket(int fd, void *caller) {
    if (!lockstep_is_in_mpi(caller)) return;
    int kept = errno, every_s = 5, tries = 127;  // A cut is for the nodes to judge.
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &every_s, sizeof every_s);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPINTVL, &every_s, sizeof every_s);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPCNT, &tries, sizeof tries);
    setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, sizeof(int));
    errno = kept;
}

// libfabric turns the probes off once it has connected.
int setsockopt(int fd, int level, int option, const void *value, socklen_t size) {
    static int (*_Atomic next)(int, int, int, const void *, socklen_t);
    if (!next) next = dlsym(RTLD_NEXT, "setsockopt");
    int result = next(fd, level, option, value, size);
    if (!result && level == SOL_SOCKET && option == SO_KEEPALIVE && !*(const int *)value)
        lockstep_watch_socket(fd, __builtin_return_address(0));
    return result;
}

// Two ranks that call each other at once drop one connection, after a greeting each way at most.
static int has_carried_messages(int fd) {
    struct tcp_info info = {0};
    if (getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info})) return 0;
    return info.tcpi_data_segs_in > 1 || info.tcpi_data_segs_out > 1;
}

static void on_error(int fd, int error, void *caller) {
    int kept = errno;
    int is_broken = error == ECONNRESET || error == ECONNABORTED || error == EPIPE ||
                    error == ETIMEDOUT || error == EHOSTUNREACH || error == ENETUNREACH;
    if (is_broken && has_carried_messages(fd) && lockstep_is_in_mpi(caller)) lockstep_note_broken(error);
    errno = kept;
}

static void on_hang_up(int fd, void *caller) {
    int kept = errno;
    if (has_carried_messages(fd) && lockstep_is_in_mpi(caller)) lockstep_note_hang_up();
    errno = kept;
}

#define WATCH(name, parameters, call)                                     \
    ssize_t name parameters {                                             \
        static ssize_t(*_Atomic next) parameters;                         \
        if (!next) next = dlsym(RTLD_NEXT, #name);                        \
        ssize_t result = call;                                            \
        if (result < 0) lockstep_note_failure(fd, NULL);                  \
        if (result < 0) on_error(fd, errno, __builtin_return_address(0)); \
        if (!result) on_hang_up(fd, __builtin_return_address(0));         \
        return result;                                                    \
    }

WATCH(recv, (int fd, void *data, size_t count, int flags), next(fd, data, count, flags))
WATCH(send, (int fd, const void *data, size_t count, int flags),
      WHOLE(next(fd, (const char *)data + done, count - done, flags), count))
WATCH(recvmsg, (int fd, struct msghdr *message, int flags), next(fd, message, flags))
WATCH(sendmsg, (int fd, const struct msghdr *message, int flags), next(fd, message, flags))
WATCH(readv, (int fd, const struct iovec *parts, int count), next(fd, parts, count))
WATCH(writev, (int fd, const struct iovec *parts, int count), next(fd, parts, count))

// This is how libfabric learns of it on a connection that has nothing to send.
int getsockopt(int fd, int level, int option, void *value, socklen_t *size) {
    int result = syscall(SYS_getsockopt, fd, level, option, value, size);
    if (!result && level == SOL_SOCKET && option == SO_ERROR && *size == sizeof(int))
        on_error(fd, *(int *)value, __builtin_return_address(0));
    return result;
}

// In MPI_Finalize, MPICH closes its UCX endpoints and then sleeps in its launcher's barrier. Over
// TCP, a later rank's closing needs an answer, so UCX must go on working during that sleep.
static __thread struct {
    void *worker;
    unsigned (*progress)(void *worker);
} closing __attribute__((tls_model("initial-exec")));

void *ucp_disconnect_nb(void *endpoint) {
    Dl_info caller = {.dli_fname = ""};
    dladdr(__builtin_return_address(0), &caller);
    void *library = dlopen(caller.dli_fname, RTLD_LAZY | RTLD_NOLOAD);  // Its UCX may be private.
    void *found = dlsym(library, "ucp_disconnect_nb");
    if (!found || found == ucp_disconnect_nb) library = RTLD_NEXT;
    if (!strcmp(getenv("UCX_TLS") ?: "", "self,sm,tcp") && strstr(caller.dli_fname, "/libmpi")) {
        closing.worker = *(void **)endpoint;  // An endpoint begins with its worker.
        closing.progress = dlsym(library, "ucp_worker_progress");
    }
    return ((void *(*)(void *))dlsym(library, "ucp_disconnect_nb"))(endpoint);
}

ssize_t read(int fd, void *data, size_t count) {
    static ssize_t (*_Atomic next)(int, void *, size_t);
    if (!next) next = dlsym(RTLD_NEXT, "read");
    if (closing.worker && fd == atoi(getenv("PMI_FD") ?: "-1")) {
        while (poll(&(struct pollfd){fd, POLLIN}, 1, 1) <= 0) closing.progress(closing.worker);
        closing.worker = NULL;
    }
    return next(fd, data, count);
}
