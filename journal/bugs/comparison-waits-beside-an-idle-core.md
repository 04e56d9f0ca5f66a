# A comparison waited for a long task beside an idle core

Under `static`, another node's comparison of 1 ms waited in the simulation's queue behind a task of 2 s, while the analysis's core was idle.
Nothing of a step is stored during a comparison, so the step was saved 2 s late. Three tests in `tests/simulation/test_rotten_inputs.py` showed it.

Behind long tasks, a comparison now takes any free core under every policy. If all cores have long tasks, it still waits for the first to end.
