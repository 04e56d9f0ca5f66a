# A long stretch makes the pressure tensor NaN

- **Found by** reading [the tiles](../md-tiles.md), before any release had them.
- **It shows** as NaN in `pressure_tensor`, or as a barostat that blows up, once a box has grown for thousands of timesteps without a renewal. A tile must have an odd number of atoms.
- **Cause.** Points are stretched two rows at a time. Nothing writes the spare row after the last, so it grew by the box's factor in every timestep. The virial multiplies that row by a force of zero, which fails once it has overflowed.
- **Fix.** The spare row keeps its value.
- **Test.** `test_a_long_stretch_of_an_odd_number_of_atoms_keeps_its_pressure_tensor`.
