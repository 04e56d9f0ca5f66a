# `md` hung for good beside a run that was paused

- **Found by** an independent test of sharing.
- **It showed** as a run that waited for an analysis while every worker slept. The gates' memory showed one with a request and a host, although no turn was running.
- **Cause.** Where runs share a node, each tick arranged the gangs, only to list their queues. That could offer a core to a malleable turn, and the offer waited for the next `settle`. If the turn ended first, the shell opened its gates, and then shut that one for good.
- **Fix.** A tick arranges nothing, so a core joins a turn only where the shell acts on it at once.
- **Test.** `test_no_core_joins_a_turn_in_a_tick` in `tests/simulation/test_lending_ranks.py`.
