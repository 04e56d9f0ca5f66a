# A script on one node is not always saved step by step

- **Found by** the project's own records, which admitted it.
- **It showed** as one long last step, as padded steps, and as a `minimize` that is never cut.
- **Cause.** A program's number of steps is fixed when it starts, and only `run` can pause.
- **Fix.** None. It needs programs whose length is open, which would change the controller, the record and every client. Setting `steps` avoids the long last step.
- **Test.** Three tests that are expected to fail, in `tests/lammps_app/test_lammps_on_one_node.py`.
