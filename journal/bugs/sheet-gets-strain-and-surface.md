# A single sheet got numbers for its strain and its surface

- **Found by** a review of the manual, which only warned of it.
- **It showed** as a mean strain that follows the thermal ripples of the reference.
- **Cause.** Neighbours that lie almost in a plane still give a solution, of any size.
- **Fix.** If most atoms' neighbours lie within 5 degrees of a plane, or the solid has next to no volume, the values are NaN and the step says why. `atoms_without_strain` counts those that the means leave out. Each atom's own strain is still OVITO's.
- **Test.** `tests/apps/analysis/materials/test_sheets.py`.

Limit: a tube as narrow as a nanotube is not flat by this rule. A shear of 0.5 or more within one step cannot be told from a flip of the box, since both give the same snapshot.
