# The rehearsal refused scripts that the dynamics make valid

- **Found by** an independent test of scripts.
- **It showed** as a hang in a loop over a counted result, as "Could not find fix" after a branch, and as errors about the clock after `fix halt` and the box after `fix deform`.
- **Cause.** Nearly any wording of an error counted as a mistake, even where the rehearsal had taken another branch. A failed `variable ... loop` got a stand-in that `next` could not end.
- **Fix.** After the first skipped run, only unknown names, wrong syntax and missing files are refused, and only while the true run must have executed the same commands. A period counts only while the clock is known. Any other likely mistake is named at the start. A rehearsal that gets too long leaves the length open.
- **Test.** `test_what_lammps_runs_is_accepted` in `tests/apps/lammps/test_lammps_rehearsal.py`.
- **Cost.** Some mistakes after the first run are now a note at the start, and fail the script when it gets there.
- **A first attempt** missed that a `next` branches too, if a result has set the loop's turns. It also went on with a LAMMPS whose `thermo_style` had failed halfway, and crashed. Such commands are now undone.
