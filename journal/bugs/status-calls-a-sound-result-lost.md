# The status called a sound result lost

- **Found by** an independent record of requests under faults.
- **It showed** as "result 0 has no good copy" for good, once a kept piece was gone.
- **Cause.** A home forgot a missing result only when all its repairs had ended.
- **Fix.** Each pass says anew what is missing.
- **Test.** `test_a_result_that_has_turned_up_is_not_reported_while_a_kept_piece_is_gone` in `tests/vault/test_vault_homes.py`.
