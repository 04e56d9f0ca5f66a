# The toolkit dropped atoms outside a file's box

- **Found by** a model tester of the clients.
- **It showed** as a run of 27 of 125 atoms, with exit 0.
- **Cause.** Positions along a file's open axes are not wrapped when it is read, and the toolkit's periodic cells end at the faces.
- **Fix.** A partition also reads what lies beyond the faces, wraps it, and keeps what falls in its cell. It costs 26 more reads at the start.
- **Test.** `test_atoms_outside_an_open_box_are_wrapped_into_it` in `tests/apps/analysis/test_toolkit.py`.
