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
uintptr_t whole_gang;  // MPI_COMM_WORLD, by which a library means the ranks of its own LAMMPS.

static uintptr_t real(uintptr_t handle) {
    uintptr_t given = handle_bytes == sizeof(int) ? (uint32_t)handle : handle;
    uintptr_t slot = given == whole_gang ? 0 : given - first_made;
    if (slot < made_count) return made_handles[slot];
    slot = handle - first_stand_in;
    return first_stand_in && slot < 256 ? real_handles[slot] : handle;
}

uintptr_t real_handle(uintptr_t handle) { return real(handle); }

// A rank waits for each request together with the alarm, by which another says that it has failed.
// From then on, alarm.py does the waiting. A question comes by the same line, and is answered at once.

uintptr_t no_request, no_status, alarm_request;
int (*real_wait_any)(int, void *, int *, void *), (*real_wait_all)(int, void *, void *);
int (*wait_after_alarm)(void *, void *), (*answer_question)(void);

int hook_wait(void *request, void *status) {
    uintptr_t both[2];
    int index;
    if (read_handle(request) == no_request) return real_wait_any(1, request, &index, status);
    while (alarm_request != no_request) {
        memcpy(both, request, handle_bytes);
        memcpy((char *)both + handle_bytes, &alarm_request, handle_bytes);
        int error = real_wait_any(2, both, &index, status);
        if (index != 1) return memcpy(request, both, handle_bytes), error;
        alarm_request = no_request;
        answer_question();
    }
    return wait_after_alarm(request, status);
}

int hook_wait_all(int count, char *requests, void *statuses) {
    if ((uintptr_t)statuses != no_status) return real_wait_all(count, requests, statuses);
    for (int at = 0; at < count; at++) hook_wait(requests + at * handle_bytes, statuses);
    return 0;
}

// There are at most twelve arguments, of which `h` marks the handles and `s` a status. Where
// `begin_MPI_...` is set, it is the function's twin that returns a request in place of waiting.

#define TWELVE(F) F(0), F(1), F(2), F(3), F(4), F(5), F(6), F(7), F(8), F(9), F(10), F(11)
#define WORD(i) uintptr_t a##i
#define REAL(i) (kinds[i] == 'h' ? real(a##i) : a##i)
#define GIVEN(i) given[i]
typedef int Function(TWELVE(WORD));

static int begin_and_wait(Function *begin, uintptr_t *given, const char *kinds) {
    size_t last = strcspn(kinds, "s");
    uintptr_t request, status = kinds[last] ? given[last] : no_status;
    given[last] = (uintptr_t)&request;
    return begin(TWELVE(GIVEN)) ?: hook_wait(&request, (void *)status);
}

#define MPI(name, signature)                                                         \
    Function *real_MPI_##name, *begin_MPI_##name;                                    \
    int hook_MPI_##name(TWELVE(WORD)) {                                              \
        static const char kinds[13] = signature;                                     \
        if (!begin_MPI_##name) return real_MPI_##name(TWELVE(REAL));                 \
        return begin_and_wait(begin_MPI_##name, (uintptr_t[]){TWELVE(REAL)}, kinds); \
    }

MPI(Allgather, "..h..hh") MPI(Allgatherv, "..h...hh") MPI(Allreduce, "...hhh")
MPI(Alltoall, "..h..hh") MPI(Alltoallv, "...h...hh") MPI(Barrier, "h") MPI(Bcast, "..h.h")
MPI(Comm_c2f, "h") MPI(Comm_group, "h.") MPI(Comm_rank, "h.")
MPI(Comm_size, "h.") MPI(Gather, "..h..h.h") MPI(Gatherv, "..h...h.h") MPI(Get_count, ".h.")
MPI(Iprobe, "..h.s") MPI(Irecv, "..h..h.") MPI(Isend, "..h..h.") MPI(Probe, "..hs")
MPI(Recv, "..h..hs") MPI(Reduce, "...hh.h") MPI(Reduce_scatter, "...hhh") MPI(Rsend, "..h..h")
MPI(Scan, "...hhh") MPI(Scatter, "..h..h.h") MPI(Scatterv, "...h..h.h") MPI(Send, "..h..h")
MPI(Sendrecv, "..h....h..hs") MPI(Type_contiguous, ".h.") MPI(Type_create_resized, "h...")
MPI(Type_create_subarray, ".....h.") MPI(Type_size, "h.")

// These have no such twin. The ranks meet first, where they can hear an alarm or a question.

#define MPI_AFTER_MEETING(name, signature)                                            \
    Function *real_MPI_##name;                                                        \
    int hook_MPI_##name(TWELVE(WORD)) {                                               \
        static const char kinds[13] = signature;                                      \
        if (begin_MPI_Barrier) hook_MPI_Barrier(a0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0); \
        return real_MPI_##name(TWELVE(REAL));                                         \
    }

MPI_AFTER_MEETING(Cart_create, "h.....") MPI_AFTER_MEETING(Comm_split_type, "h..h.")

int hook_send_and_receive(TWELVE(WORD)) {
    uintptr_t request;
    hook_MPI_Irecv(a5, a6, a7, a8, a9, a10, (uintptr_t)&request, 0, 0, 0, 0, 0);
    hook_MPI_Send(a0, a1, a2, a3, a4, a10, 0, 0, 0, 0, 0, 0);
    return hook_wait(&request, (void *)a11);
}

// LAMMPS adds up and stores what other ranks send in the order of its arrival. A replay needs one
// order, so requests complete by their index, and `Irregular` always sorts its senders.

int hook_wait_any(int count, char *requests, int *index, void *status) {
    for (*index = 0; *index < count; ++*index) {
        char *request = requests + *index * handle_bytes;
        if (read_handle(request) != no_request) return hook_wait(request, status);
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
