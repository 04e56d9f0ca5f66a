# `atom_style template` could crash at the start, and was not exported

- **Found by** comparing `export` with `write_data` on LAMMPS's examples.
- **Cause.** A restart file of that style opens only after the script's `molecule` command. And `extra/bond/per/atom` was taken as a sign that atoms list their bonds.
- **Fix.** Such a step saves the data file itself, and LAMMPS is asked whether the lists exist.
- **Test.** `test_molecules_of_a_template_are_exported` in `tests/apps/lammps/test_lammps_export.py`.
