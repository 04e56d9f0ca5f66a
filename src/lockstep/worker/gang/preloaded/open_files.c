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
#include <sys/syscall.h>
#include <unistd.h>

#include "native.h"

enum { FORTRANS_MAX = 16, HAS_IOSTAT = 1 << 5, HAS_NUMBER = 1 << 9, HAS_FILE = 1 << 14 };

extern FILE *_IO_list_all;
void _IO_list_lock(void), _IO_list_unlock(void);

static struct {
    ino_t inode;
    void *caller;
} openers[DESCRIPTORS_MAX];

static struct {
    ino_t inode;  // Of the file that a library has opened or been handed.
    int has_buffer;
    void *asker;  // The latest caller of `ferror`.
} libraries[DESCRIPTORS_MAX];

// Reads some bytes of a file that may be open only for writing.
static int peek(int fd, void *into, size_t nbytes, off_t at) {
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int reader = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    int is_read = pread(reader, into, nbytes, at) == nbytes;
    close(reader);
    return is_read;
}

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
    int result = lockstep_cpp_flush() ?: fflush(NULL);
    lockstep_check_streams();
    return result;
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

// A library's file passes only as a log: with text that ends in a whole line.
int lockstep_library_may_hold(int fd) {
    struct stat file;
    unsigned char end[256];
    if (fd >= DESCRIPTORS_MAX || fstat(fd, &file) || libraries[fd].inode != file.st_ino) return 0;
    size_t count = file.st_size < sizeof end ? file.st_size : sizeof end;
    if (libraries[fd].has_buffer || !count || !peek(fd, end, count, file.st_size - count)) return 1;
    for (size_t at = 0; at < count; at++)
        if (end[at] < '\a') return 1;
    return end[count - 1] != '\n';
}

// After `lockstep_flush`. MPI's own writes are in the file when their calls return.
int lockstep_is_flushed(int fd) {
    struct stat file;
    char path[32];
    if (fstat(fd, &file) || lockstep_cpp_holds(fd) || lockstep_library_may_hold(fd)) return 0;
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
    if (fd < DESCRIPTORS_MAX) memset(libraries + fd, 0, sizeof *libraries);
    lockstep_cpp_note_opened(fd);
    lockstep_note_writer(fd, file.st_ino);
    int is_whole = lockstep_mend_once(fd);
    errno = is_whole ? error : EIO;
    return is_whole;
}

int lockstep_opened(int fd, int folder, const char *path, int flags, void *caller) {
    if (fd < 0) lockstep_note_failure(folder, path);
    if (fd < 0 || !(flags & O_ACCMODE) || lockstep_note_opened(fd, caller)) return fd;
    close(fd);
    return errno = EIO, -1;
}

// Handing over.

static void note_library(int fd, int has_buffer) {
    struct stat file;
    int error = errno;
    if (fd >= 0 && fd < DESCRIPTORS_MAX && !fstat(fd, &file) && S_ISREG(file.st_mode))
        libraries[fd].inode = file.st_ino, libraries[fd].has_buffer = has_buffer;
    errno = error;
}

static FILE *used_by(void *caller, FILE *stream) {
    if (stream && __fwritable(stream) && lockstep_owner_of(caller) == LIBRARY && !lockstep_is_in_mpi(caller))
        note_library(stream->_fileno, 0);
    return stream;
}

FILE *fdopen(int fd, const char *mode) {
    NEXT(fdopen);
    return used_by(__builtin_return_address(0), next(fd, mode));
}

// A library checks a stream that it is handed, as bzip2's does before it holds any byte.
int ferror(FILE *stream) {
    NEXT(ferror);
    void *caller = __builtin_return_address(0);
    int fd = stream->_fileno;
    if (fd >= 0 && fd < DESCRIPTORS_MAX && libraries[fd].asker != caller)
        libraries[fd].asker = caller, used_by(caller, stream);
    return next(stream);
}

// zlib's `gzdopen` only makes up a name for its descriptor. That call also shows where zlib is linked
// statically or called by ctypes, which standing in for `gzdopen` would miss.
static void note_if_zlib(const char *format, va_list values) {
    va_list copy;
    if (strcmp(format, "<fd:%d>")) return;
    va_copy(copy, values);
    note_library(va_arg(copy, int), 1);
    va_end(copy);
}

#define WATCH_SNPRINTF(call)      \
    va_list values;               \
    va_start(values, format);     \
    note_if_zlib(format, values); \
    int count = call;             \
    va_end(values);               \
    return count

int snprintf(char *into, size_t room, const char *format, ...) {
    WATCH_SNPRINTF(vsnprintf(into, room, format, values));
}

int __vsnprintf_chk(char *, size_t, int, size_t, const char *, va_list);

int __snprintf_chk(char *into, size_t room, int level, size_t size, const char *format, ...) {
    WATCH_SNPRINTF(__vsnprintf_chk(into, room, level, size, format, values));
}

static FILE *opened(FILE *stream, const char *path, void *caller) {
    if (!stream && path) lockstep_note_failure(AT_FDCWD, path);
    if (!stream || !__fwritable(stream) || lockstep_note_opened(fileno(stream), NULL)) return used_by(caller, stream);
    fclose(stream);
    return errno = EIO, NULL;
}

#define WATCH_FOPEN(name)                                                   \
    FILE *name(const char *path, const char *mode) {                        \
        NEXT(name);                                                         \
        return opened(next(path, mode), path, __builtin_return_address(0)); \
    }

#define WATCH_FREOPEN(name)                                                         \
    FILE *name(const char *path, const char *mode, FILE *stream) {                  \
        NEXT(name);                                                                 \
        lockstep_check_stream(stream);                                              \
        return opened(next(path, mode, stream), path, __builtin_return_address(0)); \
    }

#define WATCH_FORTIFIED_OPEN(name)                                                                     \
    int name(const char *path, int flags) {                                                            \
        NEXT(name);                                                                                    \
        return lockstep_opened(next(path, flags), AT_FDCWD, path, flags, __builtin_return_address(0)); \
    }

#define WATCH_OPENAT(name)                                                                           \
    int name(int folder, const char *path, int flags, ...) {                                         \
        NEXT(name);                                                                                  \
        va_list more;                                                                                \
        va_start(more, flags);                                                                       \
        mode_t mode = TAKES_MODE(flags) ? va_arg(more, mode_t) : 0;                                  \
        va_end(more);                                                                                \
        int fd = next(folder, path, flags, mode);                                                    \
        return lockstep_opened(fd, folder, path, flags, __builtin_return_address(0));                \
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
