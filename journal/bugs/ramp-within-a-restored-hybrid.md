# A run could be made longer under a ramp that a restart file had set

- **Found by** a review of [an earlier correction](longer-run-under-a-ramping-pair-style.md).
- **It showed** as an accepted `run 20` in place of `run 10`, after `read_restart` of a `hybrid/overlay` with `dpd/tstat 3 1`.
- **Cause.** Only the name of the restored style was checked, which was `hybrid/overlay`. For a run of 0.8 there was no check at all.
- **Fix.** When an edit is taken on, LAMMPS itself lists its pair styles. A thermostat among them counts as a ramp, unless the line that set it has two equal temperatures.
- **Test.** `test_a_restart_file_may_bring_it_within_a_hybrid` in `tests/apps/lammps/test_lammps_edits.py`.
- **A first attempt** suspected every such line in a run of an earlier release, which has no note of the last one. An independent test showed that it refused a script that heats and then holds. Such a run is now refused only if none of its lines sets a steady thermostat.
