# Why a script was slow on many machines

The main job as a script, with 518 ranks on 70 machines, made no step in five minutes, though its ranks exchanged messages. An even crystal took 0.5 to 0.6 s a timestep there.

## What we looked for, and what it was

The suspects were ours: a collective in each timestep, and work that grows with the square of the ranks. A profile of 18 ranks over a loopback with a round trip of 10 ms cleared them. With only 5 timesteps a step, all that Lockstep adds took a quarter of the time, and it is paid once a step.
Both causes were MPICH's defaults over TCP, so plain `mpiexec` has them too. Small programs that time one call showed them, with delays of 20 and 100 ms so that a time counts hops.

| Cause | Measurement | Change |
|---|---|---|
| A broadcast of over 12 KiB goes around a ring of all ranks, unless it is short and they are a power of two. `read_data` makes one for each 1,024 atoms. | 60 kB among 26 ranks took 27 hops. The main job had 607 of them, of 517 hops each: five minutes at 1 ms a hop. | A binomial tree for `MPI_Ibcast`, which is what a script's ranks call. Likewise Bruck's `MPI_Iallgather`, which a tiled box needs whenever it changes. |
| A send of over 128 bytes ends only once its receipt has come. LAMMPS sends to its neighbours one after the other. | Each send took a round trip. A timestep of 18 tiled ranks took about 90 hops. | MPICH asks for receipts only for the sake of its direct one-sided calls, so a script's ranks turn those off. |

Neither changes the order of a sum.

| Option against receipts | Outcome |
|---|---|
| `FI_TCP_MAX_INJECT`, below which a send needs none | It works, but each KiB of the limit costs a rank 1 MiB, from 16 KiB on. Halos have 10 to 64 KiB. |
| Send from a copy, in the stand-ins for MPI | Not built. It would copy within a host too. |
| `MPIR_CVAR_CH4_OFI_ENABLE_RMA=0` for all gangs | We guessed that windows would then work by messages, and tested that with one number. With some kilobytes [MPICH crashes](bugs/windows-crashed-without-receipts.md). |
| **The same, only for scripts** | Chosen. It holds for all sizes, and takes no memory. No build of LAMMPS or PLUMED that we have imports a call of windows. Drivers and users' gangs keep their receipts. |

The blocking `MPI_Bcast` keeps its default, since a tree sends a message of many megabytes more often than a ring does. So a driver's `read_data` is as it was.

## What it gains

The main job as a script of 12 ranks, on six stand-in hosts with a round trip of 4 ms and seven CPUs. The runs took turns on a busy machine, and their results had the same bytes, also after a host had left.

| | Before | After |
|---|---|---|
| A hot timestep, ms | 148, 147, 161 | 53, 72, 74 |
| Eight steps of 10 timesteps, s | 28.2, 27.6, 31.7 | 17.3, 22.3, 20.7 |

With plain `mpiexec` and 18 ranks at 10 ms, doing without receipts alone took a timestep from 440 to 170 ms, and `read_data` from 4.6 to 2.1 s. With the tree as well, Lockstep's `read_data` took 0.4 s. Those are one run each.
Whether the job of 518 ranks now advances was not measured.

## What stands in the way

- LAMMPS asks all ranks in each timestep whether to list the neighbours again. By count, that is 11 hops among 518 ranks, beside 6 for the halos. A tree over hosts would need 4, and could not change a maximum. It was not built.
- MEAM's kernel adds a second such question, whether any rank has [a pair that it would screen otherwise](bugs/meam-under-a-thin-skin.md). Asking once a step, and computing the step again after a yes, would spare it. That was not built either.
- `balance ... rcb` took 1.9 s among 18 ranks at 10 ms, or some 370 hops, nearly all in LAMMPS's own search for medians.

## On 64 machines

With both changes, the main job as a script with 448 ranks made four steps of 20 timesteps in 78 s, in one run that was then ended. So it now advances, but a timestep takes **0.5 to 1.2 s,** where `md` needs 0.035. Plain LAMMPS was not timed there.
