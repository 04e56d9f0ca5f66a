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

A segmentation fault lost its step's files and ended every replica. The handler now raises the ranks' alarm, and the rank's life goes on within it, as it does within MPI after another rank's error. `abort`, a failed `assert` and an exception that nothing catches take the same way.

The first design caught every crash. But a bit that flips would then end a replica, where a second try had healed it. So only a step that has crashed before is caught (`rank.is_retry`).

A stack overflow leaves the handler no room, and still stops the run.

## Calls of `exit`

A pair style for active learning calls `exit` when a configuration is too new, and what it has just written is the run's whole purpose. That was first treated as a crash, to be caught in the step's second try. But on one host a rank that exits gets no second try, so the output was lost and every replica ended. The test had used only a segmentation fault.

| Option | Outcome |
|---|---|
| Catch it as a crash, in the first try | Not built. The rehearsal and the look-ahead have no way to go on within a handler, so a style that gives up at its first set-up would be refused. |
| Throw an exception from `exit` | Not built. It is declared `noexcept`, so its callers cannot unwind. |
| `longjmp` to where the command began (`image/exits.c`) | Chosen. It is then an error of that command like any other, on one rank or on all. No destructor runs, but that instance is only ever replaced by an image. |

`_exit`, `quick_exit` and `MPI_Abort` take the same way, and `MPI_Finalize` does nothing. A library that is not relocated reaches it through a handler of the real `exit`. Status 0 is a failure too, since the script has not come to its end, and Fortran's `stop` gives 0 after an error.

`exit` also destroys static objects, which flushes a global C++ stream. Those handlers had been dropped. They are now a list in the image, and run when a script fails or ends.

The test's plugin showed two more losses. At a script's end, only files that fixes had opened got their last bytes, and a pair style's `ofstream` did not. And a plugin's global stream emptied its file whenever a process loaded the plugin, which after a resume put zeros at the file's start.
