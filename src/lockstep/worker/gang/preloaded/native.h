// What the C files need of each other.
#include <stdint.h>

int64_t lockstep_now_ns(void);
void lockstep_note_broken(int error);
void lockstep_note_hang_up(void);
int lockstep_baton_is_claimed(void);
void lockstep_baton_claim(void);
int lockstep_baton_join(int fd, int seat);
void lockstep_baton_allow(int allowed);
void lockstep_watch_socket(int fd, void *caller);
void lockstep_cpp_watch(void);
int lockstep_cpp_flush(void);
int lockstep_mpi_is_initialised(void *library);
void lockstep_mpi_drain(void *library);
