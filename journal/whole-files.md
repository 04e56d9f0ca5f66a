# Files under their own names

A script's files arrived as `dump.melt-000012.melt`, to be joined by hand. That cannot work for `dump dcd`, which rewrites its header with every frame.

| Option | Outcome |
|---|---|
| Keep only the joined file | Not built. A step's seal covers its parts, and `verify`, gaps and steps that are computed again all rest on files that never change. An overwritten file would lose the bytes of earlier seals. |
| Derive `whole/` from the parts, as `values.csv` is from the lines | Chosen. It takes the space of the files a second time. |

One rule covers a crash, a deleted file and an edited one: a file whose length is not the noted one is joined again. If a part is missing then, the file stays as it is, with a warning.

A next step is to let `verify` accept a part that it finds within the joined file, so that the parts can be deleted.
