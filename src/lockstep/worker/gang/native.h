// What the other C files need of native.c.
#include <stdint.h>

int64_t lockstep_now_ns(void);
void lockstep_note_broken(int error);
void lockstep_note_hang_up(void);
int lockstep_baton_is_claimed(void);
void lockstep_baton_claim(void);
int lockstep_baton_join(int fd, int seat);
void lockstep_baton_allow(int allowed);
int lockstep_mpi_is_initialised(void *library);
void lockstep_mpi_drain(void *library);
