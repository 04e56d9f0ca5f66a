# A resume emptied a rank's open zip archive, or its flushed gzip file

- **Found by** an independent test of gangs.
- **It showed** as a valid file that began at the resumed step.
- **Cause.** An archive gets its directory only when it is closed, and Python takes one without it for empty. A gzip stream that was only flushed has no end, and we dropped it whole.
- **Fix.** When later ranks get their copies, a zip's directory is rebuilt from its complete entries, and a gzip stream is ended at its last flush. Writing the directory in each step would not do, since the next entry overwrites it.
- **Test.** `test_an_archive_and_a_library_s_flushed_gzip_file_outlast_a_killed_rank` in `tests/gang/test_files_of_ranks.py`.
- **Limit.** This reaches only the working folder.
