# In `si` and `nano` units a gas was one cluster, and structures were missing

- **Found by** an independent test of the analysis.
- **It showed** as 51 neighbours in a dilute gas, and as a result without `structures`.
- **Cause.** The default of 3.2 Å was taken as 3.2 of any unit. The mean spacing was rounded to six decimals, and so to 0 m, which also meant that nobody wanted the structure.
- **Fix.** Ångströms are converted, and spacings keep six digits. Particles that have no shell and are too far apart for atoms get no default: their steps say so in `neighbours_not_measured`. Nor do crowded ones, such as metres under `units lj`: a first version without that rule tried to list 1e30 images.
- **Test.** `test_units_origin_images_and_partitions_change_no_count` in `tests/apps/analysis/test_invariance.py`.
