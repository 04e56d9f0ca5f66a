// Flushes C++'s file streams, of which no library keeps a list.
//
// The virtual table of a `basic_filebuf` is found by its type's name, which even a stripped program has,
// and that of a derived class by the functions that it inherits. Each gets functions that note the stream.
// Between their calls, a buffer of libstdc++ seems full. So every character passes through them, under a
// lock, and any thread may flush. No function sees a stream move. So one that has moved since its last
// call cannot be flushed, and `lockstep_cpp_holds` tells of it.
#define _GNU_SOURCE
#include <errno.h>
#include <link.h>
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
#include <unwind.h>
#include <wchar.h>

#include "native.h"

enum { SETBUF = 3, SEEKOFF, SEEKPOS, SYNC, UNDERFLOW = 9, PBACKFAIL = 11, XSPUTN, OVERFLOW, SLOTS };
enum { BUCKETS = 251, CLASSES_MAX = 1024, NAME_BYTES = 32 };

typedef struct { long words[2]; } Position;
typedef struct { char *start, *next, *end; } Area;  // Where a stream puts its characters.

typedef struct {
    const char *name;
    int area_at, width;  // In words, and the bytes of a character.
    int file_at;         // In bytes: its `FILE *`, which it uses for the descriptor.
    int hides;           // Whether a buffer seems full wherever it ends before its next character.
} Kind;

enum { GNU_FILE_AT = 8 * sizeof(void *) + sizeof(pthread_mutex_t), LLVM_FILE_AT = 15 * sizeof(void *) };

static const Kind kinds[] = {
    {"St13basic_filebufIc", 4, 1, GNU_FILE_AT, 1},  // libstdc++
    {"St13basic_filebufIw", 4, sizeof(wchar_t), GNU_FILE_AT, 1},
    {"NSt3__113basic_filebufIc", 5, 1, LLVM_FILE_AT, 0},  // libc++
    {"NSt3__113basic_filebufIw", 5, sizeof(wchar_t), LLVM_FILE_AT, 0},
};

typedef struct {
    void **table, *original[SLOTS];
    const Kind *kind;
    int is_base;
} Class;

typedef struct Stream {
    void **buffer;
    const Class *class;
    Area area;         // As it was left, with its true end.
    int depth;         // Of the calls that it is in.
    int has_thrown;    // In a flush, since its buffer was last empty.
    pthread_t writer;  // The latest.
    struct Stream *next;
} Stream;

static struct Bucket {
    pthread_mutex_t lock;
    Stream *first;
} buckets[BUCKETS];

static Class classes[CLASSES_MAX];
static _Atomic int class_count;
static unsigned long long searched;  // So many libraries had been loaded by the last search.
static _Atomic unsigned flushes = 1;
static unsigned held_since[DESCRIPTORS_MAX];  // The `flushes` when a buffer was last empty, or 0 if it is.

static struct Bucket *bucket_of(void **buffer) { return buckets + (uintptr_t)buffer % BUCKETS; }

static Area *area_in(void **buffer, const Stream *stream) {
    return (Area *)(buffer + stream->class->kind->area_at);
}

static int is_as_left(const Area *area, const Stream *stream) {
    return area->start == stream->area.start &&
           (stream->class->kind->hides ? area->end <= area->next : area->end == stream->area.end);
}

static void note_held(const Stream *stream, int holds_some) {
    FILE *file = *(FILE **)((char *)stream->buffer + stream->class->kind->file_at);
    if (!file || file->_fileno < 0 || file->_fileno >= DESCRIPTORS_MAX) return;
    unsigned *since = held_since + file->_fileno;
    *since = holds_some && !stream->has_thrown ? *since ?: flushes : 0;
}

static Stream *enter(void **buffer) {
    struct Bucket *bucket = bucket_of(buffer);
    pthread_mutex_lock(&bucket->lock);
    Stream **at = &bucket->first;
    while (*at && (*at)->buffer != buffer) at = &(*at)->next;
    if (!*at && !(*at = calloc(1, sizeof **at))) abort();
    Stream *stream = *at;
    stream->buffer = buffer, stream->writer = pthread_self();
    if (!stream->class || stream->class->table != *buffer)
        for (stream->class = classes + class_count - 1; stream->class->table != *buffer;) stream->class--;
    Area *area = area_in(buffer, stream);
    if (area->next == area->start) stream->has_thrown = 0;
    if (!stream->depth++ && is_as_left(area, stream)) area->end = stream->area.end;
    return stream;
}

static void leave(Stream *stream) {
    Area *area = area_in(stream->buffer, stream);
    note_held(stream, area->next > area->start);
    if (!--stream->depth && !is_as_left(area, stream)) {
        stream->area = *area;
        if (stream->class->kind->hides) area->end = area->next;
    }
    pthread_mutex_unlock(&bucket_of(stream->buffer)->lock);
}

// The library throws if it cannot encode a character. A handler in C would need libgcc_s, and loading
// that ahead of the program would replace its own. So `call` names its own personality routine.
#ifdef __GCC_HAVE_DWARF2_CFI_ASM
#define UNWINDS_WITH(routine) __asm__(".cfi_personality 0x1b, " #routine)
#else
#define UNWINDS_WITH(routine)
#endif

typedef struct Call {
    Stream *stream;
    struct Call *outer;
} Call;

static __thread Call *innermost;
static __thread jmp_buf *catcher;

// Leaves each call that an exception or a thread's cancellation passes. In a flush, it ends there.
__attribute__((used)) static _Unwind_Reason_Code on_unwind(int version, _Unwind_Action actions) {
    if (!(actions & _UA_CLEANUP_PHASE)) return catcher ? _URC_HANDLER_FOUND : _URC_CONTINUE_UNWIND;
    do leave(innermost->stream), innermost = innermost->outer;
    while (catcher && innermost);
    if (catcher) longjmp(*catcher, 1);
    return _URC_CONTINUE_UNWIND;
}

// Calls the library's function, and leaves. All four pass their arguments and results in registers.
__attribute__((noinline)) static Position call(Stream *stream, int slot, intptr_t a, intptr_t b, intptr_t c) {
    Call this = {stream, innermost};
    innermost = &this;
    UNWINDS_WITH(on_unwind);
    Position (*function)(void **, intptr_t, intptr_t, intptr_t) = stream->class->original[slot];
    Position result = function(stream->buffer, a, b, c);
    innermost = this.outer;
    leave(stream);
    return result;
}

static long on_xsputn(void **buffer, const void *data, long count) {
    return call(enter(buffer), XSPUTN, (intptr_t)data, count, 0).words[0];
}

static int on_overflow(void **buffer, int character) {
    Stream *stream = enter(buffer);
    Area *area = area_in(buffer, stream);
    if (character == EOF || area->next >= area->end || stream->depth > 1)
        return call(stream, OVERFLOW, character, 0, 0).words[0];
    int width = stream->class->kind->width;
    if (width == 1) *area->next = character;
    else *(wchar_t *)area->next = character;
    area->next += width;
    leave(stream);
    return character;
}

static Position on_seekoff(void **buffer, int64_t offset, int from, int mode) {
    return call(enter(buffer), SEEKOFF, offset, from, mode);
}

static int on_sync(void **buffer) { return call(enter(buffer), SYNC, 0, 0, 0).words[0]; }

// Finding the virtual tables.

typedef struct {
    uintptr_t start, end;
    int flags;
} Segment;

typedef struct {
    Segment *all;
    int count;
    int bases;  // So many of the classes are known. Once there are any, their heirs are looked for.
} Segments;

static int by_place(const void *one, const void *other) {
    const Segment *a = one, *b = other;
    return (a->start >= b->end) - (a->end <= b->start);
}

static int flags_at(const Segments *segments, const void *at, size_t nbytes) {
    Segment key = {(uintptr_t)at, (uintptr_t)at + 1};
    const Segment *found = bsearch(&key, segments->all, segments->count, sizeof key, by_place);
    return found && key.end && nbytes <= found->end - key.start ? found->flags : 0;
}

static int has_functions(const Segments *segments, void **table) {
    for (int slot = SLOTS; slot--;)
        if (!(flags_at(segments, table[slot], 1) & PF_X)) return 0;
    return 1;
}

// A table follows a zero and its `type_info`, which has the name.
static const Kind *kind_by_name(const Segments *segments, void **table) {
    void **type = table[-1];
    if (table[-2] || !type || (uintptr_t)type % sizeof type || !has_functions(segments, table)) return NULL;
    if (!(flags_at(segments, type, 2 * sizeof type) & PF_R && flags_at(segments, type[1], NAME_BYTES) & PF_R))
        return NULL;
    for (const Kind *kind = kinds; kind < kinds + sizeof kinds / sizeof *kinds; kind++)
        if (!strncmp(type[1], kind->name, strlen(kind->name))) return kind;
    return NULL;
}

static const Kind *kind_at(const Segments *segments, void **table) {
    if (!segments->bases) return kind_by_name(segments, table);
    for (const Class *base = classes; base < classes + segments->bases; base++) {
        void *const *its = base->original;
        if (base->is_base && ((table[UNDERFLOW] == its[UNDERFLOW] && table[PBACKFAIL] == its[PBACKFAIL]) ||
                              (table[SETBUF] == its[SETBUF] && table[SEEKPOS] == its[SEEKPOS])))
            return base->kind;
    }
    return NULL;
}

static void watch_table(const Segments *segments, void **table, const Kind *kind) {
    if (!kind || table[XSPUTN] == on_xsputn || class_count == CLASSES_MAX) return;
    if (!has_functions(segments, table)) return;
    uintptr_t page = (uintptr_t)table & -getpagesize();
    int runs = flags_at(segments, table, 1) & PF_X ? PROT_EXEC : 0;
    if (mprotect((void *)page, (uintptr_t)(table + SLOTS) - page, PROT_READ | PROT_WRITE | runs)) return;
    Class *class = classes + class_count;
    class->table = table, class->kind = kind, class->is_base = !segments->bases;
    memcpy(class->original, table, sizeof class->original);
    class_count++;
    table[SEEKOFF] = on_seekoff, table[SYNC] = on_sync, table[XSPUTN] = on_xsputn, table[OVERFLOW] = on_overflow;
}

static int list_segments(struct dl_phdr_info *object, size_t size, void *into) {
    Segments *segments = into;
    if (!(segments->all = realloc(segments->all, (segments->count + object->dlpi_phnum) * sizeof(Segment))))
        abort();
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++) {
        uintptr_t start = object->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_LOAD && part->p_memsz)
            segments->all[segments->count++] = (Segment){start, start + part->p_memsz, part->p_flags};
    }
    return 0;
}

// Tables lie in what is read-only after relocation, or in a program at a fixed address among its constants.
static int search(struct dl_phdr_info *object, size_t size, void *segments) {
    const ElfW(Phdr) *parts = object->dlpi_phdr, *end = parts + object->dlpi_phnum, *part;
    int has_relro = 0;
    for (part = parts; part < end; part++) has_relro |= part->p_type == PT_GNU_RELRO;
    for (part = parts; part < end; part++) {
        int may_have = part->p_flags & PF_W ? !has_relro : !object->dlpi_addr;
        if (part->p_type != PT_GNU_RELRO && !(part->p_type == PT_LOAD && may_have)) continue;
        uintptr_t start = object->dlpi_addr + part->p_vaddr;
        void **word = (void **)((start + sizeof word - 1) & -sizeof word);
        for (; (uintptr_t)(word + 2 + SLOTS) <= start + part->p_filesz; word++)
            if (word[2]) watch_table(segments, word + 2, kind_at(segments, word + 2));
    }
    return 0;
}

static int count_loads(struct dl_phdr_info *object, size_t size, void *loads) {
    *(unsigned long long *)loads = object->dlpi_adds;
    return 1;
}

// Within the loader's lock, so that no library goes meanwhile.
static int search_all(struct dl_phdr_info *object, size_t size, void *unused) {
    Segments segments = {0};
    dl_iterate_phdr(list_segments, &segments);
    qsort(segments.all, segments.count, sizeof(Segment), by_place);
    dl_iterate_phdr(search, &segments);
    if ((segments.bases = class_count)) dl_iterate_phdr(search, &segments);
    free(segments.all);
    return 1;
}

static void renew_locks(void) {
    for (int at = 0; at < BUCKETS; at++) buckets[at].lock = (pthread_mutex_t)PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
}

// For the libraries that are loaded by now.
void lockstep_cpp_watch(void) {
    unsigned long long loads = 0;
    if (!searched) renew_locks(), pthread_atfork(NULL, NULL, renew_locks);
    dl_iterate_phdr(count_loads, &loads);
    if (loads != searched) dl_iterate_phdr(search_all, NULL);
    searched = loads;
}

// Its library may just have been loaded.
void lockstep_cpp_note_opened(int fd) {
    if (fd < DESCRIPTORS_MAX) held_since[fd] = 0;
    if (searched) lockstep_cpp_watch();
}

// Whether the last flush has missed characters for it.
int lockstep_cpp_holds(int fd) {
    return fd >= DESCRIPTORS_MAX || (held_since[fd] && held_since[fd] != flushes);
}

// The stream may have been destroyed since, and its memory unmapped.
static int exists(const Stream *stream, int *holds_some) {
    void *now[8];
    struct iovec into = {now, sizeof now}, from = {stream->buffer, sizeof now};
    if (process_vm_readv(getpid(), &into, 1, &from, 1, 0) != sizeof now) return 0;
    Area area;
    memcpy(&area, area_in(now, stream), sizeof area);
    *holds_some = area.next > area.start && area.next <= stream->area.end;
    return *now == stream->class->table && is_as_left(&area, stream);
}

// A stream that throws would do so in the program too, which then goes on without those characters.
static int sync_or_give_up(Stream *stream) {
    jmp_buf here;
    volatile int result = 0;
    catcher = &here;
    if (setjmp(here)) stream->has_thrown = 1;
    else result = on_sync(stream->buffer);
    catcher = NULL;
    return result;
}

// Its buffer seems full meanwhile, so another thread that writes waits for the lock.
static int flush(Stream *stream) {
    if (stream->has_thrown) return 0;
    if (stream->class->kind->hides) area_in(stream->buffer, stream)->end = stream->area.start;
    else if (!pthread_equal(stream->writer, pthread_self())) return 0;
    pthread_mutex_lock(&bucket_of(stream->buffer)->lock);
    stream->depth++;
    int result = sync_or_give_up(stream);
    leave(stream);
    return result;
}

// Like fflush.
int lockstep_cpp_flush(void) {
    int error = 0;
    lockstep_cpp_watch();
    flushes++;
    for (struct Bucket *bucket = buckets; bucket < buckets + BUCKETS; bucket++) {
        if (!bucket->first) continue;
        pthread_mutex_lock(&bucket->lock);
        for (Stream **at = &bucket->first, *stream; (stream = *at);) {
            int holds_some;
            if (exists(stream, &holds_some)) {
                if (holds_some && flush(stream)) error = errno ?: EIO;
                at = &stream->next;
            } else {
                *at = stream->next;
                free(stream);
            }
        }
        pthread_mutex_unlock(&bucket->lock);
    }
    return error ? (errno = error, EOF) : 0;
}
