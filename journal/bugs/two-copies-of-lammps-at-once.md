# A step could hold two spare copies of LAMMPS's memory

- **Found by** a model that read the code.
- **It would show** as a worker that takes more memory than the sizing guide allows for. No run was seen to fail.
- **Cause.** To undo the evaluation of a `c_`, `f_` or `v_` value, a step copies LAMMPS's memory. With a compute that remembers its first evaluation, it made the next copy before it let go of the last.
- **Fix.** It holds one at a time, and the sizing guide counts it. `snapshot_bytes` stays as it is: the copy is a worker's own memory and no block, and six of it would refuse runs that fit.
- **Test.** `test_a_step_holds_one_spare_copy_of_lammps_at_a_time` in `tests/apps/lammps/test_lammps_on_one_node.py`.
