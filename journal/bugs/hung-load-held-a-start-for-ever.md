# One node that hung while loading held a start for ever

- **Found by** an independent test of the core.
- **It showed** as "loading the program on n2" for as long as a read there did not end, beside three idle nodes.
- **Cause.** A start waited for all its nodes, since nothing is known yet of the memory that the run needs.
- **Fix.** The others are the control. Once half have loaded, the start waits for 15 s and eight times their loading, as for a hung task, and then goes on if what the program has stated fits.
- **Left.** Under half of the nodes start no run. A hang within `simulate(step)` itself is still not tried elsewhere.
- **Test.** `test_a_node_that_hangs_while_it_loads_holds_no_start_up` in `tests/simulation/test_unstarted_runs.py`.
