# Later ranks found the folders and links of steps that were not saved

**Found by** independent tests of gangs.

**How it showed.** A step that was tried again failed in `os.mkdir`. After a resume, `os.symlink` replaced a saved step's link, and a start's link came back in place of the one that a step had put there.
On several nodes, a file that ranks emptied as they started kept its contents. Stopped runs left `.ranks-*` folders, with a copy of `written/` for each node.

**Cause.** `written/` did not say which step or launch had made a name. So every link might be made again, and a late node took another's new file for an old one.

**Fix.** `.lockstep/written.jsonl` notes each change of a folder or link with its step, and the files that a start has written. A launch gets what was there before its first step, and a file comes with its folder.
After each replayed step it gets what that step had made and the ranks have now left out. The guess by a file's number of links is gone.
`os.symlink` still replaces a link that a start once made, which then gets the saved step's text back, and one that 0.9.0 has kept.
A launch removes the working folders that no process holds, and so does the end of a local run.

**Not built.** Holding back single files of unsaved steps too would hide the only restart file of a code that removes the one before.
A fence after the copying would also tell old files from new, but would make all nodes wait for the slowest copy.

**Tests.** From `test_a_saved_steps_link_is_not_made_again` to `test_a_file_that_later_ranks_on_two_nodes_empty_as_they_start_is_empty` in `tests/gang/test_files_of_ranks.py`.

**The first fix,** by an independent test of it. A link that only an unsaved try had made came back later, so a launch's first new step now voids such lines.
A code that keeps one folder of restart files found none, so no folder is held back that was made before another was removed with its files.
A file could not take a folder's place, and renaming many folders took time for each pair of them.
