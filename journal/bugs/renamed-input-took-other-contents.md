# An input that a rank had renamed took another file's contents

- **Found by** a test of rotating logs, which failed once on a crowded machine with a dangling link in `written/`.
- **It showed** in a gang that renamed `input.txt` to `first.txt`, and wrote a new `input.txt`. After a resume, `first.txt` read as the new file, with no error.
- **Cause.** The working folder has links to the program's files. A renamed one was kept like a rank's own link to an input, as a link to the input's name.
- **Fix.** The folder notes the inodes of the links that it makes. One that turns up under another name becomes a copy, and is kept like any file.
- **Of the same kind,** an input that a step had removed was back after a local resume. It now stays removed, as it did on a cluster. A first fix left it there during the start, which would mislead a program that looks for it to tell a new run.
- **That broke two things.** A driver's set-up runs in each start and missed the input, so it now gets its `files` back while it runs. And a kept link to the input dangled, as did a file that 0.9.2 had renamed. It now leads to the program's file.
- **Test.** `test_inputs_stay_renamed_or_removed_as_the_steps_left_them`, locally and on a cluster.
- **The first test had a fault too.** The planner had taken a node for slow, and put both ranks on the other, where they raced to rotate one log. That file's local runs now use `auto:no-move`.
