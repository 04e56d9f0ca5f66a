# A LAMMPS driver resumed its dump in another folder

- **Found by** an independent test of drivers and gangs.
- **It showed** after `os.chdir` and a stop: one stage overwrote 17 of another's 21 frames.
- **Cause.** A stream was saved under its relative name.
- **Fix.** It has its absolute path, with a mark for the working folder. `shell cd` moves the driver too. For a step of 0.10.0 the folder is found among that step's marks.
- **Test.** `test_lammps_goes_on_with_the_files_that_it_has_opened`.
