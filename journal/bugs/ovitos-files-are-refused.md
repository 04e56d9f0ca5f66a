# `md` refused the files that OVITO writes by default

- **Found by** an independent test of the analysis.
- **It showed** as a cube that was called tilted, and as an XYZ file with the species 1 and 2 that no `type_names` fitted. An empty frame also spoilt a whole trajectory.
- **Cause.** The readers refused `avec` and `abc` without looking at the numbers, and took numbers for names.
- **Fix.** They look at the edges, `type_names` names such types by their numbers, and only the wanted frame needs atoms.
- **Test.** `test_an_alloy_as_ovito_exports_it` and `test_only_the_wanted_frame_needs_atoms` in `tests/apps/md/test_md_foreign_files.py`.

A data file without `zlo zhi` stays refused. LAMMPS allows that for two dimensions, which `md` does not have, so it would run other physics in a box of thickness 1.
