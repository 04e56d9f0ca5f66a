# Correcting a script that has failed

A script that lost atoms after a day could not go on. Its failed step is published, since its log and dumps explain the error, and that released the last good snapshot.

| Option | Outcome |
|---|---|
| The runtime takes a published step back | Not built. It breaks the second promise, and a sweep's other replicas have moved on. |
| Save a state in every step, so that the one before is at hand | Not built. That is what gave ReaxFF 0.25 of its speed. |
| Each rank keeps its last state in memory, and saves it with the failure | Chosen. It costs one more copy of the image. An edit loads it, computes the steps since then again, which is at most 8 s, and goes on. |

## What else it took

- **Most failures come in the middle of a long `run`,** and the line to correct, such as `timestep`, has passed. So a run that is under way may become shorter. LAMMPS still plans for the old length, which keeps its ramps, and a last part without timesteps prints the closing line.
- **The failed step's frames are already in `whole/`.** The next step voids them with `taken_back`. The analysis counts those bytes, because a rank that has replayed the step has written other timings. Leaving out all parts named `.failed` would not do: they can hold the rest of an earlier, large file.
- **A resumed gang may replay the failure before it goes back.** After an error of one rank, its communicators are then full of unfinished messages, so the ranks make new ones.

## Crashes

A segmentation fault lost its step's files and ended every replica. The handler now raises the ranks' alarm, and the rank's life goes on within it, as it does within MPI after another rank's error. `exit` and `abort` take the same way.

The first design caught every crash. But a bit that flips would then end a replica, where a second try had healed it. So only a step that has crashed before is caught (`rank.is_retry`).

A stack overflow leaves the handler no room, and still stops the run.
