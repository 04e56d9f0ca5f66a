# A small shear of a tall box counts as a flip

- **Found by** an independent test of the analysis.
- **It showed** as vacancies in a perfect crystal, eight times as tall as wide, that shears by 0.07 between two frames of a dump. The docs gave the limit as a shear of 0.5, which holds only for a cube.
- **Cause.** `unflipped` compared the two boxes alone, and took any change of a tilt by over half a side for a flip.
- **Fix.** A box that has flipped and one that has sheared the other way are the same box, so only the atoms can tell. Up to 128 of them, chosen by id, are carried from the step before. Of the boxes with the same lattice, one in which they have clearly kept their places beats the nearest. If they have moved too far, as in a liquid, nothing can tell, and the nearest holds as before.
- **Tried.** At first a lead of 0.5 in agreement was enough. An independent test then let half a crystal slip by half a side, which agrees to 0.64 with a shear by a whole side. Now the other box needs 0.95, so slip or flow beside such a shear leaves the nearest box too.
- **Not used.** The reference's atoms mislead: a crystal that has slipped by a whole side matches the unsheared box. Trusting a tilt beyond half a side would mend only boxes that never flip.
- **Cost.** One more `allreduce` of 8 kB in each step that measures strain or vacancies.
- **Replaced** by [asking LAMMPS](../following-the-reference.md). ecff92dc has this design last.
- **Tests.** `test_a_small_shear_of_a_tall_box_is_no_flip` and the next in `tests/apps/analysis/materials/test_reference.py`.
