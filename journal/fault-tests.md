# Faults on real processes: how to judge from outside, and what that found

Times are from VMs of 2 cores (AMD EPYC), whose network is tunnelled and slower than a real one.

## Cutting links

| Option | Why not |
|---|---|
| A TCP relay for each link | The kernel still acknowledges, so TCP's own timeouts and backoff go untested. |
| Killing a process to stand for a dead machine | Its sockets are reset, so peers know at once. A real machine goes silent. |
| **A network namespace for each host, and a bridge that drops** | Chosen. It needs no root, and a PID namespace around it ends every process. |

## Seeing the promises

- **Threads.** One glance at `/proc` also counts a worker that has replied and waits for a CPU to go to
  sleep on. A thread now counts if it never slept in a 20 ms window and ran for 2 ms of it. That still
  raised one false alarm, at the end of a run: two killed workers were freeing their memory. Exiting
  threads are left out. A test forces extra threads, to show that the count still catches them.
- **Lag.** The observer reads the disks, and then the ledger itself. Asking a controller would have
  believed a deposed one.
- **Copies.** Only entries that the vault marks as fsynced count. Losing power on every machine tests
  that mark.
- **Short moments.** A publish or a recovery lasts milliseconds, less than it takes to inject a fault.
  They are held open by freezing the leader or one vault.

## What it found

No promise broke. Six things did.

| Seen | Cause | Now |
|---|---|---|
| A controller exited in 4 of 39 scenarios; its restart hid that | uvloop reports a reset during a TLS read as a `RuntimeError` | It ends one link. Any traceback in a log fails a test. |
| Readers stalled for as long as a leader was cut from etcd | It kept sending statuses in which every node was silent | Once its lease is over, it turns clients away. |
| A task's subprocess outlived `kill -9` | A parent-death signal reaches only children | The agent holds a pipe whose closing has the kernel kill the group. A signal handler would not run in a stopped process. |
| The leader's machine dies: 5.0 to 6.2 s (4 trials) | The election, and only then 2.5 s for its node | Silence counts from before the election: median 3.0 s, worst 3.6 s (20 trials). |
| On ten machines, 4 of 16 cuts paused readers for 7 to 8 s, and the ledger for under 4.4 s | A store that had once been silent kept the long timeout | Worst 3.9 s in 8 cuts. The first guess was etcd; the second reader, which reconnects often, showed otherwise. |
| 1 of 280 pairs ended its run | A recovery adopted a step with one copy, and that disk was then ruined | The run falls back on the step before: see [recovery](recovery.md). The test excuses nothing. |

The 7 s pause needs two faults in a row, so the benchmark's one fault for each cluster never showed it.

## Directed losses

Random faults never found the six losses of `test_saved_steps.py`. Each needs a state that lasts milliseconds, such as a step that is on
two disks and not yet in the ledger.

| Way to get there | Outcome |
|---|---|
| Freeze the controllers at a cheap moment of the load, and sleep | It can miss the state, and then passes for no reason. |
| **A program with a gate before each step** | Chosen. All seven tests pass on two cores beside two busy loops, and all fail on 0.2.0. |

- Our first test of a deleted snapshot passed on 0.2.0. The checker excuses everything after a `Destroyed` snapshot, and so hid that
  three saved steps were replaced. The test now records no such event, and runs with the step known to the ledger and unknown to it.
- Wiping keepers until two of them were not partners took 14 rounds. Draining one keeper gets there at once.
- Turning two nodes off together with all controllers no longer sets up the restored ledger: the run rightly waits, as it cannot tell
  that from the restore itself.

## An exact check of the lag

A recorder that compared the disks with `status` raised false alarms by tens of milliseconds, because a status may be 0.2 s old.
Adding 0.2 s of slack would hide real violations of that length. The checker uses only a read of the ledger that began after the copy
was seen, so it needs no slack. It can still miss a violation that ends before that read, about 0.1 s later. The directed tests
and the faults that stop all controllers hold such a state open for seconds.

## Chaos, and forged records

One cluster took every fault of the catalogue in turn (709 steps, 35 recoveries), and another 30 overlapping pairs (504 steps). No promise
broke. Forging those two records showed that they could not have shown too many threads, since their tasks sleep. Only the burning
loads test P4.

On separate machines, a driver would need a shell on every host, and would lose it in the very faults that it causes. So each host strikes
its own processes, in turns by the clock. That mode has run only on hosts that share one machine.

## A miss

With 15 s steps, 3 of 20 healed nodes took 6.7 to 7.7 s to finish work for both programs, against a goal
of 5 s and a promise of 30 s. The likely cause is that no analysis task exists until the next step is
computed. That was not confirmed.

## The audit of 0.10.0

A tester who wrote none of the code ran a confined cluster of four hosts with etcd, each host with its own network namespace and caches.
One to three runs at a time were submitted again and again under the catalogue's faults, alone and in pairs, and three clients followed each.
The record went to the checkers, and each output had to have the bytes of a run without faults. The five CPUs were shared with other tests.

| Promise | What was done | Outcome |
|---|---|---|
| P1 to P3, and the same bytes | 219 faults, 148 of them after most of the release's last changes. The loads were random tasks, `md` under ACE, a translated script, scripts with the kernels for Tersoff and PPPM, a branch from an exported restart file, ranks' files, an ASE driver, PLUMED, KIM and Colvars. | 55 runs, with no loss and no changed byte of a trajectory |
| Scripts equal LAMMPS | The three libraries' files beside those of `mpiexec`. Some 35 changes of the forces between runs, under our kernels and confined. Plain LAMMPS from exported restart files. | Equal, the kernels to 1e-12 |
| Slurm | Ranks' files and PLUMED, each through a last checkpoint, a killed job, a takeover, a dead host and cleared disks | The values and files of an unbroken run |
| Upgrades | Ten runs that 0.9.1 stopped or lost, half of them on a cluster and without their file. The examples of its manual. | The same bytes. All 26 pages work, as the manual's own test follows them. |
| Installing | A small main job, from a wheel and from a git URL, with empty caches | The same bytes from both |
| P4 while cores are lent | A script on three pinned cores, which had priority over the other tests | At most 1.09 runnable threads a core, in 234 half seconds with loans |
| P5 | Cuts of 4 to 20 s: 19 under sleeping tasks with steps of 11 s, 6 under a lending gang with 16 s, 7 under a script with about 8 s, and 4 under `md` with 22 s | At worst 18.5 s, and 29.5 s for `md`, whose steps were too long for the promise |
| The simulation | 937 new seeds in 35 modes, of the 10,000 intended, 644 of them on the final code. Each costs about 3 s of a CPU. | Two false alarms, below |
| Earlier releases' bugs | 370 of 431 reproducers | 328 pass, 8 fail as told below, and 34 reached no verdict |

- **The one find** loses nothing. On a cluster, each resume of an ASE driver left a copy of its trajectory as `NAME.before-step-N`, since ASE rewrites the file's header. It is mended.
- **`--storage 8000067`** fails P1's checker at eb067dc2, and the runtime is right. Both holders' disks and the ledger were destroyed, and a third machine came back with step 5.
  The checker excuses steps from the destroyed snapshot on, but not steps 6 to 8, which had been released. Both seeds have [since been mended](bugs/two-more-seeds-failed-by-their-checks.md).
- **`--healing 8500321`** reports a deleted piece, and nothing was deleted. The fault flipped bits while an fsync was under way, whose earlier image then undid them on the simulated disk. The next fsync wrote them from the cache, and the checker took that for a deletion.
- **`--healing --malleable 8000131`** seemed to hang, and passes after 176 s of a CPU.
- **Eight reproducers fail.** Five compare two ranks with LAMMPS on one, as they did before this release. Three of those were seen to equal it on two, and one to equal it with `velocity ... loop geom`. One expects strain's former reference, one expects no wait after a power cut, and one finished only 88 of its 160 runs in time, with no leak. Those without a verdict ran out of time on the crowded CPUs, or could not set up their case.
- **The tests' count of threads cannot see loans,** since it skips a thread that slept within 20 ms. The audit added up each thread's time on a CPU and in its queue, from `schedstat`. `tests/worker/test_process_trees.py` now takes the mean of many counts instead.
- **Not done:** P4 and P5 on an idle machine, DeePMD, and faults on separate machines.
