# Links on the cores that are free

## The problem

At 1,200 atoms a core, a timestep is one or two tasks of 0.2 to 0.8 ms on every core at once, and a round ends with its slowest task and one hop.
We patched timestamps into the board and drew every thread on one time axis. On 2 × 8 cores, a round of EAM took 1,200 µs for tasks of 430.
A halo needed 250 µs from its task's end to the other board, and the picture showed why:

- The kernel woke a link's threads on cores that ran a task, or that held the board's lock, while other cores spun.
- Workers had gone to sleep after 0.3 ms, and took up to 100 µs to wake.
- Whenever the agent, the vault or a stranger took one core for some milliseconds, all cores stood still. With a test suite running on half of the cores, a run took three times as long.

These are the costs that decide the design, on a virtual machine with AMD EPYC cores. They are medians of 500, in µs.

| Waking a thread | For the waker | Until it runs |
|---|---|---|
| On another core that has halted | 10 | 38 |
| On another core where a worker spins | 13 | 31 |
| On another core where a thread spins under `SCHED_IDLE` | 17 | 23 |
| **On the waker's own core**, after 5 µs for binding it there | 6 | 4 |

A plain system call takes 0.7 µs, and a cache line from another core 0.2 to 0.4. So polling is cheap, and an interrupt between cores is dear.
The roofline of a round is the slowest task, about 20 µs around it, and a hop of bare TLS (25 to 55 µs for 1 KB).

## Options

| Design | Verdict |
|---|---|
| Threads that the kernel places, with short slices | What we had. |
| Threads pinned to fixed cores | It [lost](timestep-overhead.md). |
| A thread under `SCHED_IDLE` on each core, so that the kernel sees which are free | It still needs an interrupt for each wake-up, as the table shows. Not built. |
| A thread of the agent on each core, which polls all links while the worker sleeps | No interrupts, but every task would begin with a switch between processes, and a TLS stream would have many users. Not built. |
| Workers that encrypt for themselves | It puts the node's key into user code. Not built. |
| **Whoever has work for a link's thread binds it to their own core, and wakes it there** | Built (`board/bell.h`). |

A worker that ends a task runs the sender on its own core, where the bytes are still in the cache. An idle worker polls an `epoll` set with the run's sockets, and runs the receiver when one is readable.
It learns only that bytes have come, and never has a socket or a key. Each run has its own set. When no worker has been idle for 5 ms, the receiver waits on its socket as before,
and a thread with more than 1 MB to move is free to go to any core.

## A core that another thread has taken

An idle worker yields, so whatever else wants its core keeps it for a whole slice. The board used to hand that worker its next task all the same.
A spinning worker now writes a heartbeat. One that has missed it for 0.25 ms gets no task, and takes one from the queue when it comes back (`board/spinning.pxi`).
A round then takes two tasks' time instead of a slice. With one busy process pinned to one of 2 × 8 cores, EAM took 3.9 s where it takes 2.6 alone.

## Each change by itself

These are seconds for a whole run on 2 × 16 cores of a quiet machine, in three rounds that ran the variants in turn. Each row includes those above it. All gave the same bytes.

| Variant | EAM, 2,000 timesteps | A particle with a thermostat, 500 atoms a core |
|---|---|---|
| Before | 7.84; 6.94; 6.31 | 5.53; 4.77; 4.87 |
| Links on the worker's core, one flush for each batch, and 5 ms of spinning | 5.84; 6.58; 4.77 | 4.84; 4.18; 4.06 |
| [Tasks called by compiled code](timestep-overhead.md#the-second-pass) | 5.50; 5.27; 4.82 | 4.29; 4.20; 3.98 |
| Fetching before the lock, and no yielding for it unless its holder is on the same core | 5.13; 5.28; 4.75 | 4.35; 4.05; 4.01 |
| No tasks for absent workers | 4.96; 4.66; 4.60 | 3.98; 4.10; 3.96 |

The host took CPU time from the first two rounds, most from their early runs. In the third, which was the quietest, the first change is nearly the whole gain.
The last one counts when something else wants a core. On 2 × 8 cores, a halo now reaches the other board in 130 µs instead of 250.

Where every core has several tasks ready, no hop is waited for, and there is nothing to gain. These ran on a shared machine, with tasks that burn CPU time.

| | Before | After |
|---|---|---|
| A hop of 1 KB, and bare TLS beside it, in µs; one run | 131; 53 | 47; 25 |
| Efficiency with four tasks of 1 ms for each of 2 × 8 cores, on a ring; one run | 0.894 | 0.903 |
| The same with 26 neighbours; three runs | 0.836; 0.838; 0.842 | 0.815; 0.820; 0.846 |
| Efficiency with one of 4 × 4 nodes slowed by strangers | 0.887 | 0.882; 0.887 |

The third row may be a loss of a point or two. A sender that runs at once gathers fewer blocks in a batch, which is the first thing to check. One more run of the last row's
"before" gave 1.07, which cannot be, and is left out.

## What went wrong

The lock's spin loop yielded every 5 µs, in case the holder was waiting for that core. A receiver that did so gave its core to the worker, and then waited for a whole task. The lock now records its holder's CPU.

Slices of 0.7 ms instead of 0.1 for the agent's and the links' threads made no difference that we could measure.

## What is left

On 2 × 16 cores a round of EAM takes 1,000 µs. Its median task takes 576, and one in ten takes over 727, which every other core waits for. The runtime takes about 65 around a task, and a hop of 30 KB takes 190,
of which 120 are TLS and the kernel's sockets. Between two steps the cores stand still for about 16 ms: 4 in the agent, whose profile is flat, and 10 for unfolding where a graph cannot be reused.
