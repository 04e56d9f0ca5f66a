// Named shared memory and semaphores go into the gang's folder, which goes with the gang,
// or else into that of a confined run, which may not use /dev/shm.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE    // It would define open.
#undef _FILE_OFFSET_BITS  // It would rename open.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "native.h"

static char *shared_path(char *path, const char *kind, const char *name) {
    const char *folder = getenv("LOCKSTEP_GANG_FOLDER") ?: getenv("LOCKSTEP_SHM_FOLDER");
    while (*name == '/') name++;
    snprintf(path, PATH_MAX, "%s/%s%s", folder ?: "/dev/shm", kind, name);
    return path;
}

#define PATH_OF(kind, name) shared_path((char[PATH_MAX]){0}, kind, name)

int shm_open(const char *name, int flags, mode_t mode) {
    return open(PATH_OF("", name), flags | O_NOFOLLOW | O_CLOEXEC, mode);
}

int shm_unlink(const char *name) { return unlink(PATH_OF("", name)); }

// The file gets its name only once it holds the semaphore.
static int make_semaphore(const char *path, unsigned value) {
    sem_t initial;
    char *draft = PATH_OF("sem-", "XXXXXX");
    int fd = sem_init(&initial, 1, value) ? -1 : mkostemp(draft, O_CLOEXEC);
    if (fd < 0) return errno;
    int is_made = write(fd, &initial, sizeof initial) == sizeof initial && !link(draft, path);
    int error = is_made ? 0 : errno;
    unlink(draft);
    close(fd);
    return error;
}

sem_t *sem_open(const char *name, int flags, ...) {
    const char *path = PATH_OF("sem.", name);
    if (flags & O_CREAT) {
        va_list more;
        va_start(more, flags);
        (void)va_arg(more, mode_t);
        errno = make_semaphore(path, va_arg(more, unsigned));
        va_end(more);
        if (errno && (errno != EEXIST || flags & O_EXCL)) return SEM_FAILED;
    }
    int fd = open(path, O_RDWR | O_NOFOLLOW | O_CLOEXEC);
    if (fd < 0) return SEM_FAILED;
    sem_t *mapped = mmap(NULL, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    return mapped == MAP_FAILED ? SEM_FAILED : mapped;
}

int sem_close(sem_t *semaphore) { return munmap(semaphore, sizeof(sem_t)); }

int sem_unlink(const char *name) { return unlink(PATH_OF("sem.", name)); }

static int starts_with(const char *volatile path, const char *start) {  // It may be null.
    return path && !strncmp(path, start, strlen(start));
}

// MPICH, Intel MPI and Python's multiprocessing make some files by their paths, not with shm_open.
static const char *moved(char *room, const char *path) {
    static const char *starts[] = {"/dev/shm/mpich_", "/dev/shm/Intel_MPI_", "/dev/shm/pym-", 0};
    for (const char **start = starts; *start; start++)
        if (starts_with(path, *start)) return shared_path(room, "", path + strlen("/dev/shm/"));
    return path;
}

#define WITH_ROOM(name) \
    NEXT(name);         \
    char room[PATH_MAX]

#define MOVE_OPEN(name)                                                                   \
    int name(const char *path, int flags, ...) {                                          \
        WITH_ROOM(name);                                                                  \
        va_list more;                                                                     \
        va_start(more, flags);                                                            \
        mode_t mode = TAKES_MODE(flags) ? va_arg(more, mode_t) : 0;                       \
        va_end(more);                                                                     \
        int fd = next(moved(room, path), flags, mode);                                    \
        return lockstep_opened(fd, AT_FDCWD, path, flags, __builtin_return_address(0));   \
    }

#define MOVE_MKSTEMP(name)                                                                \
    int name(char *pattern) {                                                             \
        WITH_ROOM(name);                                                                  \
        if (moved(room, pattern) == pattern) return next(pattern);                        \
        int fd = next(room);                                                              \
        strcpy(strrchr(pattern, '/'), strrchr(room, '/'));                                \
        return fd;                                                                        \
    }

MOVE_OPEN(open)
MOVE_OPEN(open64)
MOVE_MKSTEMP(mkstemp)
MOVE_MKSTEMP(mkstemp64)

int unlink(const char *path) {
    WITH_ROOM(unlink);
    return next(moved(room, path));
}
