# A script's `msd` took a stretch for a jump, or a jump for a stretch

- **Found by** a model tester of an earlier fix, and by the model that fixed it.
- **It showed** as an `msd` without the stretch after `change_box all z scale 1.1 remap z delta -5 5`. It jumped for the atoms outside the group of a `remap`, when `read_data add` widened the box, and when a tilted box was widened.
- **Cause.** The words of the command decided, for a whole axis and all atoms, whether a change of the unwrapped positions was motion.
- **Fix.** The atoms decide. Only those of a `remap`'s group move. Their motion is their own move within the box, and the stretch that those moves show, applied to their image flags. All else is a jump. The first fix left out tilted boxes, as a model tester of it found.
- **Cost.** None. The block `jumps` keeps its format.
- **Test.** `test_msd_is_the_same_whether_one_command_changes_the_box_or_several` and the four after it, in `tests/apps/lammps/test_lammps_on_one_node.py`.
