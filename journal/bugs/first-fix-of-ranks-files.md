# The first fix for ranks' files broke four sound programs, and missed five losses

**Found by** an independent test of [that fix](files-of-ranks-vanish.md), before any release.

| How it showed | Cause | Fix |
|---|---|---|
| A confined rank missed `../table`. | Only the program's own folder was linked. | The whole bundle is. |
| "write to closed file" | The main thread flushed another's gzip file. | With several threads, only plain files are flushed. |
| A rank with a `Manager` never ended. | Its finalizer hung on an inherited exit handler. | The rank runs those finalizers. |
| With `replay=True`, "two nodes have each written" | The trial's files were kept too. | They are dropped. |
| A mapped file was stale in `written/`. | Across file systems it is copied, and a store changes no time. | Mapped files are copied after each turn. |
| A log opened at the top of the file vanished. | It lay in the bundle. | It is linked into the working folder. |
| A resume ruined .gz, .xz and .bz2 files. | A killed rank leaves a stream without an end. | Each step ends a stream, and a torn one is cut off. |
| A failing rank's last file was dropped. | Only a good turn was looked at. | A failed one is too. |
| A resumed rank missed an empty folder, and found a file that it had deleted. | Only this launch's files with bytes were followed. | Folders, empty files and earlier files are too. |

Ending streams first also split `.tar.gz` files, of which a streaming reader then saw one step, and was skipped because of the links' own threads. Both are mended.
On a cluster, a task's line in a log from the top of the file then failed the run. There, only the ranks' lines are followed now, into the node's log.
A background process that never rests held the last step for good. It now fails the run by name after ten minutes.
The mark that a rank has left also made the last snapshot differ from an inline run's. The last step no longer gets it.

**Tests.** The later ones in `tests/gang/test_files_of_ranks.py`, and `test_a_manager_of_multiprocessing_ends_with_its_rank`.

**Still open.** A C++ `ofstream` is not flushed with its step, so a stop loses what it holds. No library lists those streams.
The preloaded library could stand in for `basic_filebuf::open`, but would then come between every C++ library of the process and its own libstdc++. `test_a_stream_of_cpp_is_flushed_with_its_step` shows it.
A compressed or rotating log that the program opens while it loads is incomplete too: `test_any_log_opened_while_loading_is_whole`.
