# Three allowed versions ran no script

An independent test with other releases found them.

- Numba 0.60 and 0.61 crashed on any kernel of a script, since their llvmlite lacks the new pass manager. The least are now 0.62 and 0.45.
- LAMMPS's wheel 2025.7.22.0.1 brings its own MPICH. Lockstep loaded MPICH's wheel too, and the process spun and grew. It no longer does.
- GCC 9 lacks one intrinsic that the plugin used, so `pace` was refused as misspelt. The plugin does without it, and such a refusal now quotes the compiler.

Tests: `.ci/oldest` runs the least releases with that wheel, and `test_without_a_compiler_the_refusal_says_so`. GCC 9 was tried by hand.
