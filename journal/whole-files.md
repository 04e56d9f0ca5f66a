# Files under their own names

A script's files arrived as `dump.melt-000012.melt`, to be joined by hand. That cannot work for `dump dcd`, which rewrites its header with every frame.

| Option | Outcome |
|---|---|
| Keep only the joined file | Not built. A step's seal covers its parts, and `verify`, gaps and steps that are computed again all rest on files that never change. An overwritten file would lose the bytes of earlier seals. |
| Derive `whole/` from the parts, as `values.csv` is from the lines | Chosen. It takes the space of the files a second time. |

One rule covers a crash, a deleted file and an edited one: a file whose length is not the noted one is joined again. If a part is missing then, the file stays as it is, with a warning, until [a fetch has brought the part back](what-a-folder-lacks.md).

A next step is to let `verify` accept a part that it finds within the joined file, so that the parts can be deleted.

## Compressed files

Each step ends a gzip member or a Zstandard frame, and OVITO 3.18 reads only a file's first: 11 of 31 frames in a test. It reads all of plain LAMMPS's `.gz` and `.zst`, and no `.xz`, `.bz2` or `.lz4` at all, so those stay as they are.

| Option | Outcome |
|---|---|
| Join the parts decompressed | Not built. Under the old name OVITO refuses the file, and another name breaks what users' scripts open. It also takes 2.4 times the space. |
| Splice the streams without decoding them | Impossible. zlib does not tell at which bit a member's last block begins, and a frame's first blocks refer to the repeat offsets of a fresh decoder. |
| Keep a compressor alive | Not built. Each resume would compress the whole file again. |
| Merge once, at a stop | Not built. It would take minutes of a job's last time. |
| Decode each part, and encode it onto the file's one stream | Chosen (`output/compressed.py`). One core does 52 MB/s of a dump's text for gzip, and 73 MB/s for Zstandard, on a busy machine. The `.gz` is 16% larger than LAMMPS's, and the `.zst` as large. |

Deflate's blocks are independent after a flush. For Zstandard, the library's own parallel mode makes blocks that are: a worker's second job can know nothing of the first, if they do not overlap. So a short first job is dropped. A frame's checksum cannot be continued, so the joined file has none. The parts keep theirs.

A step publishes at most 256 MiB, so a stream can be cut between two parts. The decoder then waits in memory. Another process finds that the next part begins no stream, and joins the file again.

What an earlier release joined is merged when its folder is first opened, from the file itself, since its parts may be gone. That reads each compressed file once.
