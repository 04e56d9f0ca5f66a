# A step was saved although the disk had refused its writes

**Found by** independent tests of the operator's tools and of the core.

**How it showed.** A disk that was full for 6 s, or another user's large file, cut lines out of a log, with exit 0. A full /dev/shm cut a `lockstep_file`, and changed all results after a resume.

**Cause.** Most codes ignore the results of their writes, and nothing else looked.

**Fix.** The preloaded library notes each refused write, and the launcher also watches the free room. Either fails the step, which is tried again.

**Cost.** A recovery, and one note for each file that is opened for writing.

**Tests.** The first two in `tests/gang/test_saved_folder.py`.
