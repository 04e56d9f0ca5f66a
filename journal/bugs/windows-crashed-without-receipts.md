# One-sided calls crashed ranks on several hosts

An independent test of a speed-up, before its release, found that ranks died of SIGSEGV when all of them put, got or added 24 kB or more in each other's windows. Sound nodes were then set aside.

To [spare each send a round trip](../scripts-over-tcp.md), all gangs ran MPICH with its direct one-sided calls off. Its path by messages crashes, also under plain `mpiexec`. Our test had added one number.

Only a script's ranks now get that setting, since LAMMPS has no windows. Other gangs' sends over TCP wait for their receipts, as in 0.10.0.

Test: `test_ranks_on_other_hosts_add_to_a_window_and_read_it`.
