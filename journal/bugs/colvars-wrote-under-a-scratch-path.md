# A walker of Colvars wrote under a rank's scratch path

An independent test of scripts found its hills in `whole/_/dev/shm/...`, under a random name. Colvars builds those paths from `getcwd`. That now gives `/proc/self/cwd`, which Lockstep takes for the script's folder on any machine, and which leads plain LAMMPS to the same files.

Test: `test_a_walker_gets_the_hills_of_an_earlier_one`.
