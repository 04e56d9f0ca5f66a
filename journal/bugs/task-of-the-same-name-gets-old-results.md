# A task of the same name in another module got the old run's results

- **Found by** a model tester of the clients.
- **It showed** as Euler's numbers for a `Program` object that used `heun.advance`, in a folder that `euler.advance` had filled.
- **Cause.** A value that pickles by its name counted without its module, and the package travels whole.
- **Fix.** The module counts too, also in the check of modules and in the digests of tasks. Stored digests must still match, so the finer one is a new key of the manifest, `meaning`.
  It costs one more pass over the program's values. A folder that an earlier release finished has only the coarser digest.
- **Also,** a module that was loaded by its path counted by its name alone, although it travels by value. Its values now count in `meaning`.
- **Test.** `test_functions_of_one_name_make_different_programs` and the one after it, in `tests/bundle/test_what_a_script_sets_up.py`.
