# A dict's view, a table's column and a file's place changed at a resume

- **Found by** an independent test of the drivers' new state.
- **It showed** as a view that no longer grew, a column of pandas 3 that changed with its table, and skipped lines after `next(file)`.
- **Cause.** The view was pickled with a copy of its dict. pandas forgets who shares its memory. `flush` let `tell` answer with the end of the read-ahead.
- **Fix.** A view is made of its dict, and a table is saved as a copy. The place is found by reading the text again, which costs a pass over the file in each step that uses `next`.
- **Test.** The generated drivers.
