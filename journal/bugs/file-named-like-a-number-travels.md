# An unread file named `300` kept a script from resuming

- **Found by** an independent test of scripts.
- **It showed** as "other settings (file 300)" after that file had changed. `lockstep run in.x 2>e` failed at its start.
- **Cause.** Any word of an unknown command may be a file's name, and a `$(...)` stands for any number. So did each word in the text of a `fix print`.
- **Fix.** `fix print` reads no file. A run that already has such an input keeps it. A file that an argument of another command can name still travels, as the manual says.
- **A first attempt** also took a mere number for no name, except in the commands that are there to read files. An independent test showed that a table `300` in a branch no longer travelled, and that a finished run of 0.9.0 beside a file `1` became another program.
- **Test.** `test_the_text_of_a_fix_print_names_no_file` in `tests/apps/lammps/test_lammps_inputs.py`.
