# A `#` in a variable's value cut its command

- **Found by** an independent test as a user.
- **It showed** as one file `cu` in place of `cu#1.data` and `cu#2.data`.
- **Cause.** Lockstep substitutes to see a command's words, and LAMMPS then parsed the result again. So a `$` was also substituted twice, and a value that is not ASCII was garbled.
- **Fix.** Words that would not survive are handed over as the value of a variable, which LAMMPS only splits. Quoting them was not chosen, since no quotes fit every word.
- **Test.** `test_random_lines_read_as_in_lammps` in `tests/apps/lammps/test_lammps_parsing.py`.
