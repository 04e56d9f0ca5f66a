# A program with Open MPI failed behind `env` or a script

- **Found by** an independent test of the clients.
- **It showed** as an MPI library that "did not ask for the other ranks".
- **Cause.** Only the command's first word was searched for Open MPI, so no PMIx server started.
- **Fix.** Every word that names a program is. If a script names the program by itself, the error says what to do.
- **Test.** `test_compiled_ranks_share_cores_behind` in `tests/gang/test_baton.py`.
