# Followers gave up on stored files

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** With two nodes off for 40 s, `fetch --follow` wrote lines without their files, and a loop over `results()` ended with an error. The nodes came back with everything.

**Cause.** The download of copies ended after 20 s, and did not know that its caller follows.

**Fix.** A follower waits for files and kept snapshots as it does for results: until the run stops, or the silent nodes are forgotten. It also believes no denial while the run recovers.

**Cost.** A follower stands still for as long as both homes are away.

**Test.** `test_a_follower_waits_for_silent_nodes_while_the_run_goes_on` in `tests/client/test_whole_or_not.py`.
