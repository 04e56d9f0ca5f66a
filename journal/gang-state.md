# How often a gang saves its state

## The problem

A heap image of LAMMPS has 6 to 108 MB for each rank, and its atoms have under 1 MB. Four ranks with 50 MB each, saved in every step of 1.1 s, fell from an efficiency of 0.935 to 0.84.

## Options

**Keep the last step with a state as an older snapshot.** The record would name it, and retention, the recovery search, repair, drains and checkpoints would all need a second kind of live step. We did not build it.

**Hand the state on.** A step without one keeps the last state's blocks in its piece, with a chained digest of the steps since. Each piece then stands alone, and nothing above the vault changes. We chose this.

We thought that it would be nearly free, since unchanged blocks already stayed off the network. It gained nothing: 0.81, against 0.84 with a state in every step. Both holders still wrote the blocks, and the partner read and hashed them too.
So the vault now keeps each large state block in a file of its own, to which segments refer.

| 50 MB a rank, 4 cores (`python -m benchmarks.gang replay no-replay`) | With replays | A state in every step |
|---|---|---|
| 30 steps of 1.1 s, blocks in segments (one run each) | 0.81 | 0.84 |
| The same, in fresh files | 0.77 | 0.75 |
| The same, in reused files, and an earlier trial | 0.83 | 0.83 |
| 80 steps of 0.55 s, three runs | 0.77, 0.83, 0.84 | 0.65, 0.70, 0.72 |

Fresh pages are slow, so block files are reused like segments. In 30 steps the trial alone costs 7%. After it, a state every 8 s should cost under 2%.

## The rules

- A state is wanted when it costs under 1% of the time since the last, at 3 ns for each byte of a node, or when a replay would pass 8 s. On half the cores, that still fits P5's 30 s.
- **The trial uses a second gang,** beside the sleeping first. Restarting the only one would turn an incomplete state into a wrong answer, in a run without any fault. It replays two steps without saving a state, which also catches a save that changes the trajectory.
- It starts as soon as the states of the steps that are left would cost more than it does. A short run skips it.

At first the price counted one rank's bytes, and the trial waited until states had cost half of it. But a node's vault takes the time for all its ranks' bytes from one of them, and all wait.
ReaxFF on 4 × 8 cores lost about 0.4 s a step, priced at about 0.06 s, and would have had its trial after some 45 steps. Now it came after six.
In that one run, the last three turns before it took 2.73 to 2.85 s, and the 18 after it 2.23 to 2.64 s, with a mean of 2.40 s. Plain `mpiexec` took 2.36 s. The two changes were not timed apart.

## What the simulation found

- A lost result that was computed again got another hash, because timing had put the states in other steps. A snapshot's digest now leaves the state out.
- The vault deleted a block whose piece it had dropped from memory but not from the disk, and replaced a good block with its twin. A block now goes only after every segment that may refer to it.

## Next steps

- Two steps are a sample. A code that turns irreproducible later fails at its next replay, and cannot go on. Repeating the trial at 1% of the time would find most such cases first.
- The vault's threads take time from a rank in the next turn, and all ranks wait for that one.

## A whole state in every step

0.8.1 against 0.8.0, in turn and three times each, with `lockstep run` on 32 cores of an EPYC. The times are those of the whole command, with all of 0.8.1's other changes.

| Run | 0.8.0 | 0.8.1 |
|---|---|---|
| `md`, 108,000 LJ atoms, 20 steps of 1,000 timesteps | 33.1, 31.0, 31.6 s | 31.4, 30.7, 32.0 s |
| A script with PPPM, 32,000 charges, 30 steps of 100 | 26.9, 28.4, 28.0 s | 28.6, 27.9, 28.0 s |

No cost shows at these sizes. Large states were not timed again.

0.9.0 against 0.8.0, in the same way, with 256,000 LJ atoms for 2,000 timesteps and 32,768 charges for 1,500. The machine's host was busy, and the times follow how long its CPUs had to wait, so they show neither a cost nor its absence.

| Release | `md` | The script | The CPUs' wait, summed |
|---|---|---|---|
| 0.8.0 | 16.0, 31.6, 22.0 s | 28.5, 46.4, 43.2 s | 25, 136, 79 s |
| 0.9.0 | 16.0, 38.1, 19.8 s | 115.8, 62.6, 39.9 s | 363, 215, 58 s |

0.9.1 against 0.8.0, in the same way on a quiet host, whose CPUs waited under 2 s in each run. `md` has 256,000 LJ atoms and 20 steps of 300 timesteps. The script has 32,768 charges of ±1 on a simple cubic lattice of density 0.6, `pppm 1e-4`, and 15 steps of 100.

| Release | `md` | The script |
|---|---|---|
| 0.8.0 | 22.4, 20.7, 22.3 s | 87.9, 85.4, 80.2 s |
| 0.9.1 | 23.6, 23.6, 21.8 s | 89.8, 88.9, 77.6 s |

The medians are 6% and 4% longer, and the ranges overlap. So the fixes cost a few percent at most at these sizes. States of millions of atoms were not timed.

Against `mpiexec`, with the start, 0.8.0 had 0.83, 0.77, 0.84 and 0.78 for charges, shear, the indenter and ReaxFF, in one or two runs on another day. The [manual](../docs/reference/performance.md#scripts-as-gangs) has 0.9.1's figures. Its worst runs all fell in one round, in which the CPUs waited 65 s for their host, against 14 and 5 s.

## When a state is wanted, and the trial

Under `replay=True`, a state is also wanted in kept steps, the last step, the one before a move, and the first after a replay.

In the trial, a second gang repeats two steps beside the first. If its checked values or its state differ, or it fails, or sets `replay_may_differ`, every step still wants a state. So does a step after one without a checked value. The node's log has the verdict.
