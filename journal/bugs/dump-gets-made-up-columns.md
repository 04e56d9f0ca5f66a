# `render` and steering gave a dump's atoms the mass 1

- **Found by** an independent test of the analysis.
- **It showed** as kinetic energies 64 times too small. Image flags of 0 and a time from the usual `dt` were made up as well.
- **Cause.** Only `build` checked what the dump lacks.
- **Fix.** The analysis is told what is lacking, and refuses it wherever it is made. Default dumps leave such columns out, and a frame without a time shows its timestep.
- **Test.** `test_neither_a_run_nor_a_steer_nor_render_makes_up_a_column` in `tests/apps/dump/test_what_a_dump_tells.py`.
