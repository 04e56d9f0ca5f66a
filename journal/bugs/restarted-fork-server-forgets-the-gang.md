# Runs of 0.7.0 with a pair style failed on a confined cluster

- **Found by** an independent test of the operator's tools.
- **It showed** as "a gang declares no tasks".
- **Cause.** A confined process could not name its threads, so MPI's thread seemed to prevent forking. The server that started again without the program did not report its ranks.
- **Fix.** The restarted server is told the ranks, and a confined server may name its own threads.
- **Test.** The `confined` cases in `tests/fixtures/test_stopped_apps.py`, the last test in `tests/worker/test_threaded_programs.py`, and `test_a_program_that_starts_mpi_while_it_loads_is_loaded_once`.
