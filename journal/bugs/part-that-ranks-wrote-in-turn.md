# A part that two ranks wrote in turn had the older contents

An independent test of the clients wrote `state.%` with `nfile 2` and then without, on six ranks. LAMMPS could not read the result. Both ranks kept a file of that name, a step's pieces were joined in the order of the ranks, and a rank preferred its own copy.

After each command, such a file now stays only with the rank that has begun it last, which takes over the earlier bytes if it has appended. Pieces that were taken earlier in the step go first.

Test: `test_a_part_that_ranks_write_in_turn`.
