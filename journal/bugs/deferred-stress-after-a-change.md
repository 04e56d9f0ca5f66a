# The stress of single atoms was computed too late

Within LAMMPS, the stock style computes that stress only once something reads it. `fix set` changed types before then, and `compute fep` put back its copy of the array afterwards. The list of styles that forbid waiting was the mistake.

The stress now waits only if every fix and compute is among those that are known to be harmless.
