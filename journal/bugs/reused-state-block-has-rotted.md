# Steps were saved on a block that had rotted

- **Found by** an independent test of the storage.
- **It showed** as a run that lost its last step with one machine, a hundred steps after a bit had flipped on the other holder.
- **Cause.** A vault confirmed a piece that reuses a gang's state block if the block's file had the right size.
- **Fix.** Each reuse reads the block from the disk, past the page cache. A bad block is written again: the owner has its bytes, and the partner fails the checksum and gets the whole piece.
- **Test.** The `unnoticed` cases in `tests/vault/test_vault_states.py`.
- **Cost.** Both holders read an unchanged block of 512 KiB or more in every step.
