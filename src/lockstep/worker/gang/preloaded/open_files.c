// Flushes the streams of C, C++ and gfortran, and says which descriptors are theirs.
// It also sees each file that is opened for writing, which a killed rank may have left torn.
// See journal/files-of-ranks.md.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE    // It would define openat.
#undef _FILE_OFFSET_BITS  // It would rename fopen.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "native.h"

enum { FORTRANS_MAX = 16, HAS_IOSTAT = 1 << 5, HAS_NUMBER = 1 << 9, HAS_FILE = 1 << 14 };

extern FILE *_IO_list_all;
void _IO_list_lock(void), _IO_list_unlock(void);

static struct {
    ino_t inode;
    void *caller;
} openers[DESCRIPTORS_MAX];

// Flushing.

typedef struct {  // Each wheel may bring its own libgfortran.
    const char *paths[FORTRANS_MAX];
    int count;
} Fortrans;

typedef struct {  // What gfortran compiles `inquire(file=..., number=..., iostat=...)` to.
    int32_t flags, unit;
    void *source[4];
    int32_t *status;
    void *exists[2];
    int32_t *number;
    void *named[4];
    const char *file;
    size_t file_length;
    void *rest[64];
} Inquiry;

static int note_fortran(struct dl_phdr_info *object, size_t size, void *into) {
    Fortrans *found = into;
    if (strstr(object->dlpi_name, "/libgfortran")) found->paths[found->count++] = object->dlpi_name;
    return found->count == FORTRANS_MAX;
}

// Flushes the unit that has this file. Without one, it flushes all but those of `newunit`.
static int flush_fortran(const char *file) {
    Fortrans found = {0};
    int has_unit = 0;
    dl_iterate_phdr(note_fortran, &found);
    while (found.count--) {
        void *library = dlopen(found.paths[found.count], RTLD_LAZY | RTLD_NOLOAD);
        if (!library) continue;
        void (*inquire)(Inquiry *) = dlsym(library, "_gfortran_st_inquire");
        void (*flush)(int32_t *) = dlsym(library, "_gfortran_flush_i4");
        int32_t status, unit = -1;
        if (file && inquire)
            inquire(&(Inquiry){HAS_IOSTAT | HAS_NUMBER | HAS_FILE, .status = &status, .number = &unit,
                               .file = file, .file_length = strlen(file)});
        if (flush && (!file || unit != -1)) flush(file ? &unit : NULL), has_unit = 1;
        dlclose(library);
    }
    return has_unit;
}

// Like fflush(NULL).
int lockstep_flush(void) {
    flush_fortran(NULL);
    return lockstep_cpp_flush() ?: fflush(NULL);
}

static int has_c_stream(int fd) {
    _IO_list_lock();
    FILE *stream = _IO_list_all;
    while (stream && !(stream->_fileno == fd && __fwritable(stream))) stream = stream->_chain;
    _IO_list_unlock();
    return stream != NULL;
}

static void *opener_of(int fd) {
    struct stat file;
    return fd < DESCRIPTORS_MAX && !fstat(fd, &file) && openers[fd].inode == file.st_ino ? openers[fd].caller : NULL;
}

// Whether it is known to have been opened by another library than the one with that `code`.
int lockstep_was_opened_outside(int fd, void *code) {
    Dl_info opener, given;
    return dladdr(opener_of(fd), &opener) && dladdr(code, &given) && opener.dli_fbase != given.dli_fbase;
}

// After `lockstep_flush`. MPI's own writes are in the file when their calls return.
int lockstep_is_flushed(int fd) {
    struct stat file;
    char path[32];
    if (fstat(fd, &file) || lockstep_cpp_holds(fd)) return 0;
    if (has_c_stream(fd) || lockstep_is_in_mpi(opener_of(fd))) return 1;
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    return flush_fortran(path);
}

// Opening.

// Returns 0, with errno, if nothing may be added to the file.
int lockstep_note_opened(int fd, void *caller) {
    struct stat file;
    int error = errno;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 1;
    if (fd < DESCRIPTORS_MAX) openers[fd].inode = file.st_ino, openers[fd].caller = caller;
    lockstep_cpp_note_opened(fd);
    int is_whole = lockstep_mend_once(fd);
    errno = is_whole ? error : EIO;
    return is_whole;
}

int lockstep_opened(int fd, int flags, void *caller) {
    if (fd < 0 || !(flags & O_ACCMODE) || lockstep_note_opened(fd, caller)) return fd;
    close(fd);
    return errno = EIO, -1;
}

static FILE *opened(FILE *stream) {
    if (!stream || !__fwritable(stream) || lockstep_note_opened(fileno(stream), NULL)) return stream;
    fclose(stream);
    return errno = EIO, NULL;
}

#define NEXT(name) \
    static __typeof__(name) *_Atomic next; \
    if (!next) next = dlsym(RTLD_NEXT, #name)

#define WATCH_FOPEN(name)                            \
    FILE *name(const char *path, const char *mode) { \
        NEXT(name);                                  \
        return opened(next(path, mode));             \
    }

#define WATCH_FREOPEN(name)                                        \
    FILE *name(const char *path, const char *mode, FILE *stream) { \
        NEXT(name);                                                \
        return opened(next(path, mode, stream));                   \
    }

#define WATCH_FORTIFIED_OPEN(name)                                                     \
    int name(const char *path, int flags) {                                            \
        NEXT(name);                                                                    \
        return lockstep_opened(next(path, flags), flags, __builtin_return_address(0)); \
    }

#define WATCH_OPENAT(name)                                                                           \
    int name(int folder, const char *path, int flags, ...) {                                         \
        NEXT(name);                                                                                  \
        va_list more;                                                                                \
        va_start(more, flags);                                                                       \
        mode_t mode = TAKES_MODE(flags) ? va_arg(more, mode_t) : 0;                                  \
        va_end(more);                                                                                \
        return lockstep_opened(next(folder, path, flags, mode), flags, __builtin_return_address(0)); \
    }

// `open` itself is in shared_memory.c.
WATCH_FOPEN(fopen)
WATCH_FOPEN(fopen64)
WATCH_FREOPEN(freopen)
WATCH_FREOPEN(freopen64)
WATCH_FORTIFIED_OPEN(__open_2)
WATCH_FORTIFIED_OPEN(__open64_2)
WATCH_OPENAT(openat)
WATCH_OPENAT(openat64)
