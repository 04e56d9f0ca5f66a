# A plugin's file lost or doubled bytes

- **Found by** a fix that writes in sixteen ways, through a stop and a resume.
- **Tests.** `tests/apps/lammps/test_lammps_files_of_plugins.py`.

| It showed as | Cause | Fix |
|---|---|---|
| An empty file after `exit`, an error or a crash | A failure destroys no style, so its `ofstream` kept the text of saved steps. | The open streams are found in the heap by their class, and flushed. |
| A .gz without what a destructor wrote | At a script's end, all pieces of compressed files were taken for empty streams. | Only those of an empty stream's length are dropped. |
| A global object's header twice | The system's loader constructs the original plugin too. | It does so in a temporary folder. |
| Only the first step's lines, with `creat` or `openat`. A hang with `freopen`. | Of the calls that give a descriptor, only `open` was refused. | All are. |
| Only the first step's lines, through the number from `fileno` | A loaded stream had another. | [The number follows from the stream's slot](../descriptors-in-images.md). |
| An `ifstream` or a `read` that went back after the second load | `fseek` makes glibc remember the place, and `ftell` then misses reads that pass the stream by. | A loaded stream is placed with `lseek`. |
