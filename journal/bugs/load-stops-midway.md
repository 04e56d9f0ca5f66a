# A crystal that yielded under a barostat stopped the run

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as "the box has shrunk", after it had lost 39% of its height.
- **Cause.** The grid allowed for a barostat that squeezes atoms into a solid, and not for a solid that flows.
- **Fix.** An axis that is pressed harder than another is not divided, and the axes across a stretch may shrink with it. A loaded system can so have fewer partitions.
- **Test.** `test_it_is_spread_and_right`, "a load under which a crystal flows", in `tests/apps/lammps/test_lammps_spread_rules.py`.
