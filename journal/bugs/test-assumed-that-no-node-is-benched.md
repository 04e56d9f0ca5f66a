# Two tests of lasting ranks assumed that no node is benched

- **Found by** runs of `tests/apps/md/test_md_lasting.py` and `tests/gang/test_lasting.py` on a crowded machine. Each failed once: two ranks had lasted, where four should.
- **Cause.** A node that measures under 0.35 of the median speed gets no partitions at a recovery or a move, which is right. On virtual cores, other tests can make a node that slow. A forced speed of 0.2 gave the first failure in 2 of 4 cases, once the step before the death was saved. The second had the same sign, and was not reproduced.
- **Fix.** Both use the policy `auto:no-move`, which benches nobody. Their faults and assertions are as they were. They pass with that forced speed, and ten times without it.
