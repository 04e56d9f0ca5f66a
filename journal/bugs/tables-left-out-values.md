# Tables left out values in silence

**Found by** an independent test of the clients.

**How it showed.** `values.csv` had no column for a dictionary named `patches` or `heads`, and `sweep.csv` lacked a plain number beside a dictionary whose keys vary.

**Cause.** Those names counted as notes on joining files even in a line without `whole_files`. The sweep had its own way to choose columns.

**Fix.** A note needs its `whole_files`, and both tables share one class.

**Cost.** None.

**Test.** `test_tables_have_dictionaries_of_any_name_and_a_sweep_has_all_their_columns` in `tests/client/test_output_folder.py`.
