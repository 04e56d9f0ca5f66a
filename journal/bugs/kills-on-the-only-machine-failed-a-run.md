# Kills on the only machine with cores failed the run

- **Found by** the simulation (`--sick`), which excused it.
- **It showed** within seconds, if something killed workers or ranks there while another machine held the copies.
- **Cause.** A failure counted if no other machine could try the task, as nothing told a kill from a crash.
- **Fix.** A death by `SIGKILL` or `SIGTERM` is then no failure. The run rests for 10 s and tries again, and its status says why. Nodes report the kernel's count of kills for lack of memory, and if that rises between two tries, the run fails as before.
- **Cost.** There, a task that kills itself with such a signal fails only at the limit for any recoveries, after 15 minutes. One that runs out of memory gets a second round.
- **Tests.** `tests/simulation/test_waiting_out_faults.py`. The simulation's excuse is gone. Its excuse for a replay that stops a run now needs a wrong piece of that run, among the steps of that replay.
