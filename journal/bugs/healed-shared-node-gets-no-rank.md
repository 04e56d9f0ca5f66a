# A healed node that a gang shares with another run gets no rank

**Found by** an independent record under faults. It is still open, and has no test yet.

**How it shows.** Four nodes of four virtual cores run two users' programs, each with `--nodes-min 4`: tasks, and a gang of four ranks. The gang's step sleeps 14.5 s, and its analysis 1 s.
Two nodes have short faults. A step later, a third that has ranks is cut off for 3 s, and the gang recovers on a node with room for all of them.
After the heal that node works for the other run, but no recovery gives it a rank for 33 s to over 99 s. It was seen six times, on CPUs that were 62% to 99% busy, and once in 11 directed heals. Without the two earlier faults, 12 of 12 heals took under 18 s. 0.9.0 was not tried.

**Cause.** Not found. 40 s after one heal, the plan had the node in `crew`, and `owed` and `away` were empty. In five of the six cases the node was set aside on its return, as out of reach.
Either `Planner._having_served` clears `owed` early, or `Returns.trouble` skips the node because it has not loaded the gang's program.
