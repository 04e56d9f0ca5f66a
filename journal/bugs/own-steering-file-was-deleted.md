# `run` deleted a user's own `steering.json`

**Found by** an independent test of the clients.

**How it showed.** A file that was written into the output folder by hand was gone after an unsteered run.

**Cause.** The list of our names lacked it, `steps-in-doubt.json` and `sweep.csv`.

**Fix.** A new folder with such a file is refused, unless the run is to be steered by just that file. In a run's own folder, a `steering.json` with changes that the run lacks goes to `superseded/`, with a warning.

**Test.** `test_a_users_file_with_one_of_our_names_is_refused` in `tests/client/test_whose_folder.py`. The two after it have the other cases.
