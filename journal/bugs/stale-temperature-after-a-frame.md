# Between runs, a spread script printed the temperature from before `velocity`

- **Found by** a comparison of random scripts with LAMMPS.
- **It showed** as 0.134 in place of 0.221 for `print "$(temp)"` after `velocity all scale`, in a script whose `dump custom` had a frame at the run's last timestep.
- **Cause.** LAMMPS keeps the values of the run's last thermo line, but such a frame drops all that it does not use itself. The new LAMMPS wrote no frame, and the trial holds dumps back.
- **Fix.** The new LAMMPS drops them too, and computes the frame's columns.
- **Test.** `a temperature that a last frame makes LAMMPS compute again` in `tests/apps/lammps/test_lammps_spread_rules.py`.
