# Smaller and fewer exchanges between domains

## The problem

`md` crosses the network once in each round: once a timestep, or twice under EAM. [On separate machines](md-on-separate-machines.md) a bare exchange took 13 to 25 ms, and 9 to 17 with no data. A node's forces take 0.5 to 25 ms.
Wider halos had been rejected by a count, and never built.

## The count

For a cubic domain, with lists that reach 9 Å under the main job's UF3. *Work* is that of the terms, over today's. MB are what it sends for each timestep, unpacked. EAM's are for its forces alone.

| 8,400 atoms | Today, MB | One exchange for 2 timesteps: work, MB | For 4 | 38,000 atoms, for 2: work |
|---|---|---|---|---|
| LJ | 0.33 | 1.5, 0.67 | 4.5, 1.2 | 1.3 |
| EAM | 0.33 | 4.4, 2.3 | 19, 4.8 | 2.6 |
| Tersoff | 0.39 | 1.6, 0.79 | 5.2, 1.5 | 1.3 |
| SNAP | 0.63 | 1.9, 1.3 | 8.1, 2.7 | 1.5 |
| The main job's clouds | 0.69 | 1.9, 1.5 | 9.0, 3.1 | 1.5 |
| Its drops | 1.5 | 2.8, 3.7 | 21, 9.6 | 1.9 |

EAM with one exchange a timestep has 1.5 times the work. Two things followed. A deeper shell *adds* bytes, and the bare figures put a megabyte at 8 to 15 ms. And the main job's messages were up to three times those of the bare test.

| Option | By count | |
|---|---|---|
| Pack the messages | A third of the bytes, for every potential | Built first |
| A shell, with some rounds done alone | The main job gains only if an exchange costs 2 times its forces in the clouds, or 3.7 times in the drops, without counting bytes | Built, for cheap potentials |
| Send the border's totals earlier, or sweep in skewed slabs so that messages travel meanwhile | In the main job, 0.81 to 0.97 of a domain's terms lie on the cycle from border to message to border. Slabs gain 12 to 16% at most, with more messages. | Not built |
| Let each exchange travel during the next timestep | It needs the shell's terms in *every* timestep: 2.9 times the work in the clouds, and more bytes | Not built |
| Exchange only positions, and never totals | One more reach of shell for the same span, and the virial would count terms twice | Not built |

## Packing

Totals are multiples of one power of two, and need about 35 bits. Many rows are zeros, since a domain holds atoms that only its skin or its corners reach. A block of 16 numbers from one column therefore has a mask, an exponent and a width. The grid is found from the numbers, so ids, densities, tallies and velocities all pass through the same code, and anything off a grid keeps its 64 bits.

| All traffic on 8 nodes of 4,000 atoms, kB for a node and timestep | LJ | EAM | The main job |
|---|---|---|---|
| Before | 273 | 333 | 256 |
| Packed | 117 | 135 | 135 |

That includes saving and the services. A stripe now has 1,024 rows in place of 512, so large messages have as few TLS records and fewer links.
Packing takes 19 ns a row and unpacking 6, on a busy machine. A version that found the grid by adding a rounder, in loops of fixed length, took 21, and was dropped.

## Shells

A domain works on a wider box, with a second set of lists. In a round that it does alone, the atoms that are right shrink by one reach, or by two under a many-body potential. The last round of a span uses the usual lists, and the usual exchange.

- **Only legs skip exchanges.** Outside them every held atom is right, as before. A wrong outer atom that runs away or outruns its list merely spoils the leg, and Python repeats it with exchanges. So nothing outside legs had to learn of wrong atoms.
- **The owners' positions and velocities ride with the totals,** as seven more columns. A crossing of their own would undo the gain.
- **Messages are no longer symmetric.** A domain sends only what its own terms touch. If all holders still told each other everything, LJ with four timesteps would have 350,000 rows in place of 72,000.
- **The way back is kept after the exchange.** It used to be kept during the vote, when the shell is still wrong. The first two tests that I wrote for that passed without it, since no leg broke after one that had held.

With sums over all atoms (csvr, Nosé-Hoover, a barostat), each timestep waits for all domains anyway. EAM's densities still need no exchange there. Whole timesteps could spare one of the two to four crossings, but a barostat's virial would count the shell's terms twice, so they are not spared. Potentials by cells, `minimize` and `adaptive_dt` have no legs, and get no shell.

## The race

Eight nodes of three cores and 8,400 atoms, on one quiet machine, behind a relay that delays each packet. That relay has one thread. By the waits on the quickest network, it carries under 1 Gbit/s for each node, much as the separate machines did. One run took the depths in turn, with the skin fixed. These are milliseconds a timestep in legs: the median of three or four turns, and the worst.

| Round trip, ms | Depth | 0.2 | 2 | 10 | 25 |
|---|---|---|---|---|---|
| LJ | 0 | **3.1** (5.9) | **4.3** (5.2) | **8.5** (10.7) | 17.4 (19.2) |
| | 1: two timesteps | 8.5 (9.3) | 9.9 (10.0) | 10.2 (12.9) | **15.7** (19.2) |
| | 2: three | 13.3 (14.3) | 13.1 (18.1) | 13.4 (14.5) | 17.5 (19.8) |
| | 3: four | 18.9 (25.4) | 21.9 (23.0) | 17.2 (17.9) | 22.3 (22.8) |
| EAM | 0 | **4.0** (5.4) | **5.1** (6.4) | 13.6 (15.3) | 28.9 (29.1) |
| | 1: densities | 5.9 (6.0) | 6.4 (6.7) | **10.1** (10.4) | **17.5** (17.8) |
| | 3: two timesteps | 20.3 (24.5) | 18.2 (19.4) | 18.5 (19.1) | 24.8 (25.5) |
| Tersoff | 0 | **2.3** (3.3) | **2.9** (4.1) | **7.2** (9.8) | 15.0 (16.4) |
| | 1 | 7.3 (7.6) | 8.1 (8.4) | 8.3 (8.6) | **12.7** (14.5) |
| | 2 | 10.6 (13.2) | 11.7 (12.3) | 9.4 (10.3) | 13.7 (14.5) |
| SNAP | 0 | **17.6** (19.2) | **17.9** (18.4) | **21.6** (24.3) | **28.4** (28.8) |
| | 1 | 37.4 (38.4) | 39.8 (41.4) | 38.9 (42.4) | 43.7 (45.0) |
| The main job's clouds | 0 | **11.6** (12.4) | **11.2** (14.4) | **16.4** (16.5) | **25.4** (25.5) |
| | 1, two turns | 17.8, 18.9 | 18.1, 19.3 | 18.9, 20.9 | 27.7, 27.9 |

Once the clouds were dense, depth 1 took 63 to 82 ms against 36 to 54. LJ on four nodes of seven cores and 37,800 atoms won only at 25 ms, with 15.7 against 17.9, at depth 2.

**I had expected 2 to 3 times for the cheap potentials. They gain a tenth or a sixth, which for LJ is within the noise.** I had counted terms, and bytes only in passing. Positions and velocities do not pack, so LJ's one exchange for two timesteps is by count six times as large. It took 10 ms on the quickest network, and the work outside the terms nearly tripled.
EAM's densities are the clear gain, since that shell sends no motion: 1.35 times at 10 ms, and 1.65 at 25. **The main job never gains,** as the count said.

## Choosing the depth

Each worker times its legs: terms, the work that grows with the held atoms, and waits for messages. A wait may be for a slower domain, so the one that waits least speaks for the network. A model scales the three parts to the next depth above and below, and a deeper one must promise 5%.

| The model | LJ at 10 ms, where the race has 10.2 against 8.5 | LJ at 25: 15.7 | EAM at 10: 10.1 |
|---|---|---|---|
| An exchange costs the same at any depth | 6.8, so it would try | 12.0 | 9.8 |
| A tenth of it grows with the bytes, and motion triples those | 9.0 | 15.9 | 10.4 |

The second was fitted to this race. Other networks will differ, so a run compares the model with the depth that it has just left, and remembers the error. That fades by 0.3% a verdict, so a depth that lost by much is tried again later than one that lost by little.
Two limits keep one stall from fixing a wrong choice: a shallower depth is never thought worse than the model says, nor a deeper one better.

A shell is an option, so it must never be what fills an array. It is allowed only while there is room for all the pairs that it could come to have: see [the bug](bugs/a-shell-overflowed-its-lists.md).

With the run's own choice, EAM on three nodes of one core and 2,800 atoms, at 10 ms, took 8.4, 8.8 and 9.0 ms a timestep. Without packing and shells it took 13.0, 12.9 and 14.0, in turn on a shared machine. The first had some later commits too.
