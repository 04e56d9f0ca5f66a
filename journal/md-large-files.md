# Large files, in and out

**The problem.** A data file of 10 million atoms took 141 s to its first result, half of it in silence. The client parsed it as a list of
Python strings, held the bundle in memory, and then every node parsed it again. A resume did all that once more.

## Where to parse

| Option | Verdict |
|---|---|
| In `start`, each task parsing a range of bytes | Not built. Every node needs the text, a compressed file has no ranges, and atoms go from any range to any of 65,536 partitions. The grid depends on the count and the types, so the client must read the file anyway. A bad line would fail a run after its wait in the queue. |
| **On the submitting machine, into a sorted binary file** | Chosen, as `prepared_input`, which any program can use. |
| As pieces of a step −1, sent only to their owners | The best for hundreds of nodes, but recovery would need a saved step before the first. Not built. |

The price of the choice is that every node of a new run fetches the whole converted file: 1.1 GB for 19 million atoms.

The summary lives in the manifest. So a resume takes it from there, needs no file, and sends a bundle of kilobytes. That bundle has
another digest than the first one, which made a finished folder look like the work of another version. The manifest therefore has a digest of
all the other files.

## How to parse

- **No parser of our own.** `np.loadtxt` reads 80 MB/s with 17 digits, and rounds correctly. On 32 forked processes that is faster than the
  file can be scanned. Threads would not do, because it holds the GIL. A compiled parser could save two seconds at most.
- **One process finds the lines,** at 0.9 GB/s with NumPy. Sections, frames and line numbers then stay as simple as they were.
- **Two shuffles through scratch files.** Velocities come in any order and ids may repeat, so atoms are first grouped by a hash of their id,
  and then by place. A process holds 4 MB of text or 200,000 atoms.
- **Bins, not partitions.** The grid follows the potential, which is chosen after the types are known. With bins of 200 atoms the file suits any grid.
  A partition sorts its atoms by id, as before, so trajectories kept their bits.
- **Element names become checksums** until all are known, so that processes agree on a code without talking.

The first version took 20.5, 21.3 and 32.7 s for 2.64 GB on 32 cores; the slow run was the first on a fresh virtual machine. A fast run spent 3 s finding lines,
3 s parsing, 2 s in the shuffles, 5 s packing and uploading, 3 s unpacking and loading, and 5 s in the step. The two uploads ran one after the other, and
in silence; they now run together.

At 06357c1 the same job, with its step kept, took 50, 76 and 104 s: the run recovered again and again during the first analysis. Ten million atoms on
virtual cores reproduced recoveries, from a link that timed out and a worker that was lost under the board's lock. Four runs after the link threads had left the GIL
(601ee3d) had none. The figure on real cores is still to be taken again.

## Export

Rows are formatted by msgspec on all cores, 50,000 atoms at a time, and written in order. They are not sorted by id, which no reader needs.

The first version compressed each batch as a gzip member of its own. Python read that, but OVITO stopped after the first member.
Batches are now deflated apart and joined into one member, as `pigz` does. `.bz2` and `.xz` have no such trick, and OVITO reads neither, so `export` does not write them.

A snapshot needs its box and masses. The run's identity could not take them, because a new key there would keep stopped runs from resuming. Partition 0 saves them as a small block.

## Files that are cut off

Without a final line end, a file counts as cut off if its last number has fewer decimals than all those above it. In a dump, or a file of `write_data` or `export`, it must have as many as they do.
Such a data file that ends before its `Velocities` needs an `initial_temperature`. In any other, a cut exactly between two sections cannot be seen.
