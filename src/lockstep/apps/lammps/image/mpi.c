// What the relocated LAMMPS calls in place of MPI. It moves no data: it turns the handles that an
// image can hold into those of this process, and fixes the order of messages. It needs no mpi.h,
// since every argument is an integer or a pointer, so it fits whatever MPI LAMMPS was built with.

#include <stdint.h>
#include <string.h>

size_t handle_bytes;

static uintptr_t read_handle(void *at) {
    return handle_bytes == sizeof(int) ? *(uint32_t *)at : *(uintptr_t *)at;
}

// Open MPI's own handles, such as MPI_SUM, are addresses in its library. LAMMPS gets fixed
// stand-ins for those, and in a gang also for the handles that it makes. See handles.py.

uintptr_t first_stand_in, real_handles[256];
uintptr_t first_made, made_count, *made_handles;

static uintptr_t real(uintptr_t handle) {
    uintptr_t slot = (handle_bytes == sizeof(int) ? (uint32_t)handle : handle) - first_made;
    if (slot < made_count) return made_handles[slot];
    slot = handle - first_stand_in;
    return first_stand_in && slot < 256 ? real_handles[slot] : handle;
}

uintptr_t real_handle(uintptr_t handle) { return real(handle); }

// There are at most twelve arguments, and `h` marks the handles among them.
#define TWELVE(F) F(0), F(1), F(2), F(3), F(4), F(5), F(6), F(7), F(8), F(9), F(10), F(11)
#define WORD(i) uintptr_t a##i
#define REAL(i) (kinds[i] == 'h' ? real(a##i) : a##i)
#define MPI(name, signature)                     \
    int (*real_MPI_##name)(TWELVE(WORD));        \
    int hook_MPI_##name(TWELVE(WORD)) {          \
        static const char kinds[12] = signature; \
        return real_MPI_##name(TWELVE(REAL));    \
    }

MPI(Abort, "h") MPI(Allgather, "..h..hh") MPI(Allgatherv, "..h...hh") MPI(Allreduce, "...hhh")
MPI(Alltoall, "..h..hh") MPI(Alltoallv, "...h...hh") MPI(Barrier, "h") MPI(Bcast, "..h.h")
MPI(Cart_create, "h") MPI(Comm_c2f, "h") MPI(Comm_group, "h") MPI(Comm_rank, "h")
MPI(Comm_size, "h") MPI(Gather, "..h..h.h") MPI(Gatherv, "..h...h.h") MPI(Get_count, ".h")
MPI(Iprobe, "..h") MPI(Irecv, "..h..h") MPI(Isend, "..h..h") MPI(Probe, "..h") MPI(Recv, "..h..h")
MPI(Reduce, "...hh.h") MPI(Reduce_scatter, "...hhh") MPI(Rsend, "..h..h") MPI(Scan, "...hhh")
MPI(Scatter, "..h..h.h") MPI(Scatterv, "...h..h.h") MPI(Send, "..h..h")
MPI(Sendrecv, "..h....h..h") MPI(Type_contiguous, ".h") MPI(Type_create_resized, "h")
MPI(Type_create_subarray, ".....h") MPI(Type_size, "h")

// LAMMPS adds up and stores what other ranks send in the order of its arrival. A replay needs one
// order, so requests complete by their index, and `Irregular` always sorts its senders.

uintptr_t no_request;
int (*real_MPI_Wait)(void *, void *), (*real_wait_any)(int, char *, int *, void *);

int hook_wait_any(int count, char *requests, int *index, void *status) {
    for (*index = 0; *index < count; ++*index) {
        char *request = requests + *index * handle_bytes;
        if (read_handle(request) != no_request) return real_MPI_Wait(request, status);
    }
    return real_wait_any(count, requests, index, status);
}

int (*real_plan_atoms)(void *, int, int *, int *, int);
int (*real_plan_data)(void *, int, int *, int), (*real_plan_groups)(void *, int, int *, int);
int hook_plan_atoms(void *self, int n, int *a, int *b) { return real_plan_atoms(self, n, a, b, 1); }
int hook_plan_data(void *self, int n, int *to) { return real_plan_data(self, n, to, 1); }
int hook_plan_groups(void *self, int n, int *to) { return real_plan_groups(self, n, to, 1); }

// Outside a gang, a reduction is a copy: an operation needs no state, and a type's handle can be
// its size.

#define MADE ((uintptr_t)0x7FED0000)
int (*real_allreduce)(void *, void *, int, uintptr_t, uintptr_t, uintptr_t);
int (*real_commit)(void *), (*real_free_type)(void *);

static int is_made(uintptr_t handle) { return read_handle(&handle) >> 16 == MADE >> 16; }
static int make(void *at, uintptr_t handle) { return memcpy(at, &handle, handle_bytes), 0; }

static int size_of(uintptr_t type) {
    int size = type & 0xFFFF;
    if (!is_made(type)) hook_MPI_Type_size(type, (uintptr_t)&size, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    return size;
}

int hook_make_operation(void *function, int commutes, void *made) { return make(made, MADE); }
int hook_make_type(int n, uintptr_t of, void *made) { return make(made, MADE + n * size_of(of)); }
int hook_commit(void *type) { return is_made(read_handle(type)) ? 0 : real_commit(type); }
int hook_free_type(void *type) { return is_made(read_handle(type)) ? 0 : real_free_type(type); }

int hook_allreduce(void *from, void *to, int n, uintptr_t type, uintptr_t op, uintptr_t ranks) {
    if (!is_made(op)) return real_allreduce(from, to, n, type, op, ranks);
    return memcpy(to, from, (size_t)n * size_of(type)), 0;
}
