# A spread script that a result had ended could not go on

- **Found by** an independent test of scripts.
- **It showed** as a refusal of `steps = 30`, after `run_ended` had stopped a script of 10 steps at 7.
- **Cause.** Only more steps than at first undo that end, and a spread script's program never has more than the script.
- **Fix.** Its identity names the `steps` that were asked for, if those are more. That entry may always change, and a larger number undoes the end too.
- **Test.** `test_one_that_a_result_has_ended_goes_on_with_more_steps` in `tests/apps/lammps/test_lammps_spread_rules.py`.
- **The same elsewhere:** [a run of a dump](ended-dump-cannot-go-on.md).
