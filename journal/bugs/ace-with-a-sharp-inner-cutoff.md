# An ACE potential with a sharp inner cutoff was refused

An independent test of `md` found it. The check before a run drew 1e-16 as its first number, so a neighbour lay right on the inner cutoff, and the finite difference went across the step. Its neighbours now keep a hundredth of the span away from both cutoffs.

Test: `test_an_inner_cutoff_that_is_all_but_a_step`.
