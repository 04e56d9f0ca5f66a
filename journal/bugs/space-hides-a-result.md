# A space hid that a script's length depends on a result

- **Found by** a model tester of LAMMPS scripts.
- **It showed** for `run $(1 + 1000*temp)` as one unsaved step for all further timesteps, as an empty last step that `export` could not write, or as a refusal for over 100,000 runs.
- **Cause.** The rehearsal read an immediate formula only up to its first space. It also missed a result that came through a variable that was defined later, a `format` variable, or a file that the script prints and includes. A model tester of that fix added names and keywords that are substituted, and files of `fix print`.
- **Fix.** It reads formulas as the translation does, follows variables when they are used, and takes every line of a printed file for a result. Such a script's progress is counted against an open length.
- **Test.** `test_the_steps_are_those_of_the_script` in `tests/apps/lammps/test_lammps_length.py`.
