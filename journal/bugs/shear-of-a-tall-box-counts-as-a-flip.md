# A small shear of a tall box counts as a flip

- **Found by** an independent test of the analysis.
- **It shows** as vacancies in a perfect crystal, eight times as tall as wide, that shears by 0.07 between two frames of a dump. The docs gave the limit as a shear of 0.5, which holds only for a cube.
- **Cause.** `unflipped` compares the two boxes alone, and takes any change of a tilt by over half a side for a flip.
- **Still open,** and no fix was built. A box that has flipped and one that has sheared the other way are the same box, so only the atoms can tell. The reference's atoms will not do, since in a flow they have long diffused. It needs the positions of the step before, carried and matched by id across partitions. Trusting a tilt beyond half a side would mend only boxes that never flip.
- **Test.** `test_a_small_shear_of_a_tall_box_is_no_flip` in `tests/apps/analysis/materials/test_reference.py` is expected to fail.
