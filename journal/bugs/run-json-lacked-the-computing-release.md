# `run.json` did not name the release that computed a run

**How it showed.** After an upgrade and a resume without the program's file, `run.json` credited all steps to the release that had submitted the program.

**Cause.** Only a manifest named a release. The record had just a checksum of its nodes' engine.

**Fix.** Record format 11 notes the release of each attempt beside its program, and `computed_by` in `run.json` lists them. A release that comes in during an attempt has the same engine, and is noted at the next.

**Test.** `tests/client/test_computing_release.py`, and `test_a_cluster_that_was_stopped_for_an_upgrade_goes_on_by_itself` in `tests/simulation/test_releases.py`.
