# A file that was deleted from `whole/` came back only with its next part

- **Found by** a reading of the code.
- **It showed** as a folder that lacked a finished file for good, although its parts were there and `fetch` succeeded.
- **Cause.** Only the files of new steps were looked at.
- **Fix.** Opening the folder joins each missing file whose latest part is there. If that fills the disk, it removes what it has brought back and warns, since the user may have deleted those files to make room.
- **Test.** `test_deleted_files_come_back_without_a_further_part` in `tests/client/test_whole_files.py`.
- **Cost.** Opening a script's folder reads all of `results.jsonl` once.
