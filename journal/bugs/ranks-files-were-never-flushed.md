# What a rank had written to an open file was lost

**Found by** an independent test of gangs.

**How it showed.** A rank printed 100 lines to a file that a global held, and returned from `main`. The run ended with 0, and the file was empty. `atexit` functions never ran.

**Cause.** A rank sleeps until it is killed, so that its connections outlast those of slower ranks. Nothing did the work of an exit. A stop or a move lost the buffered lines of saved steps in the same way.

**Fix.** Before each step is saved, the rank flushes its Python files, C's streams and, in a compiled program, Fortran's units. An error fails the step.
When `main` returns, it joins threads, calls exit handlers and closes its files, which completes gzip's and zip's. The launcher then waits for background processes that still work.

A true exit would be simpler. But mpi4py would call `MPI_Finalize`, which waits for all, and the handlers of the process that forked the rank would run too.

**Tests.** `test_open_files_have_every_saved_step_and_are_closed_at_the_end` and `test_a_full_disk_under_a_buffered_file_fails_the_run` in `tests/gang/test_files_of_ranks.py`.

**Cost.** A listing of the rank's descriptors in each step, and a search of its objects when those have changed.
