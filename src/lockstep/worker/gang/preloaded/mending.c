// Has packed/torn.py mend a file before a launch adds to it, and gives this library to every program
// that a rank starts, with whatever environment. See journal/files-of-ranks.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "native.h"

#define PRELOAD "LD_PRELOAD="

enum { MEND, FOLDER, VARIABLES };

static const char *const names[VARIABLES] = {"LOCKSTEP_MEND=", "LOCKSTEP_GANG_FOLDER="};
static char *variables[VARIABLES];  // With their names. The program may clear its environment.
static const char *library;         // NULL unless this process mends.

static struct {  // They are looked up early, since a child of `vfork` may take no lock.
    __typeof__(execve) *execve, *execvpe;
    __typeof__(fexecve) *fexecve;
    __typeof__(posix_spawn) *posix_spawn, *posix_spawnp;
    __typeof__(system) *system;
    __typeof__(popen) *popen;
} next;

#define FIND(name) ({ if (!next.name) next.name = dlsym(RTLD_NEXT, #name); next.name; })

static char *entry_of(const char *name, char *const *environment) {
    for (; environment && *environment; environment++)
        if (!strncmp(*environment, name, strlen(name))) return *environment;
    return NULL;
}

// A rank calls it again, once it has set the variables.
__attribute__((constructor)) void lockstep_begin_mending(void) {
    Dl_info own;
    FIND(execve), FIND(execvpe), FIND(fexecve), FIND(posix_spawn), FIND(posix_spawnp);
    for (int at = 0; at < VARIABLES; at++) {
        char *entry = entry_of(names[at], environ);
        if (!entry || !(variables[at] = strdup(entry))) return;
    }
    if (dladdr(names, &own)) library = own.dli_fname;
}

// Mending.

static const char *value_of(int variable) { return variables[variable] + strlen(names[variable]); }

static int open_unseen(const char *path, int flags) {
    return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0600);
}

// The variable has four lines: how the files begin that it is for, the two words of a command, and
// the environment of that.
static int mend(int fd) {
    char path[32], start[8], lines[strlen(value_of(MEND)) + 1], *rest = strcpy(lines, value_of(MEND));
    unsigned char bytes[2] = {0};
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int reader = open_unseen(path, O_RDONLY), is_read = pread(reader, bytes, 2, 0) == 2;
    close(reader);
    snprintf(start, sizeof start, "%02x%02x", bytes[0], bytes[1]);
    if (!is_read || !strstr(strsep(&rest, "\n"), start)) return 1;
    char *python = strsep(&rest, "\n"), *script = strsep(&rest, "\n");
    char *command[] = {python, "-I", "-S", script, NULL}, *environment[] = {rest, NULL};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, fd, 0);
    int child, status = 0, error = next.posix_spawn(&child, python, &actions, NULL, command, environment);
    posix_spawn_file_actions_destroy(&actions);
    if (!error) TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
    if (fcntl(fd, F_GETFL) & O_APPEND) lseek(fd, 0, SEEK_END);
    return !error && !status;
}

// Only a launch's first opening on a host may mend, since a later one may find a stream that is still
// being written. The gang's folder has a sparse file for each device, with a byte for each inode.
int lockstep_mend_once(int fd) {
    char path[PATH_MAX], is_whole = 0;
    struct stat file;
    if (!library || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 1;
    snprintf(path, sizeof path, "%s/opened-%jx", value_of(FOLDER), (uintmax_t)file.st_dev);
    int seen = open_unseen(path, O_RDWR | O_CREAT);
    if (seen < 0) return 1;
    struct flock byte = {F_WRLCK, SEEK_SET, file.st_ino % (1LL << 62), 1};
    TEMP_FAILURE_RETRY(fcntl(seen, F_OFD_SETLKW, &byte));
    if (pread(seen, &is_whole, 1, byte.l_start) < 1 || !is_whole)
        if ((is_whole = !file.st_size || mend(fd))) (void)!pwrite(seen, &is_whole, 1, byte.l_start);
    byte.l_type = F_UNLCK;
    fcntl(seen, F_OFD_SETLK, &byte);
    close(seen);
    return is_whole;
}

// Starting programs. All memory is on the stack, again for `vfork`.

static size_t count(char *const *words) {
    size_t found = 0;
    while (words && words[found]) found++;
    return found;
}

static size_t preload_bytes(char *const *given) {
    return strlen(entry_of(PRELOAD, given) ?: PRELOAD) + strlen(library ?: "") + 2;
}

// The `given` environment and what it lacks. In a container, the library may be out of reach.
static char *const *completed(char *const *given, char **all, char *preload) {
    if (!library || access(library, R_OK)) return given;
    char **end = all, *others = entry_of(PRELOAD, given);
    for (; given && *given; given++)
        if (*given != others) *end++ = *given;
    *end = NULL;
    for (int at = 0; at < VARIABLES; at++)
        if (!entry_of(names[at], all)) *end++ = variables[at], *end = NULL;
    char *list_end = stpcpy(preload, others ?: PRELOAD);
    if (!strstr(preload, library)) strcpy(stpcpy(list_end, others ? " " : ""), library);
    *end++ = preload, *end = NULL;
    return all;
}

// AddressSanitizer ends a program whose first library is another. This one passes all calls on.
const char *__asan_default_options(void) { return "verify_asan_link_order=0"; }

#define COMPLETED(given) \
    completed(given, alloca((count(given) + VARIABLES + 2) * sizeof(char *)), alloca(preload_bytes(given)))

int execve(const char *path, char *const *words, char *const *given) {
    char *const *environment = COMPLETED(given);
    return FIND(execve)(path, words, environment);
}

int execvpe(const char *name, char *const *words, char *const *given) {
    char *const *environment = COMPLETED(given);
    return FIND(execvpe)(name, words, environment);
}

int fexecve(int fd, char *const *words, char *const *given) {
    char *const *environment = COMPLETED(given);
    return FIND(fexecve)(fd, words, environment);
}

int execv(const char *path, char *const *words) { return execve(path, words, environ); }
int execvp(const char *name, char *const *words) { return execvpe(name, words, environ); }

#define EXEC_LIST(name, with_array, environment)                        \
    int name(const char *path, const char *first, ...) {                \
        va_list more;                                                   \
        size_t length = 1;                                              \
        va_start(more, first);                                          \
        while (va_arg(more, char *)) length++;                          \
        va_end(more);                                                   \
        char *words[length + 1];                                        \
        words[0] = (char *)first;                                       \
        va_start(more, first);                                          \
        for (size_t at = 1; at <= length; at++) words[at] = va_arg(more, char *); \
        char *const *given = environment;                               \
        va_end(more);                                                   \
        return with_array(path, words, given);                          \
    }

EXEC_LIST(execl, execve, environ)
EXEC_LIST(execlp, execvpe, environ)
EXEC_LIST(execle, execve, va_arg(more, char **))

#define SPAWN(name)                                                                              \
    int name(pid_t *child, const char *path, const posix_spawn_file_actions_t *actions,          \
             const posix_spawnattr_t *options, char *const *words, char *const *given) {         \
        char *const *environment = COMPLETED(given);                                             \
        return FIND(name)(child, path, actions, options, words, environment);                    \
    }

SPAWN(posix_spawn)
SPAWN(posix_spawnp)

// `system` and `popen` can only pass on the process's own environment.
static void complete_own_environment(void) {
    char *const *all = COMPLETED(environ);
    const char *const wanted[] = {names[MEND], names[FOLDER], PRELOAD};
    for (size_t at = 0; at < sizeof wanted / sizeof *wanted; at++) {
        char *due = entry_of(wanted[at], all), *copy;
        if (due && strcmp(due, entry_of(wanted[at], environ) ?: "") && (copy = strdup(due))) putenv(copy);
    }
}

int system(const char *command) { return complete_own_environment(), FIND(system)(command); }

FILE *popen(const char *command, const char *mode) {
    return complete_own_environment(), FIND(popen)(command, mode);
}
