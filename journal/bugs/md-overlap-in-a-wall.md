# An overlap in a wall switched off all other forces

A force too large for exact sums makes `md` evaluate again on a coarser grid, which applied to all atoms. A free atom with such a force soon flies off, but two frozen atoms can overlap for the whole run.
With two of them 0.01 σ apart, every other force rounded to 0, and velocities were 8% off after 20 timesteps. At 0.1 σ they were 1% off. A comparison of odd inputs with 0.7.0 found it, before any release had it.

Now an atom keeps its finer totals unless an atom of the same groups needs the coarser grid.
Choosing for each atom alone was rejected: among random positions, some atoms have a small force that is a sum of large terms, and its digits would follow the cores.

The pressure tensor still comes from the coarsest grid. The overlapping pair dominates the pressure, as it does in LAMMPS.
