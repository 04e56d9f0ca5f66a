# A proxy object in a program with a factory of tasks failed its load

- **Found by** a model tester, as a lead from the code.
- **It showed** as an error from a value that no task used.
- **Cause.** The search for the places of tasks ran the `__dict__` and `__iter__` of the user's classes.
- **Fix.** It reads lists directly, and passes over an object whose attributes cannot be read. It costs nothing.
- **Test.** `test_no_other_value_of_the_program_hinders_the_search_for_its_tasks` in `tests/model/test_numbered_tasks.py`.
