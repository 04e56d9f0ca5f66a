# A run's dumps were analysed with a guessed time, or refused

**Found by** an independent test as a new user.

**How it showed.** After a stage with its own `dt`, a frame showed 0.15 ps for 0.55. A run file that left `units` to the potential was refused.

**Cause.** Both were taken from the top of the run file.

**Fix.** They come from the folder in which the dumps lie. Elsewhere a frame shows its timestep. The dumps' headers stay as they are, since VMD and users' own readers expect nine lines.

**Cost.** None.

**Test.** `test_a_run_s_dumps_get_its_units_and_times_and_no_other_program_s_dt` in `tests/apps/dump/test_a_run_s_past.py`.
