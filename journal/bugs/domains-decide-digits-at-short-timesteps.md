# The domains decided digits under a short timestep

- **Found by** a model tester of `md`.
- **It showed** as other atoms with 2 and with 8 domains, for tungsten at 0.5 fs.
- **Cause.** Rounding for exact sums was given up when the bound on forces got too high. Also, each partition rounded its share of the virial tensor, which reached the barostat.
- **Fix.** Forces up to 4,096 times the potential's scale stay exact. Rounding for 65,536 times cost too many digits. The virial is rounded once, after one more sum a step.
- **Test.** `tests/apps/md/test_md_exact_sums.py`.
