# A dump with full precision failed its run in the last step

- **Found by** an independent test of scripts.
- **It showed** as "t.dump is larger than it seemed".
- **Cause.** The steps were fixed from 10 bytes a number, and nothing for restart files or fixes.
- **Fix.** They follow from a generous bound on all three. The run ends once everything is published.
- **Test.** `test_files_that_are_larger_than_usual_get_their_steps` in `tests/apps/lammps/test_lammps_rehearsal.py`.
- **Cost.** A script that writes very much counts its progress against more steps than it takes.
