# The analysis of a spread script had the forces without the fixes

- **Found by** a model tester of the physics.
- **It showed** as an `fx` that differed from the script's own dump, and from the same script on one node, by what `fix addforce` added.
- **Cause.** The analysis read `md`'s block `forces`, which is the potential's alone.
- **Fix.** If the analysis uses forces, a step also saves `net forces`, by the formula that the script's own dumps use.
- **Cost.** 24 bytes an atom in such snapshots. With `fix langevin`, whose random forces `md` does not keep, such a script stays on one node. `render` of a run that used no forces still shows the potential's.
- **Test.** `test_the_analysis_has_what_a_later_fix_does_to_the_forces` in `tests/apps/lammps/test_lammps_spread_rules.py`.
