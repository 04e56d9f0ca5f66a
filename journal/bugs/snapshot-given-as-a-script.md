# A snapshot that was given as a script kept a core busy for ten minutes

- **Found by** a trial as a new user.
- **Cause.** The search for the files that a script may read studied every line, and any word may be a pattern. A dump of 34 MB did the same.
- **Fix.** A script's first command is always executed, so a file that does not begin with one is refused, from its first 65,536 characters.
- **Test.** `test_a_file_of_atoms_is_refused_as_a_script` in `tests/apps/lammps/test_lammps_inputs.py`.
