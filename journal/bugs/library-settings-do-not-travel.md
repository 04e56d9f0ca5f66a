# A `Program` object ran without its script's library settings

- **Found by** a model tester of the clients.
- **It showed** as 28 digits in place of 50, and as a run that went past an overflow which `np.seterr` should have raised.
- **Cause.** The nodes never run the script, and only the user's own modules were checked.
- **Fix.** The manifest carries the settings that decide numbers: those of `decimal`, NumPy's errors, mpmath, JAX and PyTorch. They count in the program's version.
  `lockstep.run` packs an object in the caller's thread, which has them. JAX's is set before the program loads, since it rounds the arrays that it unpickles.
- **Tried in vain.** To load the program again under the settings forgot the tasks that its modules' factories had made, and ran another in their place, as a model tester of the fix showed.
- **Found later,** by a model tester of the fix: an array that a module made before another turned on `jax_enable_x64` became double on the nodes. It is no longer set ahead if only the program's modules set it, unless the pickle holds a JAX array.
- **Last fix.** The array was still double if the script turned it on after the import. The check now imports the modules in both precisions, and compares private values too. The nodes first import those in which all that the precision decides is single, and only then turn it on.
  It costs a JAX program in double precision up to three more imports at its submission. It was also tried on JAX 0.10.2.
- **Rejected.** Carrying `rcParams` or print options would make a finished run another version whenever a notebook restyles its own plots. Those belong in `warm_up`.
- **Test.** `test_the_nodes_get_the_settings_of_libraries` and the two after it, in `tests/bundle/test_what_a_script_sets_up.py`.
