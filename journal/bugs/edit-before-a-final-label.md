# An edit was misplaced in a script that had jumped to its last line

- **Found by** an independent test of scripts.
- **It showed** after a loop that ends with `jump SELF break` and a last line `label break`. A resume with an edit dropped a new line, or executed one that the script jumps over, and exited with 0.
- **Cause.** Only lines up to the last executed one were compared, but the rest was taken by its position. A label that is jumped to is not executed, so the lines between were neither.
- **Fix.** All lines before a file's present place count as passed, and all of a file that has been left. This is worked out when the edit is judged, so it also holds for states that earlier releases saved. Noting the label at the jump would not.
- **Test.** `test_lines_before_a_final_label_have_been_passed` in `tests/apps/lammps/test_lammps_edits.py`.
