# A value that a script set in its own module was ignored by the run

- **Found by** a model tester of the clients.
- **It showed** as a sweep over `params.RATE` in which every run published the file's default, while `run_inline` was right.
- **Cause.** A `Program` object names the user's modules, and nodes import those from their files.
- **Fix.** A child process imports them afresh. Every value that differs from that travels, and is set on the nodes. Edited functions and values that cannot be pickled are refused. It costs one more import of those modules for each submission.
  Values inside a closure, or inside an object that could not be pickled even before the change, are not compared.
- **Test.** `test_what_a_script_sets_in_its_own_module_travels` in `tests/model/test_what_a_program_carries.py`.
