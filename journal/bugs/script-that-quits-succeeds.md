# A script that gave up with `quit 3` counted as finished

- **Found by** a model tester of the physics.
- **It showed** as exit 0, where LAMMPS exits with 3.
- **Cause.** The interpreter dropped the status.
- **Fix.** The last step publishes the status and its files. The step after it fails, once all replicas have ended. Failing at the `quit` itself would have lost what the script had just written. Where `steps` leaves no further step, which a model tester of the fix found, the last one fails, and a resume with more steps publishes it.
- **Cost.** None.
- **Test.** The last three tests of `tests/apps/lammps/test_lammps_length.py`.
