# A seed of the simulation played differently on another number of CPUs

**Found by** a sweep of new seeds. `--healing --seeds 4000221` failed on 21 CPUs, and passed on 4.

**Cause.** The simulation runs the real vault, whose `BULK_LANES` follows the CPUs of the process: 2 lanes on 4 CPUs, 5 on 21, and 8 on 32.

**Fix.** `tests/simulation/vault.py` sets 8 lanes, so all seeds play as they always have on 32 CPUs.

**Test.** None of its own. With 5 lanes, that seed failed on 4 CPUs too, at the same instant.
