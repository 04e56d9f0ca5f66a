# The dashboard died when `results.jsonl` was cut

- **Found by** a model tester of the dashboard.
- **It showed** as SIGBUS in 2 of 14 trials.
- **Cause.** Lines were read through a mapping of the file.
- **Fix.** They are read with plain reads. It costs a few system calls for each line.
- **Test.** `test_a_file_that_is_cut_while_it_is_read_kills_no_reader` in `tests/client/test_reading_lines.py`.
