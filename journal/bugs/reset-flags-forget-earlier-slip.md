# A reset of image flags made the strain forget earlier slip

- **Found by** a model tester, before any release had it.
- **It showed** as a mean shear strain that fell from 1.634 to 0.237 at `set atom 1 z 0.32` or `set group all image 0 0 0`, or as NaN in a crystal that had only drifted.
- **Cause.** A script carried no moves while its flags held. After the reset, all that had happened since the reference counted as one step's move, and was folded into half a box.
- **Fix.** The moves are always carried, for 12 bytes an atom. Only the step with the reset takes the shortest way. It notes by how many edges each atom's flags now mislead, and later steps trust them again.
- **Test.** `test_slip_before_and_after_a_reset_of_the_flags_still_counts` in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
