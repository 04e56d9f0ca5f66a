# A lasting rank's second `main` did not begin like the first

- **Found by** independent tests of the core and of moving cores.
- **It showed** after a fault: 29 of 40 steps had another random medium, and a monitor that `main` had started counted as a step's job and failed the run.
- **Cause.** The seeds were restored, and the watch on jobs was made, only after a fork.
- **Fix.** Each call of `main` gets both. If the last has left a thread or a process behind, the node forks new ranks.
- **Test.** `tests/gang/test_lasting.py`.
