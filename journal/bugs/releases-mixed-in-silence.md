# A run was computed by another release than its user's, in silence

**Found by** an independent test of the operator's tools.

**How it showed.** A sweep from 0.8.1 on a cluster of 0.8.0 gave the program a dict for each tuple, and `run.json` named 0.8.1. The other way round, an `md` run that was resumed without its file after an upgrade got corrected physics, and nobody was told.

**Cause.** Nodes compared only the first two numbers of Lockstep's version. A program's description, which has the corrections, was printed only where its file was packed.

**Fix.** A node refuses a bundle of any later version. Released nodes cannot learn that, so the next release raises the second number. A node that loads an earlier release's bundle prints both versions and the description to the run's log.

**Limit.** `run.json` names the release that submitted each version of the program, and not the one that computed each step.

**Test.** `test_a_node_names_what_it_lacks`, and `test_a_clusters_runs_and_checkpoints_resume_without_their_files`.
