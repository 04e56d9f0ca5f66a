# `app = "dump"` refused ordinary dumps

- **Found by** an independent test of the analysis.
- **It showed** for a box of `abc origin` or without flags, a byte order mark, `c_stress[4]` or `vx` without its siblings, `xu yu z`, and a type that the first frame lacks.
- **Cause.** The reader knew one form of each, and counted types in the first frame.
- **Fix.** A general box is turned as LAMMPS turns it, each axis has its own form, a lone `vx` is an array by itself, and a compute's missing column is NaN. Types are counted in all frames, or in 100 MB of evenly spaced ones with the last.
- **Test.** Several in `tests/apps/dump/test_what_a_dump_tells.py`.
- **Cost.** Without `type_names` or `masses`, loading takes up to about 2 s longer.
