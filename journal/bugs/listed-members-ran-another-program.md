# Members that were listed but had not begun ran another program

**Found by** a review of the fix for further values.

**How it showed.** A sweep was stopped and its file edited. A command that named the members which had yet to begin computed them with the new file, and exited with 0.

**Cause.** Programs were compared only for values that `sweep.json` lacked.

**Fix.** They are compared for each member without a folder. If those are listed, only they fail, since a refusal of the whole command would keep a failed member from being mended. A member that does not load, under a program that has passed the comparison or with which another finishes, gets an empty folder and so may be mended too. A first version gave one at any failure to load, and an independent test used a typo to mix two programs.

**Test.** `test_a_member_that_is_only_listed_needs_the_same_program_too` in `tests/client/test_what_a_sweep_runs.py`.
