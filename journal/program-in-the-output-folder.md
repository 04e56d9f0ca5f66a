# The program in the output folder

**Problem.** Months later, a user could not read from an output folder what had made it. The sources lay only in a checkpoint's bundle.

`program/` is unpacked from the run's bundle, not copied from the user's folder. So it is what ran, also for `fetch` on another machine. Inputs over 256 KiB are left out; `run.json` has their checksums.
A resume with another program keeps the old one as `program.before-step-N/`. Files that a user has edited there move to `program.edited/`, and are never overwritten.
