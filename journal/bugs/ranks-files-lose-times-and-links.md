# Later ranks found their files with new times, and without their links

**Found by** an independent test of gangs.

**How it showed.** After a resume, a code that goes on from its newest file, or from a link `latest`, took an old file or none.

**Cause.** The working folder's files were copied without their times, and only regular files were listed.

**Fix.** Copies keep the time, and symbolic links are kept too. One that `main` makes before its steps is left out, because the next start would fail to make it again.
The first fix took a link to a folder for a folder, and kept paths into one node's program or scratch. An independent test showed that both stopped a resume. So did the link of a step that was tried again, which `os.symlink` now replaces.

Folders that a rank had removed came back in the same way, and are now removed from `written/` too. A file that later ranks emptied kept its contents, since an empty file never replaced another node's. It now replaces an earlier launch's, unless another node may have just written that.

**Test.** `test_later_ranks_find_the_files_times_and_links` in `tests/gang/test_files_of_ranks.py`.

**Later,** [folders and links got their steps](folders-and-links-had-no-step.md).
