// Keeps Unix sockets and `truncate` working under the filter of worker/broker.py. It guards nothing.
#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS  // It would rename truncate.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include "native.h"

enum { CONNECT, LISTEN, WORD = 32 };

static char broker[2][WORD];  // Its address and its password, if there is one.

__attribute__((constructor)) static void find_broker(void) {
    const char *given = getenv("LOCKSTEP_BROKER") ?: "";
    if (strlen(given) == sizeof broker) memcpy(broker, given, sizeof broker);
}

// Half of a pair stands in for the socket, until its address is known.
int socket(int family, int type, int protocol) {
    NEXT(socket);
    int ends[2] = {next(family, type, protocol)};
    if (ends[0] < 0 && **broker && family == AF_UNIX && !socketpair(family, type, protocol, ends))
        close(ends[1]);
    if (ends[0] >= 0 && (family == AF_INET || family == AF_INET6))
        lockstep_watch_socket(ends[0], __builtin_return_address(0));
    return ends[0];
}

// Returns a socket, or the negative of an errno.
static int ask(int verb, int type, const struct sockaddr_un *address, socklen_t size) {
    int back[2], error = EACCES;
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, back)) return -errno;
    int line = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    int fds[] = {back[1], open(".", O_PATH | O_CLOEXEC)}, words[] = {verb, type};
    struct sockaddr_un to = {AF_UNIX};
    memcpy(to.sun_path + 1, broker[0], WORD);
    struct iovec parts[] = {
        {broker[1], WORD}, {words, sizeof words}, {(void *)address->sun_path, size - sizeof(sa_family_t)}};
    union {
        struct cmsghdr head;
        char room[CMSG_SPACE(sizeof fds)];
    } control = {{.cmsg_len = CMSG_LEN(sizeof fds), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    memcpy(CMSG_DATA(&control.head), fds, sizeof fds);
    struct msghdr request = {&to, sizeof(sa_family_t) + 1 + WORD, parts, 3, &control, sizeof control};
    struct msghdr reply = {NULL, 0, &(struct iovec){&error, sizeof error}, 1, &control, sizeof control};
    TEMP_FAILURE_RETRY(sendmsg(line, &request, 0));
    close(line), close(fds[0]), close(fds[1]);
    TEMP_FAILURE_RETRY(recvmsg(back[0], &reply, MSG_CMSG_CLOEXEC));
    close(back[0]);
    if (error || !CMSG_FIRSTHDR(&reply)) return -(error ?: EMFILE);
    memcpy(fds, CMSG_DATA(&control.head), sizeof *fds);
    return *fds;
}

// The type of a socket that stands in for another, or else 0.
static int stands_in(int fd, const struct sockaddr_un *address, socklen_t size) {
    int type = 0;
    if (**broker && size >= sizeof(sa_family_t) && size <= sizeof *address && address->sun_family == AF_UNIX)
        getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    return type == SOCK_DGRAM ? 0 : type;
}

static int replace(int fd, int verb, int type, const struct sockaddr_un *address, socklen_t size) {
    static const int options[] = {SO_RCVTIMEO, SO_SNDTIMEO, SO_PASSCRED, 0};
    int made = ask(verb, type | (fcntl(fd, F_GETFL) & O_NONBLOCK), address, size);
    if (made < 0) return errno = -made, -1;
    for (const int *option = options; *option; option++) {
        struct timeval value;
        socklen_t length = sizeof value;
        if (!getsockopt(fd, SOL_SOCKET, *option, &value, &length))
            setsockopt(made, SOL_SOCKET, *option, &value, length);
    }
    int result = dup3(made, fd, fcntl(fd, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0);
    close(made);
    return result < 0 ? -1 : 0;
}

#define BROKERED(name, verb)                                                                  \
    int name(int fd, __CONST_SOCKADDR_ARG given, socklen_t size) {                            \
        NEXT(name);                                                                           \
        const struct sockaddr_un *address = given.__sockaddr_un__;                            \
        int type = stands_in(fd, address, size);                                              \
        return type ? replace(fd, verb, type, address, size) : next(fd, given, size);         \
    }

BROKERED(connect, CONNECT)
BROKERED(bind, LISTEN)

int truncate(const char *path, off_t length) {
    NEXT(truncate);
    int result = next(path, length);
    if (!result || errno != EACCES || !**broker) return result;
    int fd = open(path, O_WRONLY | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) return -1;
    result = ftruncate(fd, length);
    close(fd);
    return result;
}

int truncate64(const char *path, off64_t length) { return truncate(path, length); }

// Nobody expects these to be interrupted, as they can be while they wait for the broker.
int kill(pid_t pid, int signal) { return TEMP_FAILURE_RETRY(syscall(SYS_kill, pid, signal)); }

int killpg(pid_t group, int signal) { return group < 0 ? (errno = EINVAL, -1) : kill(-group, signal); }
