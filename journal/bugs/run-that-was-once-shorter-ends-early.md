# A run that had once been shorter ended early

- **Found by** an independent test of scripts. Random sequences of edits then showed the refusal.
- **It showed** when `run 200` became `run 100`, `run 260` and `run 220`, with a step after each. The script went on from timestep 120, and exited with 0. And a lengthened run could not be shortened if the last step had ended just at its former end.
- **Cause.** What was left of a lengthened run was counted from the first plan of the part under way. That part may have been cut, or may be over.
- **Fix.** The edit's difference comes off the further runs that wait. Only the remainder cuts the part under way.
- **Tried.** Forgetting the earlier cut mended the number, but left the refusal in 10 of 12 random sequences.
- **Tests.** `test_a_run_forgets_that_it_was_shorter_once` and `test_a_longer_run_can_be_shortened_just_at_its_former_end` in `tests/apps/lammps/test_lammps_edits.py`.
