# A crystal was all `other` if its script enlarged it later

- **Found by** a model tester of the physics.
- **It showed** as no fcc atom before a `replicate`, and as a coordination of 0 in a crystal that was made from one relaxed cell.
- **Cause.** The mean spacing divided a step's volume by the most atoms that the script ever has. The default distances shrank to the box of the first `minimize`, which no step has.
- **Fix.** The spacing takes the step's own atoms. The sample gives way to a larger system if that comes before the first run, and the neighbour distance may be as long as the box.
- **Tried in vain.** Taking the sample from a later run's larger system made the distances depend on `steps`, so they changed in a run that was extended. A model tester of the fix found that.
- **Cost.** A stopped run of 0.5.0 that was made from a relaxed cell changes its distances when it resumes.
- **Test.** `test_a_crystal_is_recognised_before_and_after_it_grows` in `tests/apps/lammps/test_lammps_on_one_node.py`.
