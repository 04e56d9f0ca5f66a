# The real vault in the simulation

## The problem

The simulation had a second vault of 530 lines, written from the same contract as the real one. A seed ran 96 of the real vault's 3,800 lines.
So no seed could find a missing fsync, a race between two threads, or a place where the two vaults disagreed. They did disagree: the model reached a
machine that was off in no time, never reported a missing result, and could not be told "full" by an fsync.

## Options

| Design | Outcome |
|---|---|
| Rewrite the vault as a state machine with effects, like the two cores | Not built. Its speed comes from threads that block in system calls without the GIL, and every streaming loop would be turned inside out. |
| Load its modules a second time, with fake `os`, `socket` and `threading` | Not built. It needs no change to the source, but the fake must follow every call that anyone adds, and nothing in the source says so. |
| Real threads that hand a baton on | Not built. Each switch is two system calls, and 512 vaults need thousands of threads. |
| **Three interfaces, with greenlets behind the one for threads** | Chosen. The blocking code runs unchanged, and an import rule keeps it from going around them. |

The file system and the network are passed in. Threads, locks and the clock come from a context variable, since 19 classes need them.

The fake file system keeps less than ext4 does, because a vault may lie on anything: names need their folder's fsync, and each sector is kept or lost by itself.
The audit's view of a disk is a second reader of the format, over the durable bytes only. That finds a skipped fsync in the first step of any run, without waiting for a power cut to strike there.

Python's `sqlite3` cannot be given another file layer. So an archive is a real database in memory, whose commit takes time, can fail, and may be durable before it returns.
The cores still see a block's nominal size, while a vault gets 500 bytes of it in most seeds, and 20 kB or 530 kB in a quarter of them.

## What it found

| Bug | Fix |
|---|---|
| A run failed with "every copy is lost" while a copy was alive. An emptied node fetched a piece after it had sent its inventory, and then the source lost its disk. | The vault announces what it fetches, and the node amends its inventory. |
| Each pass of a repair waited for every machine that was off, one after another, with a timeout that doubled up to 60 s. With four machines gone, a drain took over 30 s. | A machine that has timed out is probed by a thread of its own, and passes skip it meanwhile. |
| Where a full disk shows only at the write or the fsync, as on Btrfs, ZFS and NFS, a second batch in the same file called it a disk error. The node was set aside, and the run recovered. | A failed segment remembers its error number. |
| A vault that died between making its data folder and syncing that name left it unsynced for good. A power cut could then take every copy that its successors acknowledged. | Each start syncs the names on the way to the folder. |
| A home vouched for a result over 1 MiB as soon as its file had been renamed, before the name and the row were durable. The keeper then deleted its copy. | A home vouches only for what its database lists. |

No seed found a torn write that was read as damage.

## What it costs

Old and new ran in turns, on a shared machine.

| | With the model | With the real vault |
|---|---|---|
| Seeds 0 to 95, core-seconds, three runs | 64 to 76 | 99 to 108 |
| The two tests of 512 nodes, seconds | 86 and 60 | 135 and 91 |
| A story of 200 short steps on six nodes, core-seconds | 3.9 | 8.1 |
| Seeds among the first ten that catch a home that vouches for anything | 4 | 6 |

The interfaces cost the real vault 2 µs for each file that it opens, and 0.04 µs for each look at the clock. `benchmarks.vault bulk` took 2.50 to 2.62 core-s/GB before, and 2.38 to 2.56 after.
`benchmarks.vault steps` gave 218 to 235 steps a second before and 194 to 230 after, and in another series 220 to 277 and 218 to 286. A loss of a few percent there is not ruled out.

## Wrong guesses

- **`io.FileIO` is as cheap as a descriptor.** It makes further system calls on opening, and each gives up the GIL. Near-empty steps seemed slower with it, so `File` holds a bare descriptor.
- **A check that passes is still running.** The new disk had bound the audit's method before the storage seeds wrapped it, which switched their check of deletions off. Every seed passed.
  The test that removes the homes' vouching noticed. Two attempts to "widen the race" with slower threads came before the cause was found.
- **A full disk stops every piece.** The real vault reuses a spare file, which needs no room. The directed tests that hold pieces back therefore use a drive that copies on write, as do three in ten of the seeds' drives.

## What no seed tries

Damage inside a database, the daily scrub, copies over 32 MiB, blocks that are left out because they have not changed, TLS, and back-pressure on a link. `tests/vault/` has those, on real processes.
