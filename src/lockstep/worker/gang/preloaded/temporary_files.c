// The C library's `tmpfile` uses /tmp whatever TMPDIR says, and a confined run may not write there.
#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

FILE *tmpfile(void) {
    char path[PATH_MAX];
    const char *folder = getenv("LOCKSTEP_SHM_FOLDER") ? getenv("TMPDIR") : NULL;
    snprintf(path, sizeof path, "%s/tmpfile-XXXXXX", folder ?: P_tmpdir);
    int fd = mkstemp(path);
    if (fd < 0) return NULL;
    unlink(path);
    FILE *file = fdopen(fd, "w+b");
    if (!file) close(fd);
    return file;
}

FILE *tmpfile64(void) { return tmpfile(); }
