# A resumed `Program` object kept the old code of a function in its state

- **Found by** a model tester of the clients.
- **It showed** as a mended callback that never took effect, with exit 0.
- **Cause.** A block named a script's classes, but held its functions only whole.
- **Fix.** It names those of the script's top level in the same way, which earlier releases can read too. A function that they saved keeps its code. It costs nothing.
- **Found later,** by a model tester of the fix: a function with a cached helper could no longer be saved, and a copy with other defaults was taken for the original. Both are mended.
- **Mended later.** A function that a file's run had saved was not found if the run went on as a script. Test: `test_so_does_one_of_a_file_that_goes_on_as_a_script`.
- **Test.** `test_a_saved_function_of_a_script_gets_its_new_code` in `tests/bundle/test_one_class_everywhere.py`.
