# Publishing the step in which a script fails

## The problem

A task that raised lost all that its step had written. Before `Lost atoms`, LAMMPS wrote 177 dump frames and Lockstep kept 101: the frames that explain a crash were exactly the missing ones.
The same exception stopped every other replica of a sweep, for good.

## The design

A script's error is a value, and travels the path that results take. So it is saved twice, ordered and fetched like any other, and needs no channel of its own.

- **LAMMPS itself.** `Stepper.take` catches the error, ends the script and keeps the last atoms that it had seen. The other replicas go on.
- **`md`.** A blow-up makes the domain give up, as lists that have not held already did. One more reduction for each pause, beside the one that was there, tells all partitions, and they go back to the last pause (`md/timestep/accidents.py`). A loss through an `f` face is read from the boxes of the pauses.
- **The run.** A result with a text under `run_failed` is published, and the leader then fails the run. The text is in the result's receipt, so a recovery that finds the result finds the failure too.

Errors that may be the machine's, such as a full disk or a failed allocation, are still raised. A published failure is final, and a fault must never cost a replica. They are told apart by LAMMPS's wording, in `failures.py`.

The further reductions in `md` cost less than the noise of a busy machine. For 1,500 timesteps of 5,324 copper atoms with `thermo 20`, on 2 × 2 cores, 0.7.0 took 1.8, 2.8 and 2.5 s, and this design 2.5, 2.7 and 2.2 s.
They were not timed over a real network.

## How to fail after the last step

| Option | Why not |
|---|---|
| Raise in the next step | The last step has none. That was how `quit` worked, with the advice to raise `steps`. |
| Give every script a spare step | Progress would count to 11 for 10 steps, and a run that has ended early cannot be extended. |
| Let the client read `failed` from the last line | `status` would call an unwatched run finished. |
| Send the files with the error | An error goes through the ledger. |

These were judged from the code, and not built.

## What is left

- Crashes, errors of one rank, and corrections have since been dealt with: see correcting-failed-scripts.md.
- `md` stops at a move of half a cutoff. LAMMPS may write a few more frames before it loses that atom.
