# A file in whole/ had another file's contents

- **Found by** an independent test of scripts.
- **It showed** after `fetch`, for paths that differ only over 80 characters before their end, and for `equil` beside `equil.txt`.
- **Cause.** A published name is unique only within its step, and parts were collected by that name.
- **Fix.** They are collected by the path in each line's `whole_files`. That also mends stored results when they are fetched again.
- **Test.** `test_a_name_may_stand_for_another_file_in_each_step` in `tests/client/test_whole_files.py`.
