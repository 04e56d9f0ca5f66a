# A stop by `steps` decided which turns of a loop got kernels

An independent test of scripts stopped a loop over two EAM files, and 183 of 192 atoms ended with other digits. The rehearsal made kernels only when it set a run up, which it does once for each line. It now makes them before every run.

Test: `test_steps_do_not_decide_which_turns_of_a_loop_are_vectorised`.
