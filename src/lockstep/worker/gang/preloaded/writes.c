// Notes each file of the working folder that is opened for writing, and each write to it or to a
// restart file that the disk refuses. files/writes.py reads the notes.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS  // It would rename pwrite and others.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "native.h"

extern FILE *_IO_list_all;
int _IO_fflush(FILE *);
void _IO_list_lock(void), _IO_list_unlock(void);

static const char *rank, *notes, *restarts, *folder;  // NULL unless this process takes notes.
static char is_noted_fd[DESCRIPTORS_MAX], is_misread[DESCRIPTORS_MAX];

// A rank calls it again, once it has set the variable. That has these four as its lines.
__attribute__((constructor)) void lockstep_begin_noting(void) {
    char *given = getenv("LOCKSTEP_WRITES"), *lines = given ? strdup(given) : NULL;
    rank = strsep(&lines, "\n"), notes = strsep(&lines, "\n"), restarts = strsep(&lines, "\n");
    folder = lines;
}

static int starts_with(const char *path, const char *start) { return !strncmp(path, start, strlen(start)); }

static int open_unseen(const char *path) {
    return syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
}

// The file is `name` within the folder `fd`, or without a name `fd` itself. Returns whether it counts.
static int note(int error, ino_t inode, int fd, const char *name) {
    char link[32] = "/proc/self/cwd", line[2 * PATH_MAX + 64];
    int kept = errno, head = snprintf(line, 64, "%d %.12s %ju ", error, rank, (uintmax_t)inode), end = head;
    if (fd != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!name || *name != '/') end += readlink(link, line + head, PATH_MAX - 1);
    line[end] = 0;
    if (name) end += snprintf(line + end, PATH_MAX, *name == '/' ? "%.4000s" : "/%.4000s", name);
    int counts = end > head && (starts_with(line + head, folder) || starts_with(line + head, restarts));
    if (counts) {
        int file = open_unseen(notes), is_noted = syscall(SYS_write, file, line, end + 1) == end + 1;
        close(file);
        snprintf(line, sizeof line, "%s.failed", notes);  // An empty file needs no room.
        if (error && !is_noted) close(open_unseen(line));
    }
    errno = kept;
    return counts;
}

void lockstep_note_writer(int fd, uintmax_t inode) {
    int counts = folder && note(0, inode, fd, NULL);
    if (fd < DESCRIPTORS_MAX) is_noted_fd[fd] = counts, is_misread[fd] = 0;
}

static int is_of_the_disk(int error) {
    return error == ENOSPC || error == EDQUOT || error == EIO || error == EROFS || error == EFBIG;
}

// After a call that has failed, with its errno.
void lockstep_note_failure(int fd, const char *name) {
    if (folder && is_of_the_disk(errno)) note(errno, 0, fd, name);
}

#define WATCH(type, name, parameters, arguments, fd, path) \
    type name parameters {                                 \
        NEXT(name);                                        \
        type result = next arguments;                      \
        if (result < 0) lockstep_note_failure(fd, path);   \
        return result;                                     \
    }

ssize_t write(int fd, const void *data, size_t count) {
    NEXT(write);
    ssize_t result = WHOLE(next(fd, (const char *)data + done, count - done), count);
    if (result < 0) lockstep_note_failure(fd, NULL);
    return result;
}

// `writev` is in connections.c, and what opens files is in open_files.c.
WATCH(ssize_t, pwrite, (int fd, const void *data, size_t n, off_t at), (fd, data, n, at), fd, NULL)
WATCH(ssize_t, pwrite64, (int fd, const void *data, size_t n, off64_t at), (fd, data, n, at), fd, NULL)
WATCH(ssize_t, pwritev, (int fd, const struct iovec *v, int n, off_t at), (fd, v, n, at), fd, NULL)
WATCH(ssize_t, pwritev64, (int fd, const struct iovec *v, int n, off64_t at), (fd, v, n, at), fd, NULL)
WATCH(ssize_t, sendfile, (int fd, int from, off_t *at, size_t n), (fd, from, at, n), fd, NULL)
WATCH(ssize_t, sendfile64, (int fd, int from, off64_t *at, size_t n), (fd, from, at, n), fd, NULL)
WATCH(ssize_t, copy_file_range, (int from, off64_t *at, int fd, off64_t *to, size_t n, unsigned flags),
      (from, at, fd, to, n, flags), fd, NULL)
WATCH(int, fsync, (int fd), (fd), fd, NULL)
WATCH(int, fdatasync, (int fd), (fd), fd, NULL)
WATCH(int, mkdir, (const char *path, mode_t mode), (path, mode), AT_FDCWD, path)
WATCH(int, mkdirat, (int fd, const char *path, mode_t mode), (fd, path, mode), fd, path)
WATCH(int, rename, (const char *old, const char *path), (old, path), AT_FDCWD, path)
WATCH(int, renameat, (int from, const char *old, int fd, const char *path), (from, old, fd, path), fd, path)
WATCH(int, symlink, (const char *text, const char *path), (text, path), AT_FDCWD, path)
WATCH(int, symlinkat, (const char *text, int fd, const char *path), (text, fd, path), fd, path)
WATCH(int, link, (const char *old, const char *path), (old, path), AT_FDCWD, path)

// A network's file system may refuse writes only when the file is closed.
static int closed(int fd, int result) {
    if (fd < 0 || fd >= DESCRIPTORS_MAX || !is_noted_fd[fd]) return result;
    if (result) lockstep_note_failure(AT_FDCWD, folder);
    return result;
}

int __close(int);  // A child of `vfork` may look nothing up.

int close(int fd) { return closed(fd, __close(fd)); }

// The C library's streams write by calls of its own. They remember a failure, but not its cause.
static void note_if_failed(FILE *stream) {
    int fd = stream->_fileno;
    if (!folder || !__fwritable(stream) || !(stream->_flags & _IO_ERR_SEEN) || fd < 0) return;
    if (is_of_the_disk(errno)) note(errno, 0, fd, NULL);
    else if (errno != EBADF && !(fd < DESCRIPTORS_MAX && is_misread[fd])) note(EIO, 0, fd, NULL);
}

// Reading a stream that is only for writing sets the same flag.
static void before_reading(FILE *stream) {
    if (folder && !__freadable(stream) && (unsigned)stream->_fileno < DESCRIPTORS_MAX) is_misread[stream->_fileno] = 1;
}

#define WATCH_READ(type, name, parameters, arguments)  \
    type name parameters {                             \
        NEXT(name);                                    \
        return before_reading(stream), next arguments; \
    }

WATCH_READ(int, fgetc, (FILE *stream), (stream))
WATCH_READ(int, getc, (FILE *stream), (stream))
WATCH_READ(char *, fgets, (char *into, int room, FILE *stream), (into, room, stream))
WATCH_READ(size_t, fread, (void *into, size_t size, size_t count, FILE *stream), (into, size, count, stream))

// Returns what a flush of the stream does.
int lockstep_check_stream(FILE *stream) {
    int result = folder && stream->_fileno >= 0 && __fwriting(stream) ? _IO_fflush(stream) : 0;
    note_if_failed(stream);
    return result;
}

void lockstep_check_streams(void) {
    _IO_list_lock();
    for (FILE *each = _IO_list_all; each; each = each->_chain) note_if_failed(each);
    _IO_list_unlock();
}

// The C library's own last flush comes after this, and takes no locks either.
__attribute__((destructor)) static void check_at_exit(void) {
    for (FILE *each = folder ? _IO_list_all : NULL; each; each = each->_chain) {
        if (each->_fileno >= 0 && __fpending(each)) fflush_unlocked(each);
        note_if_failed(each);
    }
}

int fclose(FILE *stream) {
    NEXT(fclose);
    int flushed = lockstep_check_stream(stream), error = errno, fd = stream->_fileno;
    int result = closed(fd, next(stream));
    return flushed ? (errno = error, flushed) : result;
}

void clearerr(FILE *stream) {
    NEXT(clearerr);
    note_if_failed(stream), next(stream);
}

void rewind(FILE *stream) {
    NEXT(rewind);
    lockstep_check_stream(stream), next(stream);
}
