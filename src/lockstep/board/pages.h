/* Linux's calls on pages and bits, which Cython does not declare. */

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#define leading_zeros __builtin_clzll
#define trailing_zeros __builtin_ctzll
#define prefetch __builtin_prefetch
#if defined(__x86_64__) /* Without -mprfchw, the builtin would fetch the line only to read. */
#define prefetch_to_write(at) __asm__ volatile("prefetchw (%0)" : : "r"(at))
#else
#define prefetch_to_write(at) __builtin_prefetch(at, 1)
#endif

/* Replaces the pages at `to` in one step. Not 0 on failure. */
static int move_pages(void *from, size_t nbytes, void *to) {
    return mremap(from, nbytes, nbytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) == MAP_FAILED;
}

/* Gives a file's pages back to the system. They read as zeros afterwards. */
static void punch(int fd, int64_t start, int64_t nbytes) {
    fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, nbytes);
}

static void *empty_and_close(void *fd) {
    punch((intptr_t)fd, 0, INT64_MAX);
    close((intptr_t)fd);
    return NULL;
}

/* Ends a file that others may have mapped for long yet. */
static void discard_file(intptr_t fd, int in_background) {
    pthread_t thread;
    if (in_background && !pthread_create(&thread, NULL, empty_and_close, (void *)fd))
        pthread_detach(thread);
    else
        empty_and_close((void *)fd);
}
