# A linked run file read the inputs beside the link's target

- **Found by** a model tester of the clients.
- **It showed** as equal results in case folders that each had their own `start.data` and a link to one run file.
- **Cause.** Paths start where a linked `.py` or `.toml` file really is, while a linked LAMMPS script reads beside the link.
- **Fix.** Either may be meant, and earlier runs rely on the target's folder. So an input that exists in both folders, with other contents, is refused.
- **Test.** `test_a_linked_program_takes_no_input_that_may_be_either_of_two` in `tests/bundle/test_what_a_program_carries.py`.
