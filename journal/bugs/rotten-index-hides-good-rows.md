# One bad bit in an archive's index lost all its results

- **Found by** an independent record of requests under faults.
- **It showed** as 40 results that no node had, although every row was intact, after the other copy's disk was emptied.
- **Cause.** Rows of a file that was set aside were looked up through its damaged index.
- **Fix.** If the index gives no good row, the table is scanned once, row by row and past bad pages.
- **Test.** `test_rows_behind_a_ruined_index_are_still_served` in `tests/vault/test_vault_archive.py`.
- **Limit.** Rows below a ruined inner page of the table, or a ruined first page, count as damaged copies.
