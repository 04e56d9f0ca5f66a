# Taking back what an unsaved step has appended

This was replaced: [the folder is part of the step](the-folder-is-part-of-the-step.md). Only `earlier_releases.py` still reads these notes.

## The problem

`lockstep run` keeps the ranks' files as hard links in `written/`, so a byte is there as soon as it is written. After a kill, a stop or a failure, later ranks found the bytes of unsaved steps, and appended them a second time.

## The rule

After each step, the launcher notes the length and a digest of each file that has changed (`files/lengths.py`). Later ranks get a file cut back to the last saved step's note, if the digest proves that it has only grown since. They get no file that an unsaved step has made.
A binary file's first 128 and last 32 bytes are noted as they are, since DCD and NetCDF count frames there and gzip has its trailer. A file over 1 MiB is read only where it has grown.

A wrong cut would lose a saved step, which is worse than a line twice. So every doubt leaves the files alone:

| Doubt | Guard |
|---|---|
| An unsaved step has merged a file into another, and removed or rewritten it | All files go back, or none. Each launch notes the files that it finds without a note, so that it sees their changes too. |
| A power cut has lost a saved step's note | Notes are synced before the step is reported. |
| A paused node starts its launch after later ones | Notes carry the generation. Each node cuts only its own copy, and the kept file only as it replaces it. |
| The user has added to the file | The cut bytes stay in `.lockstep/unsaved/`. |

## Options

| Option | Why not |
|---|---|
| Carry the folder in the pieces, as [on a cluster](working-folders-on-a-cluster.md) | It is exact and has two copies, but would bring the limit of 256 MiB and a read of all files in each step to local runs. |
| Copy each file after each step | The same cost, without reflinks. |
| Put the lengths into the pieces | A launch's nodes would have to exchange them, and the list grows with the files. |
| Void an earlier launch's notes | A late node could void valid ones. The last note before a step needs no such order. |

## A wrong guess

The first rule gave up only if a saved file was gone or shorter. An independent test appended `latest` to `archive`, and rewrote it at the same length. The archive went back and `latest` did not, which lost a saved record.

## Still open

- A file that an unsaved step has rewritten, or changed in the middle as zip, HDF5 and ASE's trajectories do, keeps all files as that step left them. Copies of its last few versions would mend that. Python drivers undo more by themselves.
- The files have one copy, on the output folder's disk.

## Trajectories were set aside at each start

A file that later ranks have not simply appended to counts as begun afresh, and the old one stays as `NAME.before-step-N`. ASE writes an index into the middle of its trajectory, so each recovery left a whole copy.
A binary file now also counts as continued if it is longer, and still has its old last KiB in place.
