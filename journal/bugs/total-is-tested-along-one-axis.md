# Users' functions were tested too little

- **Found by** a model tester of `md`.
- **It showed** as a film's coverage of 16 in place of 676.
- **Cause.** The test took one axis, one partition after step 0, and only functions of `positions`. It let 1% of the colours differ.
- **Fix.** It takes every axis, partition and step, and allows no atom to differ. Other functions are tested on two halves. That costs up to 18 more calls a partition and step. Testing `reach = 0` too was undone, since it is the documented way to get one call a partition.
- **Test.** `tests/apps/analysis/test_surroundings.py`.
