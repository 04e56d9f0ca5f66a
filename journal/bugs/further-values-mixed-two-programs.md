# Further values of a sweep could come from another program

**Found by** an independent test of the clients.

**How it showed.** `sweep.csv` mixed two programs, with exit status 0.

**Cause.** A program was compared only with the members that the command named.

**Fix.** A command that only adds members loads its program for the member that ran last, and asks `continuing.decide` about that one.

**Test.** `test_further_values_need_the_same_program` in `tests/client/test_what_a_sweep_runs.py`.

**Cost.** One more load of the program in that case.
