# A standby on crowded CPUs never took over

- **It showed** twice as no leader for 20 s after a lost ledger, on shared CPUs. Those runs left no logs, so this is a cause that fits, and not one that they prove.
- **Cause.** A gap of over 0.25 s between two ticks may be a jump of the clock, so it counted as no time at all. With every tick that late, the wait of 2.2 s never ended.
  A leader keeps its lease from a thread of its own, so only a cluster without one showed it.
- **Fix.** A gap counts for the lease's margin of 0.2 s, which a jump may take without harm.
- **Test.** `test_a_standby_whose_every_tick_is_late_takes_over_all_the_same`: after 11 or 12 ticks, and before the fix not in 400.
