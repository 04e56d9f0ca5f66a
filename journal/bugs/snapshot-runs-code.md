# A snapshot could run code in `export`, `render` or a branch

**Found by** a model that read the project's records.

**How it showed.** A snapshot whose header was a pickle ran it.

**Cause.** Every block was unpickled when it was looked up.

**Fix.** They open a snapshot with `trusted=False`, which allows only arrays of numbers, plain values and the bundled programs' records. NumPy still parses the state of those arrays. `read_snapshot` trusts by default, as researchers save their own classes.

**Test.** `test_export_and_render_run_no_code_from_a_snapshot` in `tests/client/test_foreign_snapshots.py`.
