# A script that used `mpmath` could not be submitted

- **Found by** a model developer who tried the settings of libraries on the real ones.
- **It showed** as `cannot pickle '_MPMathModule' object`, for a `Program` object whose task named `mpmath`.
- **Cause.** cloudpickle knows only modules of the plain class.
- **Fix.** Any other that can be imported goes by its name. It costs nothing.
- **Test.** `test_a_module_of_a_class_of_its_own_travels` in `tests/bundle/test_what_a_script_sets_up.py`.
