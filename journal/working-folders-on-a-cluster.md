# A gang's working folder on a cluster

This is how it began. [The folder is part of the step](the-folder-is-part-of-the-step.md) has what holds now: chunks, no limit, and local runs too.

## The problem

`lockstep run` links what ranks write into the output folder. No node of a cluster has that folder, so a run there failed at its first log file, as did every sweep and Slurm job.
Getting files out is easy since [they can be stored](written-files.md). The hard half is that later ranks must find them again, on any node. A rank that misses its restart file begins afresh in silence.

## The options

| Option | Outcome |
|---|---|
| Only publish the files | That silent fresh start. |
| Give large files back as holes of the right size, and fail a step that reads one | No limit on appended dumps. But no sign of a read is complete: inotify misses `mmap`, `noatime` hides the access time, and Lockstep's own mending of torn files reads them too. A miss is a wrong answer. Not built. |
| Fetch a file from its homes when a rank opens it | Exact, and without a limit. It needs a way from a confined rank to the vault, an index that grows with the steps, and checkpoints that hold every earlier step's files. Not built, and the way to lift the limit. |
| **The folder is part of the state** | Chosen. Moves, recoveries, checkpoints and Slurm's takeovers all carry pieces already, so none of them changed. |

A node saves the files that its own ranks have written. At a start the nodes exchange theirs in a fence, in rounds of 32 MiB, and the later launch's version of a name counts.
So the files are exactly those of the last saved step, and a step that is computed again does not write twice. `lockstep run` has [its own way](files-of-unsaved-steps.md).

Each step reads every file, since neither a size nor a time shows a write through `mmap`. It publishes the pages that differ, so a header that is rewritten costs 4 KiB.
The changes are sorted by name and have no times, and so do not depend on the nodes.

Only the analysis sees that two nodes have written one name, since a fence at each step's end would keep independent ranks' cores idle. At first it raised an error, but the step is saved by then, so no resume could have got past it.
Now it publishes both files, and stops the run by its result.

## The price

Reading and saving the folder takes time in proportion to its size, in every step. A growing dump would slow its run down without end. So one node's ranks may write 256 MiB, and the step that passes that fails with the old remedy, a shared folder.
At first links and empty folders were not carried, and a program whose `latest` link named its restart file went on from step 0's in silence. They are now in the state, but are not published.
A start finds those that steps have made. It may make its own again, which then give way to what steps had made of them.

Every partition must take part in a `store`, whether its node has files or not. That is three further sums in each step, so `md` and scripts, which write nothing there, switch it off.

## Folders and links of a local run

Under `lockstep run`, later ranks find the working folder's folders and symbolic links as they were before their first step. So a step that is computed again can make them again.
A folder into which such a step has moved older files stays, and so do all that were made before one was removed with its files. A link that was made before the steps comes back only with the first step, so each start may make it.
