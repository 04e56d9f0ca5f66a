# A script read a stale file, or two of its files became one

- **Found by** an independent test of scripts.
- **It showed** as an old `cell.in` being included after `results/../cell.in` was written. Reading the code showed that `../x` and `/x` shared a place.
- **Cause.** Each `..` and a leading `/` became `_`. The search for the files that a script reads also missed a formula within `is_file`, and variables with composed names, so those files were dropped.
- **Fix.** A file is its normalised path, and `Places` gives each its own place. The search knows both spellings. If a script still reads a file that was dropped, it now fails and says so, where it used to find none or an old input. A file that is written by an absolute path and read by a relative one, or the reverse, is refused.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`. Also `test_paths_outside_the_folder_stay_apart` and `test_a_file_that_was_not_kept_is_never_taken_for_missing`.
- **A first attempt** took every argument for a file that is read, and so refused a dump named like a fix's style. Now only plain reads count, and what the rehearsal opens.
