"""Goes on with the plans of releases up to 0.7.0, in which a new LAMMPS does what `md` cannot."""
