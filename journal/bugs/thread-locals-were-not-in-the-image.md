# A stop reset a library's thread-local variables

An independent test of scripts found a second header in the files of Colvars's OPES after a stop. Its flag is `thread_local`, and an image held only the heap and the static variables.

The thread-local variables of LAMMPS, plugins and installed libraries now lie in the image's heap. Copying their bytes would not have done, since a `std::string` points into itself.

Tests: `test_thread_local_variables_go_on_in_another_process`, and "opes" in `test_lammps_colvars.py`.
