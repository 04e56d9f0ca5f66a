# The new reference lacked atoms that a script removed within its first step

- **Found by** an independent test of the corrections, before their release.
- **It showed** as no vacancy after `run 100`, `delete_atoms` and `run 0`, and as all atoms being interstitials after a `clear`.
- **Cause.** [The reference](reference-is-taken-after-the-first-step.md) was taken from `starts`, which drops atoms that have gone.
- **Fix.** Such a step also saves the first atoms as they were, with their present ids. After `clear` it saves none.
- **Test.** `test_the_first_step_may_also_remove_atoms` in `tests/apps/analysis/materials/test_programs.py`.
