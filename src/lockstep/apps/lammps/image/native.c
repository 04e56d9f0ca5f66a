// What the relocated LAMMPS calls in place of malloc, OpenMP and parts of its own `run` command.
// It is C because LAMMPS calls it millions of times, and throws exceptions through it.
// hooks.py is the Python side. No address of this file ever gets into an image.

#define _GNU_SOURCE
#include <elf.h>
#include <errno.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

// The heap. Its layout is a stored format. All that is not in use is zero, and is not saved.

#define PAGE ((size_t)1 << 16)  // A multiple of every machine's.
#define GROWTH ((size_t)64 << 20)
#define RELEASED_FROM ((size_t)1 << 20)
#define SCRATCH_MAX 16
#define ROUND_UP(n, to) (((n) + (to) - 1) / (to) * (to))

typedef struct ThreadLocals {  // Of one library.
    struct ThreadLocals *next;
    const Elf64_Phdr *segment;
    char *block;
} ThreadLocals;

typedef struct {
    size_t used;
    void *lammps, *thermo, *integrator;  // LAMMPS's objects.
    void (*clean_up)(void *);            // The integrator's method.
    void *free[256];
    double *direction, *box_direction;  // In which the minimiser searches.
    int box_freedoms;                   // The length of the second.
    void *scratch[SCRATCH_MAX];         // Large arrays that each timestep fills anew.
    void *exit_handlers;                // See exits.c.
    int (*transform)(void *, void *, int, void *);  // See vectorised/fourier.h.
    ThreadLocals *thread_locals;                    // Of the thread that has opened it.
} Heap;

typedef struct {
    uint32_t size_class, offset;  // The offset is from the start of the block.
    size_t size;
} Header;

static Heap *heap;
static size_t mapped;
static _Thread_local int has_opened;
static atomic_flag lock = ATOMIC_FLAG_INIT;
static struct { int most, now, team; } threads;

static void take_lock(void) { while (threads.most > 1 && atomic_flag_test_and_set(&lock)) {} }
static void drop_lock(void) { atomic_flag_clear_explicit(&lock, memory_order_release); }

// Four classes to each doubling: 64, 80, 96, 112, 128, 160...
static size_t bytes_of(unsigned size_class) {
    return (size_t)(4 + size_class % 4) << (4 + size_class / 4);
}

static unsigned class_of(size_t bytes) {
    if (bytes <= 64) return 0;
    unsigned shift = 61 - __builtin_clzl(bytes - 1);
    return 4 * (shift - 4) + ((bytes - 1) >> shift) - 3;
}

int has_huge_pages;  // They gain up to 6%, and cost some megabytes. See journal/gang-noise.md.

static int reserve(size_t bytes) {
    if (bytes <= mapped) return 1;
    size_t more = ROUND_UP(bytes - mapped, GROWTH);
    char *end = (char *)heap + mapped;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    void *got = mmap(end, more, PROT_READ | PROT_WRITE, flags, -1, 0);
    if (got == end) mapped += more;
    else if (got != MAP_FAILED) munmap(got, more);
    if (got == end && has_huge_pages) madvise(got, more, MADV_HUGEPAGE);
    return got == end;
}

void heap_close(void) {
    if (heap) munmap(heap, mapped);
    heap = NULL, mapped = 0;
}

int heap_open(void *address, size_t bytes) {
    heap_close();
    drop_lock();  // After a crash.
    heap = address, has_opened = 1;
    if (!reserve(bytes + PAGE)) return 0;
    heap->used = PAGE;
    return 1;
}

void **heap_exit_handlers(void) { return heap ? &heap->exit_handlers : NULL; }

static int is_ours(void *p) { return (size_t)((char *)p - (char *)heap) < mapped; }

void *hook_aligned_alloc(size_t alignment, size_t size) {
    if (!heap) return aligned_alloc(alignment, ROUND_UP(size, alignment));
    if (size >> 46) return NULL;
    if (alignment < sizeof(Header)) alignment = sizeof(Header);
    unsigned size_class = class_of(size + alignment);
    take_lock();
    void **block = heap->free[size_class];
    if (block) {
        heap->free[size_class] = *block;
        *block = NULL;
    } else if (reserve(heap->used + bytes_of(size_class) + PAGE)) {
        block = (void **)((char *)heap + heap->used);
        heap->used += bytes_of(size_class);
    }
    drop_lock();
    if (!block) return NULL;
    char *p = (char *)ROUND_UP((size_t)block + sizeof(Header), alignment);
    ((Header *)p)[-1] = (Header){size_class, p - (char *)block, size};
    return p;
}

void hook_free(void *p) {
    if (!is_ours(p)) return free(p);
    Header header = ((Header *)p)[-1];
    char *block = (char *)p - header.offset, *end = (char *)p + header.size;
    for (int at = 0; header.size >= PAGE && at < SCRATCH_MAX; at++)
        if (heap->scratch[at] == p) heap->scratch[at] = NULL;
    if (header.size >= RELEASED_FROM) {
        char *first = (char *)ROUND_UP((size_t)block, PAGE), *last = end - (size_t)end % PAGE;
        madvise(first, last - first, MADV_DONTNEED);
        memset(last, 0, end - last);
        end = first;
    }
    memset(block, 0, end - block);
    take_lock();
    *(void **)block = heap->free[header.size_class];
    heap->free[header.size_class] = block;
    drop_lock();
}

void *hook_malloc(size_t size) { return hook_aligned_alloc(16, size); }

void *hook_calloc(size_t count, size_t size) {
    void *p = hook_malloc(count * size);
    return p ? memset(p, 0, count * size) : p;
}

void *hook_tbb_malloc(size_t size, size_t alignment) { return hook_aligned_alloc(alignment, size); }

void *hook_tbb_realloc(void *p, size_t size, size_t alignment) {
    if (!p) return hook_aligned_alloc(alignment, size);
    if (!is_ours(p)) return realloc(p, size);
    Header *header = (Header *)p - 1;
    if (header->offset + size <= bytes_of(header->size_class)) {
        if (size > header->size) header->size = size;
        return p;
    }
    void *larger = hook_aligned_alloc(alignment, size);
    if (larger) memcpy(larger, p, header->size), hook_free(p);
    return larger;
}

void *hook_realloc(void *p, size_t size) { return hook_tbb_realloc(p, size, 16); }

size_t hook_usable_size(void *p) { return is_ours(p) ? ((Header *)p)[-1].size : 0; }

int hook_posix_memalign(void **p, size_t alignment, size_t size) {
    return (*p = hook_aligned_alloc(alignment, size)) ? 0 : ENOMEM;
}

char *hook_strdup(const char *text) {
    char *copy = hook_malloc(strlen(text) + 1);
    return copy ? strcpy(copy, text) : copy;
}

// LAMMPS names its arrays. hooks.py lists the names of those that an image need not hold.

const char **scratch_names;
void *(*real_named)(void *, int64_t, const char *), *(*real_reaxff)(void *, int64_t, const char **);

static void *note_scratch(void *p, const char *name) {
    if (!is_ours(p) || ((Header *)p)[-1].size < PAGE) return p;
    for (const char **each = scratch_names; *each; each++)
        for (int at = 0; !strcmp(*each, name) && at < SCRATCH_MAX; at++)
            if (!heap->scratch[at]) return heap->scratch[at] = p;
    return p;
}

void *hook_named(void *self, int64_t size, const char *name) {
    return note_scratch(real_named(self, size, name), name);
}

void *hook_reaxff(void *error, int64_t size, const char **name) {
    return note_scratch(real_reaxff(error, size, name), *name);
}

// Their starts and ends within the heap. Returns how many there are.
int scratch_spans(size_t (*spans)[2]) {
    int count = 0;
    for (char **each = (char **)heap->scratch; each < (char **)heap->scratch + SCRATCH_MAX; each++) {
        if (!*each) continue;
        spans[count][0] = *each - (char *)heap;
        spans[count][1] = spans[count][0] + ((Header *)*each)[-1].size, count++;
    }
    return count;
}

void (*real_fft)(void *, void *, int, void *);
void set_transform(void *function) { heap->transform = function; }

void hook_fft(void *in, void *out, int sign, void *plan) {
    if (!heap->transform || !heap->transform(in, out, sign, plan)) real_fft(in, out, sign, plan);
}

int hook_nothing(void) { return 0; }

// In place of zlib's `gzopen`, LAMMPS gets a pipe to gzip.

int hook_gzwrite(FILE *file, const void *data, unsigned size) { return fwrite(data, 1, size, file); }
int hook_gzread(FILE *file, void *data, unsigned size) { return fread(data, 1, size, file); }
int hook_gzflush(FILE *file) { return fflush(file); }
void hook_gzclearerr(FILE *file) { clearerr(file); }

// Threads, for runs that a release before 0.8.0 began on several.
// LAMMPS sets up for the `most` that it will ever have, and so has arrays for them all.
// Its timesteps are computed by `now` of them. While it sets up, they take turns on the cores.

static sem_t turns;
void (*real_parallel)(void (*)(void *), void *, unsigned, unsigned);
void (*real_barrier)(void), (*real_loop_end)(void);
void (*real_grow)(void *, int);
int *(*real_extract_global)(void *, const char *);

void set_threads(int most, int now) {
    threads.most = threads.team = most, threads.now = now;
    sem_init(&turns, 0, now);
}

// The library gives out the address of the field after it.
static int *thread_count(void *lammps) { return real_extract_global(lammps, "procgrid") - 1; }

static void set_team(int count) {
    if (count != threads.team) *thread_count(heap->lammps) = threads.team = count;
}

static void on_present_threads(void (*compute)(void *, int), void *self, int timesteps) {
    set_team(threads.now);
    compute(self, timesteps);
    set_team(threads.most);
}

// When there is room for more atoms, every style enlarges its arrays the next time it computes.
void hook_grow(void *self, int atoms) { set_team(threads.most), real_grow(self, atoms); }
int hook_max_threads(void) { return threads.team; }

static _Thread_local int depth;  // FFTW nests regions, and a thread needs only one turn.
static int takes_turns(void) { return depth == 1 && threads.now < threads.team; }
static void begin_turn(void) { while (takes_turns() && sem_wait(&turns)) {} }
static void end_turn(void) { if (takes_turns()) sem_post(&turns); }

typedef struct { void (*body)(void *), *data; } Region;

static void in_turn(void *region) {
    depth++, begin_turn();
    ((Region *)region)->body(((Region *)region)->data);
    end_turn(), depth--;
}

void hook_parallel(void (*body)(void *), void *data, unsigned count, unsigned flags) {
    real_parallel(in_turn, &(Region){body, data}, count ? count : (unsigned)threads.team, flags);
}

void hook_barrier(void) { end_turn(), real_barrier(), begin_turn(); }
void hook_loop_end(void) { end_turn(), real_loop_end(), begin_turn(); }

// A library's thread-local variables lie in the heap. relocated.py has replaced its module's number
// with the address of their segment's header, which is in the library's first page.

void *(*real_thread_local)(uintptr_t *);

void *hook_thread_local(uintptr_t *index) {
    static _Thread_local ThreadLocals *outside;
    if (index[0] < PAGE) return real_thread_local(index);
    const Elf64_Phdr *segment = (void *)index[0];
    int is_held = heap && has_opened;
    ThreadLocals **at = is_held ? &heap->thread_locals : &outside;
    while (*at && (*at)->segment != segment) at = &(*at)->next;
    if (!*at) {
        void *(*allocate)(size_t, size_t) = is_held ? hook_aligned_alloc : aligned_alloc;
        size_t alignment = segment->p_align < 64 ? 64 : segment->p_align;
        char *block = allocate(alignment, ROUND_UP(segment->p_memsz, alignment));
        if (!block || !(*at = allocate(64, 64))) abort();
        memset(block, 0, segment->p_memsz);
        memcpy(block, (char *)(index[0] - index[0] % 4096 + segment->p_vaddr), segment->p_filesz);
        **at = (ThreadLocals){NULL, segment, block};
    }
    return (*at)->block + index[1];
}

// A `run` in parts. Each part issues the same command from the run's first timestep, so that
// LAMMPS sees one run. Only the first part sets up, and only the last one cleans up.

struct {
    int64_t *timestep;  // LAMMPS's counter. NULL outside a part, where nothing is changed.
    int64_t begin, end;
    int is_first, is_last, prints_thermo, keeps_direction, is_unflagged;
    int was_entered;
} part;

void (*real_init)(void *), (*real_finish)(void *, int), (*real_construct_finish)(void *, void *);
void (*real_thermo_header)(void *), (*real_thermo_compute)(void *, int);

static int sets_up(void) { return !part.timestep || part.is_first; }
static int cleans_up(void) { return !part.timestep || part.is_last; }

// A run or `minimize` among the commands of `run ... every` clears `whichflag` for all later turns,
// which then set up neither the integrator nor the fixes. The flag is two fields after the counter.
static void unflag(void) {
    if (part.timestep && part.is_unflagged) ((int *)(part.timestep + 1))[1] = 0;
}

// For a run that `fix halt` ends exactly where a part ends: LAMMPS ignores the next part.
void clean_up(void) {
    void *finish[128];  // It holds only references to LAMMPS's parts.
    heap->clean_up(heap->integrator);
    real_construct_finish(finish, heap->lammps);
    real_finish(finish, 0);
}

static void run_part(void (*run)(void *, int), void (*clean)(void *), void *self, int timesteps) {
    if (!part.timestep) return run(self, timesteps);
    heap->integrator = self, heap->clean_up = clean;
    unflag();
    part.was_entered = 1;
    *part.timestep = part.begin;
    on_present_threads(run, self, part.end - part.begin);
    if (*part.timestep < part.end) part.is_last = 1;  // By `fix halt`.
    if (part.prints_thermo) real_thermo_compute(heap->thermo, 1);
}

// On threads it is `fix omp` that clears the forces, so that fix is set up even then.
static void *omp_fix;
void (*real_omp_init)(void *), (*real_omp_clear)(void *, int), (*real_pre_force)(void *, int);
void hook_omp_init(void *self) { real_omp_init(omp_fix = self); }

void hook_pre_force(void *self, int flag) {
    if (part.timestep && part.is_unflagged && omp_fix && threads.most > 1)
        real_omp_clear(omp_fix, flag);
    real_pre_force(self, flag);
}

void hook_init(void *self) {
    if (sets_up()) omp_fix = NULL, unflag(), real_init(heap->lammps = self);
}

void hook_finish(void *self, int flag) { if (cleans_up()) real_finish(self, flag); }
void hook_thermo_header(void *self) { real_thermo_header(heap->thermo = self); }

// A later part's timers go on from the earlier ones', since `balance ... weight time` takes their
// differences. A clock holds its start while it runs, and its total in between.

#define TOTAL 0
void (*real_clear_timers)(void *), (*real_start_clocks)(void *);
void (*real_set_wall)(void *, int, double);
double (*real_cpu_time)(void), (*real_cpu_since)(void *, int), (*real_wall_since)(void *, int);
static double earlier_cpu;

void hook_clear_timers(void *self) { if (sets_up()) real_clear_timers(self); }
double hook_cpu_time(void) { return real_cpu_time() - earlier_cpu; }

void hook_start_clocks(void *self) {
    if (sets_up()) return real_start_clocks(self);
    double start = real_wall_since(self, TOTAL);
    earlier_cpu = real_cpu_time() - real_cpu_since(self, TOTAL);
    real_start_clocks(self);
    earlier_cpu = 0;
    real_set_wall(self, TOTAL, start);
}

// A `minimize` in parts, likewise. Conjugate gradients begin by replacing their search direction
// with the force, whose norm they then take. A later part puts the direction back at that point.

void (*real_min_setup)(void *, int), (*real_min_run)(void *, int), (*real_min_cleanup)(void *);
double *(*real_min_vector)(void *, int), (*real_max_alpha)(void *, double *);
double (*real_force_norm)(void *), (*real_evaluate)(void *, const char *);
int (*real_min_freedoms)(void *);
static double *kept_direction;

static void copy_direction(int is_back) {
    size_t atoms = 3 * (size_t)*real_extract_global(heap->lammps, "nlocal");
    double *places[] = {heap->direction, heap->box_direction}, *kept = kept_direction;
    size_t counts[] = {atoms, heap->box_freedoms};
    for (int at = 0; at < 2; kept += counts[at++])
        memcpy(is_back ? places[at] : kept, is_back ? kept : places[at], counts[at] * sizeof *kept);
}

void hook_min_run(void *self, int iterations) {
    if (!part.timestep) return on_present_threads(real_min_run, self, iterations);
    part.was_entered = 1;
    *part.timestep = part.begin;
    if (part.keeps_direction && !part.is_first) {
        size_t count = 3 * (size_t)*real_extract_global(heap->lammps, "nlocal") + heap->box_freedoms;
        if (!(kept_direction = malloc((count + 1) * sizeof(double)))) abort();
        copy_direction(0);
    }
    on_present_threads(real_min_run, self, part.end - part.begin);
    // One that has converged sets `nsteps`, the next field, to the iterations that it has done.
    if (*(int *)(part.timestep + 1) != iterations) part.is_last = 1;
    // After `fix halt` LAMMPS would ignore the next part, whose first iteration ends the search.
    if (!part.is_last && real_evaluate(heap->lammps, "is_timeout()"))
        on_present_threads(real_min_run, self, 1), part.is_last = 1;
    if (part.prints_thermo) real_thermo_compute(heap->thermo, 1);
}

double hook_force_norm(void *self) {
    if (kept_direction) copy_direction(1), free(kept_direction), kept_direction = NULL;
    return real_force_norm(self);
}

double *hook_min_vector(void *self, int number) {
    double *vector = real_min_vector(self, number);
    return number == 2 ? heap->direction = vector : vector;
}

double hook_max_alpha(void *self, double *direction) {
    return real_max_alpha(self, heap->box_direction = direction);
}

int hook_min_freedoms(void *self) { return heap->box_freedoms = real_min_freedoms(self); }
void hook_min_setup(void *self, int flag) { if (sets_up()) real_min_setup(self, flag); }
void hook_min_cleanup(void *self) { if (cleans_up()) real_min_cleanup(self); }

// A restart file holds the atoms' groups, among which newcomers.py keeps a mark of its own.

void (*real_write_restart)(void *, void *), (*around_restart)(int has_written);

void hook_write_restart(void *self, void *name) {
    if (around_restart) around_restart(0);
    real_write_restart(self, name);
    if (around_restart) around_restart(1);
}

// Setting dumps up opens their files, which the libraries of some do not bear twice.

int skips_outputs;
void (*real_output_init)(void *);

void hook_output_init(void *self) { if (!skips_outputs) real_output_init(self); }

// Between the parts of `run ... every`, LAMMPS counts as running. Its library takes no command
// in that state, so the flag is raised only once the command has been accepted.

int *is_running;
char *(*real_command)(void *, void *);

char *hook_command(void *self, void *text) {
    if (is_running) *is_running = 1, is_running = NULL;
    return real_command(self, text);
}

#define INTEGRATOR(name)                                                         \
    void (*real_##name##_setup)(void *, int), (*real_##name##_run)(void *, int); \
    void (*real_##name##_cleanup)(void *);                                       \
    void hook_##name##_setup(void *self, int flag) {                             \
        if (sets_up()) real_##name##_setup(self, flag);                          \
    }                                                                            \
    void hook_##name##_run(void *self, int timesteps) {                          \
        run_part(real_##name##_run, real_##name##_cleanup, self, timesteps);     \
    }                                                                            \
    void hook_##name##_cleanup(void *self) {                                     \
        if (cleans_up()) real_##name##_cleanup(self);                            \
    }

INTEGRATOR(verlet)
INTEGRATOR(respa)
