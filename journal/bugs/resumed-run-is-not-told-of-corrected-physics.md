# A run of 0.8.0 went on with corrected physics, and was not told

- **Found by** an independent test of the corrections, before their release.
- **It showed** as a jump of 0.21 eV in the total energy, under an EAM file with a spare value.
- **Cause.** `md/upgrade.py` knew only the corrections of 0.4.0.
- **Fix.** Each correction names its release. The spare values and the barostat beside a moving face are among them.
- **Test.** `test_an_earlier_run_is_told_of_corrected_physics` in `tests/apps/md/test_md_eam_layouts.py`.
