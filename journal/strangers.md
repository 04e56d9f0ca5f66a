# Ranks yield to strangers together

## The problem

Beside a stranger with a fifth of each core of one node in four, `md` kept 0.37 to 0.5 of the ideal. With a stranger on one node of 8 cores in two, a timestep of Tersoff took 2,189 µs in place of 304.

Linux gives such a stranger a core for a whole tick, which is 4 ms at 250 Hz, about every 19 ms. Ticks fall on the same moments on all cores, but each core has its own turn among them.
All ranks wait for one that is away. So with eight cores, some rank nearly always is.

## Options

A model ran one spinning process on each of four cores, with a barrier after some work, beside such strangers. These are shares of the speed without them, from one run each. 0.79 is the most.

| Work between two barriers | 0.2 ms | 1.5 ms | 6 ms |
|---|---|---|---|
| Never yield | 0.37 | 0.45 | 0.67 |
| After a long yield, none for 50 times its length, as before | 0.44 | 0.60 | 0.71 |
| Each rank yields in waits of over 0.3 ms, and then works for two slices | 0.75 | 0.58 | 0.69 |
| One such wait lets all of the node's ranks yield, and then all work for two slices | 0.75 | 0.67 | 0.73 |
| **The same, for waits of over 0.6 ms** | 0.74 | 0.70 | 0.73 |
| For waits of over 1 ms | 0.75 | 0.71 | 0.72 |
| 0.6 ms, and ranks ask the kernel for slices of 0.2 ms | 0.77 | 0.75 | 0.75 |

We chose 0.8 ms. A long wait mostly means that the kernel has taken some rank's core. The others then give theirs up too, so all strangers have had their share at once, and become due again at once.
With strangers that get half of a core, the first column was 0.06 before, and is 0.46 of 0.5.

- **Short slices alone do nothing.** Without high-resolution ticks, a stranger still kept the core for 4 ms. Their gain in the last row is small, and they would change how every service preempts a rank, so they are left out.
- **A wrong guess:** that ranks could yield again after half a slice. In `md`, a timestep then took 5,782 µs. Ranks that came back apart each waited for the other, and gave way in turn.
- **Not built:** leaving the stranger a core, which helps only if it is not pinned, and taking over a stalled worker's tile, whose rows may be half written.
- **Leaving the node** keeps 0.79 of the ideal at most, on four nodes.

## The cuts must not answer a stall

Ranks that were away while they computed seemed slow, so their node got fewer atoms. It stalled just as long, and the others had more to do.
Now a timestep counts for at most 1.3 times the mean of the last few. Timesteps that are much longer than a slice all lose the same share, so the cuts still follow there.

## Measured

Steps of 0.45 s on 4 × 4 cores of a shared machine, as shares of the ideal, from one run each:

| | Tersoff | MEAM |
|---|---|---|
| Yielding together | 0.72 | 0.74 |
| Also without stalls in the costs | 0.80 | 0.78 |

On 4 × 8 cores, old and new ran in turn three times, with Tersoff. The host itself often took the CPUs away.

| Seconds a step | Beside the stranger | Without it |
|---|---|---|
| Before | 2.88, 5.29, 4.04 | 0.71, 0.96, 2.43 |
| Now, with all other changes of that time | 0.85, 0.76, 0.69 | 0.56, 1.04, 0.60 |

Against the quickest run without it, that is 0.18 of the ideal (worst 0.14) before, and 0.78 (0.70) now.

**The price.** Where long waits have other causes, a stranger can get up to a third of a core. In the model on a crowded host, one weak stranger that was not pinned left 0.80 in place of 0.88, in one run. With more strangers than cores, every rule did badly.

With short timesteps, the whole gang stands still while the strangers run. So 0.83 of the ideal is the most that a fifth of one node in four allows, without leaving it.
It is a rule of `sched_yield`, so it holds for MPI's ranks too, which were not timed. Nor was a kernel with another tick, or one before Linux 6.6.
