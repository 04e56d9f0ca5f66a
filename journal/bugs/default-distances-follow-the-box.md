# A thin box or a short cutoff shortened the neighbour distance

- **Found by** an independent test of the analysis.
- **It showed** as a perfect crystal, one cell thick, with coordination 0 and porosity 1, and as 3.7 neighbours instead of 11.3 under a cutoff of 1.12 σ.
- **Cause.** Defaults were cut to half the shortest side and to the potential's cutoff, which the halo had once needed. The first shell was measured without periodic images.
- **Fix.** The limits are gone, the shell is measured with images, and each step publishes its `neighbour_distance`. A run of an earlier release is told its distances when it resumes. Keeping the old ones would have kept the wrong numbers.
- **Test.** `test_md_and_the_toolkit_count_as_a_dump_does_whatever_their_cutoff` and its neighbours in `tests/apps/analysis/test_invariance.py`.
- **Cost.** In `metal` units, the toolkit's halo is at least 9 Å deep, since only its tasks know the distance. Setting `neighbour_distance` avoids that.

One use of the cutoff remains, and only lengthens a distance: a lattice whose gap lies beyond both 9 Å and 1.5 cutoffs counts as a gas. Atoms alone cannot tell a vapour that starts on a lattice from a crystal of large beads.
