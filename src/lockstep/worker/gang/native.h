// What calls.c needs of native.c.
int lockstep_baton_join(int fd, int seat);
void lockstep_baton_allow(int allowed);
int lockstep_mpi_is_initialised(void *library);
void lockstep_mpi_drain(void *library);
