# Which background jobs a step waits for

## The problem

A stop kills all that the ranks have started. 0.9.2 [waited for a job that was running](bugs/background-job-lost-its-file.md), so `(sleep 5; write) &` lost its file.
It was that soft because idle pools, their trackers, shells and monitors sleep too, and it read only whether a thread was running.

## The rule

A job is over when nothing but the ranks can wake it. The kernel shows in which call each thread waits, with its arguments (`files/waits.py`). A thread *rests* only in one of these, with no time limit:
a futex, a wait for a child, `accept`, or a transfer or poll on pipes and on sockets within the host. Every other call, known or not, keeps the step open, and fails it by name after 30 s.
So a gap in the list is an error, and no loss. A limit can also lie outside the call's arguments:

| Limit | How it is seen |
|---|---|
| A POSIX timer, as in `timeout` | `/proc/PID/timers` lists it. |
| `alarm` and `setitimer` | The kernel shows neither. The preloaded library keeps a timer that never runs, whose value is the alarm's time. A process without that timer may have an alarm, so it does not rest. |
| `SO_RCVTIMEO`, `SO_SNDTIMEO` | `pidfd_getfd` lends the socket. If that fails, the thread does not rest. |

The rank waits for its own threads, the programs that can wake them and its pools' tasks first, and then flushes, since a callback may write. The launcher waits for all other processes.

| Case | How |
|---|---|
| A monitor | What a thread does throughout 3 s before the first step is no sign of a job. There are three signs: it waits, sleeps or runs. So a writer that polls its queue since the start is still awaited while it sleeps or runs. |
| Managers of `multiprocessing`, joblib's workers | They idle with a time limit. Their pool says whether it has a task. |
| The monitors of tqdm and Rich | They are accepted by name. |
| Compiled threads | The preloaded `pthread_create` marks those whose code is the program's own. Those of BLAS, OpenMP, MPI and CUDA spin or poll while idle. |
| A host that hides `/proc/PID/syscall` | `wchan` still shows a sleep, but no time limit. |

**What no rule can see.** A loop that has looked into a folder each second since the start may be a monitor, or a converter that has yet to find this step's file. Both make the same calls until its next look, and the monitor must be accepted.
The same holds for a request to a server outside the ranks. The manual leaves these to the program.

## A rank's own timers

`signal(SIGALRM, f); alarm(20)` in a step may be a writer's or a watchdog's, with the very same calls. So a step that leaves such a timer running fails at once, with both remedies (`files/timers.py`).

| Timer | Verdict |
|---|---|
| It is due when it was before the first step, or has the same period | The run's, since each start sets it again. |
| It counts CPU time | It runs only within steps. Profilers use these. |
| Its signal is neither caught nor blocked | It can only kill the rank, which is no silent loss. |
| Any other | The step fails, unless `rank.keep_open` has named the signal. |

Only a timer's own process can read it, so a compiled program answers over the link that reports its streams.

| Option | Why not |
|---|---|
| Wait for it, as for a job | That sets the watchdog off. One whose handler only sets a flag would change the results in silence. |
| Accept any alarm if one was pending at the start | A step may replace the watchdog's with a writer's. |
| Accept one that its own handler has set | Python runs handlers later, in the main thread, where nothing shows that. |

## Options

| Option | Why not |
|---|---|
| Await every process that a step began | `ProcessPoolExecutor`, joblib and socket calculators start theirs at the first use. It also misses a task that sleeps in an older pool. |
| Take a handler of `SIGALRM` for an alarm | An alarm without one ends its process, whose parent then writes. And a handler outlasts its alarm. |
| Leave daemon threads alone, as an exit does | Writers are often daemons that the program joins at its end. |
| Hand the ids of compiled threads to the rank | A compiled program would need a further request. A mark in the signal mask shows in `/proc`. |

## Wrong guesses

- That a thread has its signal mask from its birth. glibc blocks all signals until it first runs, which on the rank's one core is after the look. Such a thread now counts until it shows its mask.
- That a look is cheap beside busy Python threads. Each system call gives up the GIL for some ms, and 200 steps beside two such threads took 106 s, against 10 s in 0.9.2. With fewer calls they take 12 s, on a crowded machine.
- That three looks in a row show that a lasting thread has ceased. It waited for a lock, and the looks kept the core from the holder. A step then waited 30 s for it, in about every second run of that test. Now there are pauses between the looks.

## Cost

A start with a monitor takes 3 s longer, or 6 s if that is a process. A monitor that a step starts now fails that step, unless `rank.keep_open` names its program.
