# No cluster took a checkpoint with very many blocks

- **Found by** an independent test of the storage.
- **It showed** as a dropped link in `submit --from`, with 25,000 blocks in a partition.
- **Cause.** A piece's manifest travels in one request, and a user's request has at most 1 MiB. A request for about 20,000 copies had the same fault.
- **Fix.** The owner of a run that is uploading may send what a node may, after `BeginCheckpoint`. Clients ask for 4,096 copies at a time.
- **Test.** The two tests with `very_many` in `tests/vault/test_vault_clients.py`.
- **Cost.** One more round trip for each file of a checkpoint.
