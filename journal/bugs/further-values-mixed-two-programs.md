# Further values of a sweep could come from another program

**Found by** an independent test of the clients.

**How it showed.** `sweep.csv` mixed two programs, with exit status 0.

**Cause.** A program was compared only with the members that the command named.

**Fix.** A command that adds members loads its program for the member that ran last, and asks `continuing.decide` about that one. A first attempt did so only if the command named no old value, which missed the usual, longer list. The code of a script's member from 0.8.0 cannot be compared, since its digest includes that list.

A later test got past that in three ways: any code may continue a failed member, or one that gets more steps, and nothing was compared if all members' inputs had been put away. Now a finished member is asked first, and other code counts only if the command also gives it to that member. Without inputs, the code is compared with the bundle on the nodes, and so are the inputs that both members name. At first that missed those inputs, and refused a factory from a module. Still open in that case: a factory's bound arguments are not compared, since one digest covers them and the swept values.

**Test.** `test_further_values_need_the_same_program` and the next three in `tests/client/test_what_a_sweep_runs.py`.

**Cost.** One more load of the program in that case.
