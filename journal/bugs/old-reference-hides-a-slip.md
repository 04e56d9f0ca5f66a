# A reference of 0.9.1 hid a slip by a whole side

- **Found by** a model tester.
- **It showed** as a strain of zero after a resume, although the image flags told that half the atoms had slid by a side.
- **Cause.** Such a reference may be wrapped, so the first step after the resume ignored the flags altogether.
- **Fix.** Flags that wrapping cannot explain withhold the strain, and any strain without flags says what it assumes. See [the design](../following-the-reference.md#what-no-reader-can-know).
- **Test.** `test_a_run_that_0_9_1_stopped_has_no_strain_that_its_flags_deny` in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
