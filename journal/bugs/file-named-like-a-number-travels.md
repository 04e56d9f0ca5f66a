# An unread file named `300` kept a script from resuming

- **Found by** an independent test of scripts.
- **It showed** as "other settings (file 300)" after that file had changed. `lockstep run in.x 2>e` failed at its start.
- **Cause.** Any word of an unknown command may be a file's name, and a `$(...)` stands for any number. So did each word in the text of a `fix print`.
- **Fix.** A mere number counts as a name only in the commands that are there to read files, and `fix print` reads none. A file that the rehearsal sees LAMMPS open still travels.
- **Test.** `test_a_file_that_is_named_like_a_number_or_a_printed_word_does_not_travel` in `tests/apps/lammps/test_lammps_inputs.py`.
