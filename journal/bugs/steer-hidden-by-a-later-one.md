# After a restore, a later steer hid a confirmed one

**Found by** an independent test of the core, on real processes. It was a known issue.

**How it showed.** Half of the machines confirmed `colour=1`. The ledger was restored and met only the other half, which confirmed `width=2`. With all back, results had `width` alone, and nothing said so.

**Cause.** Changes add up, but the register kept one version for all of them, and merged it by `max`.

**Fix.** The register and the record keep the last change of each leader (`RunOrders.changes`). The key is the term's random holder, since two leaders that start from one backup can claim the same ballot. A record that lacks any of them is held. If both groups changed the run, it fails, names the steering that it lacks, and goes on only by a resume with its file.
The two lists are not merged: the program has checked each by itself, and never their sum.

**Test.** `test_a_run_that_both_halves_have_steered_stops_and_names_what_it_lacks` in `tests/simulation/test_missed_orders.py`.

**Cost.** The run record has format 8, and the settings format 4.
