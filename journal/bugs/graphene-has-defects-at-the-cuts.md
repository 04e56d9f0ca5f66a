# A flat sheet had false defects where tiles meet

- **Found by** an independent test of the analysis.
- **It showed** as 320 `other` atoms in perfect graphene.
- **Cause.** Ghosts reached three mean spacings, and a box 0.04 Å high has a tiny one.
- **Fix.** They reach at least 9 Å, or 3 σ.
- **Test.** `tests/apps/analysis/materials/test_sheets.py`.
- **Cost.** About 15% more atoms in a tile of a metal.
