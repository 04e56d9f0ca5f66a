# What `md` loses on uneven systems and uneven cores

## The problem

Uneven studies with cheap potentials had 1.7 to 2.4 times the ideal peer's speed, where 2.5 is wanted, and their ranks waited for 0.3 of the time. We suspected the cuts.

## Where a timestep goes

Each rank recorded every change of phase, on 2 × 8 cores of a shared machine, with 1,200 atoms a core. These are µs a timestep, from one step each. The analysis ran between the steps.

| | `front`, EAM | `particle`, Tersoff | Drops of argon in their vapour |
|---|---|---|---|
| The mean | 593 | 390 | 323 |
| A calm timestep: kernels | 293 | 176 | 83 |
| Its halos, links and moves | 96 | 74 | 73 |
| Its waits | 54 | 58 | 69 |
| Renewals add | 86 | 28 | 46 |
| Stalls add | 66 | 55 | 49 |
| The busiest tile over the mean, in the whole step | 1.04 | 1.03 | 1.05 |

**The cuts were not the trouble.** The last two studies have a thermostat, and about half of their calm waits are for its sums.
Stalls are the services, which took 0.16 of one core, mostly to save and publish the step before. A run also pays about 0.4 s for its launch and its end, and 0.1 to 0.2 s for the first analysis, whose workers are forked one by one.

## What was changed

| Change | Its own gain |
|---|---|
| **A brief analysis gets a pause if the ranks' waits are short.** In waits of 50 µs, loans and the agent's work for them stalled all ranks. | The drops' step with its pause took 259 ms, against 288 and 291. Those are three runs, not in turn. Under `turns` it took 254 and 256. |
| A survey cuts only tiles that are 500 times as old as a cut takes | It spares about 8 ms in most steps. Not timed alone. |
| Steps of over 512 timesteps return to Python a quarter as often | A return takes about 1 ms, which was 3% of 128 timesteps. Not timed alone. |
| The kinetic energy's limbs stay in registers | 9.0 ns an atom to 5.2, on one core |
| [Stalls do not count in a domain's cost](strangers.md#the-cuts-must-not-answer-a-stall) | Beside a stranger, 0.72 of the ideal to 0.80 |

The pause first depended on the share of the waits. Loans raised that above the mark of a slow network, and every second step then had none. So the waits' mean length decides.

## A slow machine, or costly atoms?

A cut put all of a domain's time down to its atoms. Whoever got a slow machine's atoms next got too few, and so every change of a crew spoiled the balance again.
In a model of 64 domains whose speeds spread by 22%, with 5 to 7 cores that change at each cut, this is the slowest domain over the ideal, as the mean of cuts 3 to 7:

| The share that is put down to the machine, and remembered | 0 | **Half** | Three quarters | All |
|---|---|---|---|---|
| The main job's clouds | 1.31 | **1.10** | 1.09 | 1.09 |
| Drops | 1.28 | **1.18** | 1.17 | 1.20 |
| A crystal | 1.16 | **1.12** | 1.13 | 1.12 |
| A region five times as costly | 1.33 | **1.40** | 1.52 | 1.60 |

It was not timed on real machines. There, slower domains were only 2.5 s of [the main job's 108](md-critical-path.md), so we left the time between comparisons as it was.

## What failed

- **A spare core on each node,** on 2 × 16: from 7% slower to 14% faster in seven pairs of runs, with a median of 1%.
- **Shifts a third as bold:** waits of 111 and 88 µs, against 107 and 88. Most of the tiles' spread changes from one list's life to the next.
- **Moves with their three axes in registers:** 8.6 ns an atom to 7.1, and with a thermostat 11.5 to 11.0. That is under 1% of a timestep.
- **Keeping a tile's pages at a new cut.** Giving them back takes only 0.1 ms.

## Old and new

Seconds for six steps at `--step-s 0.5`, on 2 × 16 quiet cores, three times in turn, with equal results. The new version has all other changes of that time too.

| | `film` | `front` | Drops | `particle` |
|---|---|---|---|---|
| Before | 4.15, 3.79, 3.79 | 5.96, 5.65, 5.05 | 3.77, 3.55, 3.68 | 4.85, 3.97, 3.87 |
| Now | 3.75, 3.38, 3.29 | 6.55, 4.68, 5.27 | 3.81, 3.46, 3.78 | 3.95, 3.83, 3.94 |

**Only `film` is clearly faster, by 12%.** The others lie within the noise, so the gain of the pause on 2 × 8 has not shown on 2 × 16, and the goal is missed.

## What stands in the way

On 2 × 16 virtual cores, the kernels take half of a timestep, or a third under LJ, and twice as long as on 2 × 8. Ranks still wait for 0.26 to 0.40 of the time.
By the first table, no part of the rest is over a fifth. Removing one needs another design: a renewal without its six meetings, sums that overlap the next forces, or services that take no rank's core.

## Against the ideal peer

be218629 and 64dad7d3 took turns on 2 × 16 cores, in five steps of about 0.7 s, against tuned LAMMPS. The host grew quieter meanwhile, which favours the second.

| | Before | After |
|---|---|---|
| `front` | 2.02, 1.93, 2.31 | 1.80, 2.50, 2.40 |
| `film` | 2.10, 2.01, 2.35 | 2.22, 2.58, 2.50 |
| `frames` | 0.85, 0.86, 0.87 | 0.92, 0.90, 0.92 |

Only `frames` lies beyond the noise. Its peer has the run's own analysis, so cheaper frames hardly show there.
