# A resumed member got the default parameters

**Found by** an independent test of the clients.

**How it showed.** With the nodes that keep its program frozen, `rate=50` went on with a rate of 1.

**Cause.** The parameters were only in the bundle, and a bundle that could not be had counted as one without any.

**Fix.** The run's spec has them. If it does not, as for a run of 0.8.0 or values above 4,096 characters, the resume is refused until the program can be had.

**Test.** `test_a_member_keeps_its_parameters_while_its_program_cannot_be_had` in `tests/client/test_going_on.py`.

**Cost.** An optional field in the record. A run of 0.8.0 whose program is lost for good needs `--accept-changed-inputs`.
