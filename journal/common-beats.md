# Services wake on common beats

## The problem

In a trace of every round of `md` on 2 × 16 cores, a tenth of the timesteps took 1 to 2 ms too long, which was 20% of the time for LJ, EAM and Tersoff alike. About 4 of those 20 were the trace's own.
All cores have ranks, and all ranks wait for one that is interrupted. Two agents, two controllers, the ledger, the vaults and the client woke 500 times a second, for 0.11 to 0.15 of one core. Each had a period of 0.1 s or so, and a phase of its own.
With more nodes that adds up until some rank is always away.

## Options

| Option | Outcome |
|---|---|
| A spare core | It costs a 16th here, and was [dropped](lending-cores.md) for nodes of 8 cores. |
| Less work in a tick | The agent's 2.6% are spread over a dozen parts, and its ticks are the clock of every timeout. |
| **The same phase for all** | Chosen. `beats.wait_s` ends a periodic sleep on a multiple of 0.102 s of the wall clock, so machines with synchronised clocks agree too. |

A beat is a little longer than a tick, as the old period was with its work. On exact tenths, whatever is due after 0.5 s would come after 0.5 or 0.6 s by chance.
A jump of the clock changes one sleep by half a beat at most. Vaults keep their own phase, since their simulation must not read the wall clock.

## Measured

**Its own gain is not known.** The one race with and without it fell on an overbooked host. Nothing has been measured on separate machines, where a leader now gets the reports of one beat together.
