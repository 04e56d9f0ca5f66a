# Files that Colvars reads did not travel, or were not kept

An independent test of scripts found three ways. All had one cause: the rehearsal's knowledge of a library's files was incomplete or unused.

- A walker ran without the other walkers' hills, with exit 0, since Colvars opens them only at some timesteps. What a file that a library has read lists now travels too. A file beside the script that is still asked for stops the run, in place of passing for missing.
- The files of a loop's later windows were missing, since only the first turn was set up. With a bias, each new fix is now set up.
- A reference that the script had written was dropped at the end of its step. The rehearsal now records which line read it, and it is kept while that line may come.

Tests: `test_lammps_colvars.py`.
