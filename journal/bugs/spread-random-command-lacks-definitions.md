# A spread script stopped at a random command between its runs

- **Found by** a model tester of the physics.
- **It showed** after the first run, as an unknown compute in `velocity create ... temp`, or an unknown region in `set region ... type/fraction`.
- **Cause.** A new LAMMPS gets no region with `EDGE`, and only some computes. The trial notices what it lacks, but leaves out commands that draw random numbers.
- **Fix.** The names in those commands are looked up among the definitions when the script is translated. Running them in the trial would fail on groups that its part of a large system lacks.
- **Cost.** Such a script stays on one node. A run that began spread must begin again.
- **Test.** `test_a_random_command_has_all_that_it_names` in `tests/apps/lammps/test_lammps_spread_rules.py`.
