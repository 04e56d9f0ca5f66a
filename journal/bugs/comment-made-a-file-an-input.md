# A comment made a file an input

An independent test of scripts had a resume refused because `fes.dat` had changed, which only a comment in a file that PLUMED includes named. The rehearsal took each word of such a file for a possible name. It now leaves out comments, from a `#` that begins a word to the line's end. It costs nothing.

Test: `test_a_file_that_only_a_comment_names_may_change` in `test_lammps_rare_scripts.py`.
