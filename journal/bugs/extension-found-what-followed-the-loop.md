# An extended driver started from the files as the lines after its loop left them

**Found by** an independent test of gangs.

**How it showed.** A trajectory that was moved after the loop came out unreadable, with exit 0.

**Cause.** The last step's folder has all that `main` did, while a driver's variables are those of the loop's end.

**Fix.** `Rank.mark_files` gives later ranks the folder as it is at that call.

**Cost.** One more look at the folder.

**Tests.** `test_later_ranks_find_the_files_as_they_were_marked`.
