# `run.json` credited steps to the wrong version

**Found by** a model tester of the clients.

**How it showed.** A fetch after a resume gave all new lines to the newest program and inputs.

**Cause.** The record had only the newest bundle.

**Fix.** Record format 5 lists from which step each bundle analysed and simulated, and a resume's bundle carries the earlier manifests, which costs one local copy of it. A record of 0.3.0 has no list, so nothing can tell which of its programs made a step.

**Test.** `test_run_json_names_the_input_of_each_step_whenever_it_is_fetched` in `tests/client/test_fetching_truly.py`.
