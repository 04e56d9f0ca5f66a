# Far slip shrank the strain

- **Found by** a model tester.
- **It showed** as a mean shear strain below OVITO's, once neighbours had slid over half a side apart.
- **Cause.** The kernel took the nearest image of each neighbour, although the image flags were known.
- **Fix.** Strain uses unwrapped moves. See [the design](../following-the-reference.md).
- **Test.** `test_a_script_is_followed_through_any_flips_and_slip` in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
