# Under `fix deform`, what LAMMPS wrote on the way had other forces and stresses

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a mean stress that was 3.8% too high.
- **Cause.** LAMMPS has its forces from before the box moves at the end of a timestep. The new LAMMPS computed them after that.
- **Fix.** It starts from the box of a timestep earlier, and does that stretch again with no integrator. Each frame costs a second evaluation of the forces.
- **Test.** `test_it_is_spread_and_right`, "tension with a dump that LAMMPS writes", in `tests/apps/lammps/test_lammps_spread_rules.py`.
