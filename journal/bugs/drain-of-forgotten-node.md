# `drain` called a forgotten node drained while it had the only copies

- **Found by** a model tester of the operator's tools.
- **It showed** straight after another `drain`, also as "no step at risk" from `--give-up`.
- **Cause.** The command read the risks from the leader's list, which shows a forgotten node only while a run waits for it. Each drain begins a new search, during which no run does.
- **Fix.** The command asks for the node by its name, and the leader judges it like a listed one.
- **Test.** `test_a_forgotten_node_shows_its_risks_to_whoever_asks_for_it` in `tests/simulation/test_status_facts.py`.
