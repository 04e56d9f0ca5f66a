# Getting snapshots, dumps and checkpoints out

## The problem

A snapshot came to the client at 40 to 70 MB/s, and every later line waited for it. Kept snapshots, the last one and stored files each had their own search for copies, with three kinds of patience.

## The question for many machines

On one machine, writers, homes and the client share one disk and no link. Only separate machines can say what a dump of 19 million atoms adds to a step of 32 of them,
and what share of its link one client gets.

They were 32 virtual machines of 4 cores, and a client of 8, about 2 ms apart. Their traffic goes through tunnels that use those cores. Eight plain TCP streams brought the client 534 MB/s, measured once.
Its disk took 340 to 1,830 MB/s from run to run.

## One downloader

`client/copies.py` asks each copy's holders, then everyone else, and repeats that until its patience ends. Its TLS is the vault's own, which [keeps clear of the GIL](bulk-transfers.md). That has not been timed by itself.

A snapshot's file must always have the same bytes, so a piece's place follows from the sizes of those before it.

| Design | 1.5 GB in 512 pieces, MB/s: kept | The last one |
|---|---|---|
| Eight lanes take a piece each, and say its size in turn | 170, 171 | 130, 216 |
| **All sizes first, and then a stream from each of eight nodes** | 311, 312, 384 | 311, 297, 299 |
| The same with 16 lanes | 320 | 280 |

Neighbouring pieces have the same homes, so lanes that go in order all read from one pair. One machine could not show that.
A piece whose size was not to be had goes to the end of the draft, which is then copied in order. A checkpoint has a file for each copy, and came at 136 to 395 MB/s, with a median of 365.

That is 0.55 to 0.72 of the link, and the goal of 0.8 is missed. More lanes do not help. The times include the last fsync, and the tunnels take the client's cores, but we have not profiled it there.

**The nodes do not write snapshots or dumps to a shared file system themselves,** as they do automatic checkpoints. Extents and planned places would allow it. But several hosts would write unaligned parts of one file, which needs a test
on NFS and Lustre that we could not make, and a vault would write where a user says. It is the next step for a job that writes faster than one host's link.

## No line waits for a snapshot

| Option | Outcome |
|---|---|
| Download later snapshots ahead | No help once the link is the limit. |
| Wait only for small ones | Two behaviours, and programs that work until their system grows. |
| One number in the folder: all snapshots up to this step have come | Only the run's record says which steps are kept, so a later run in that folder could not name what is missing. |
| **An empty `.pending` file, durable before the line** | Chosen. A killed fetch leaves it, and the next one goes on. A later run turns it into a note of a loss, which a fetch of the earlier run mends. |

`read_snapshot` waits for a pending one while some process fetches it, so a program that reads a line and then its snapshot still works.
A Slurm job takes a folder with all its lines for complete. So the run's last line does wait, as does one that fails it. A dump is part of its result, so its line waits for it.

## What a step pays

`md` with 19 million atoms of Lennard-Jones in 1,024 partitions, by `benchmarks.storage dumps`. Seconds a step, over five steps of each run, taken in turn:

| | Until it is published | Until the client has its line |
|---|---|---|
| Nothing written | 6.57, 6.87, 6.56 | the same |
| A binary dump of 1.67 GB | 8.36, 7.48, 7.00 | 8.79, 7.55, 7.82 |
| A kept snapshot of 2.58 GB | 8.75 | 8.74 |

So a dump adds 1.8, 0.6 and 0.4 s to the run, and 2.2, 0.7 and 1.3 s at the client. An earlier pair, with steps of 15.6 s and the first downloader, added 2.2 s. The goal of 1 s is met in two pairs of four.
Each byte crosses the network three times, since its writer is seldom one of its homes. Homes that follow the layout would spare one.

## Refilling

An emptied node fetched each result with its own transaction on both sides: 90,000 took 62 s. They now share one for 256.
With the whole cluster on one busy CPU, `benchmarks.storage refill` gives 22,400 and 23,300 results of 100 bytes a second, and 85 MB/s for results of 500 KB. So the count stops mattering at about 4 KB a result.
