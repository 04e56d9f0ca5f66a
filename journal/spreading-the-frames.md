# Spreading the frames

## The problem

In [the main job](where-the-time-goes.md) on 64 machines, the frames were half of all work. Single tasks took 5 to 8 s, the busiest node seemed to have 2.5 to 3.7 times the mean, and a result came 16 s after its step.
We ran one view of that job's analysis inline, for 448 cores and 256 partitions, and summed each task's time and bytes by owner. The atoms were those of the input, shaken by 1 Å.

| One view of 48 million pixels, when calm | Before | Now |
|---|---|---|
| Tracing, core-seconds | 83 | 35 |
| The longest task, s | 2.4 | 0.23 |
| Tiles, MB | 265 | 118 |
| Finishing bands: the busiest of 64 equal regions, over the mean | 7.3 | 1.9 |
| Through partition 0, and then to each of up to four nodes, MB | 34 | 0.2 |

These are single runs on a busy machine. The tracing's gain is that of [sparing the far blockers](ray-tracing.md#long-shadows).

## The causes

| Cause | Change |
|---|---|
| The estimate of a strip's cost ignored the shadows' reach, and was 20 times too low. A node with a few tasks of seconds has nothing to ship. | It counts the atoms within reach. Strips that are thinner than the shadows share one scene. |
| Strips held equally many atoms. But cost follows the pixels that show, so the thick strips at a crystal's edge were long, and reading the atoms kept the graph from being reused. | Even strips that end with bands. That also spares the tasks that joined a band's parts. In the study `frames` the longest task fell from 0.19 to 0.09 s. |
| A band's root was the member at the band's share of the height, so all lay near the box's diagonal. | Any partition, by the golden ratio. A tree has 128 children for 32, since an inner node dropped only 7% of the bytes and sent the rest again. |
| A fragment took 12 bytes. | A patch of 4 × 4 pixels shares its place and distance: 5 bytes a pixel. An atom of one pixel takes 16. |
| A halo that is deeper than a cell is wide has whole cells. With drops, a scene had 3 MB. | A scene keeps only what lies within reach of the partition's atoms, which halves that. |
| Partition 0 joined all bands, and packed and hashed them, and the keepers each got all of it. | A frame of 2²⁴ pixels or more is [stored](written-files.md) by its bands' roots, and the client joins it. Smaller ones stay in the result, since a written copy costs every partition two fsyncs. |

A stored frame has the same bytes, but its result has another hash than 0.10.0 gave it.

## Measured

These ran in turn on a quiet machine, as 2 × 16 cores, with the old `apps/analysis` and the new in otherwise the same code. All gave the same bytes. The main job had `--phase-steps 2 --timesteps 200`.

| Seconds | Before | Now |
|---|---|---|
| The main job, after its first step | 45.0, 42.2, 39.6 | 26.9, 26.7, 24.0 |
| Its analysis, for each core | 22.5, 21.1, 19.2 | 9.1, 8.9, 7.9 |
| Its median result, from simulated to visible | 7.7, 7.8, 7.5 | 5.8, 4.9, 4.3 |
| The study `frames` | 21.5, 20.8, 19.7 | 16.2, 14.9, 15.4 |
| Its median result | 7.5, 7.0, 6.4 | 3.2, 2.7, 2.8 |
| `bursts`, with steps of 0.7 s | 5.3, 4.9, 4.7 | 4.8, 4.8, 4.9 |
| `front` at 1080p, with steps of 0.6 s | 3.9, 3.7, 4.0 | 3.7, 3.6, 3.9 |

The last two are within the noise. Their analysis has a tenth of the time or less.
On 64 machines a result took 3.4 s in place of 16, in one run each, on different machines and with other changes too.

## Wrong guesses

**The busiest node was partly an error of the table.** It summed the log of costs, which counts a shipped task for its partition's owner. On 7 × 2 cores with a round trip of 4 ms, the busiest node *owned* 1.9 to 2.5 times the mean, and *ran* 1.05 to 1.3 times, once its tasks were short.
The table now takes the analysis's work from the trace. Shipping itself needed no change.

**Storing each band by itself** made a run of one partition on two nodes a third slower. A thief is offered only the first few ready tasks, and those were then mostly builtin ones, which cannot travel. A partition now stores all its bands in one task.

**Small tasks wait behind the tiles,** which count as urgent, so the chains of `msd` and the clusters end last. We ran everything in the order of its rounds instead ("Run a bundled analysis in the order of its rounds").
On 7 × 2 cores with a round trip of 6 ms, the last result came 1.06 and 0.95 s after its step, against 1.00 s twice without. It was taken back.

## Not built: dividing the screen instead of the atoms

Each band's root could get the atoms near its rows, and trace them all. That needs no tiles and no shipping. But with shadows of 60 Å a band needs a quarter of all atoms, and bands must be interleaved to be even. So every node would get every atom: 18 MB at 448 cores, as much as tiles and scenes now, and growing with the system.
Nor would it be even: a node in the gas owns twice the mean number of partitions, and a graph knows only partitions.

## What is left

- Shipping moved 1.2 GB a step on 64 machines, mostly scenes. A hot partition's strips are all taken at once, by many thieves, so a scene seldom serves two tasks there.
- A step's frames are 50 to 180 MB, and the client needs 0.8 to 1.5 s for them. That is its link.
- Dislocations are one task for up to 250,000 atoms, which took 8 s for a particle of 128,000. The library's answer depends on the cuts, so finer tiles would change results.
