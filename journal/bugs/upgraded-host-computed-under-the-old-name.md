# Between its upgrade and its restart, a host computed under the old release's name

**Found by** an independent test of the operator's tools.

**How it showed.** A run that began in that time was simulated partly by each release.

**Cause.** The agent names its release once, and each fork server imports what is installed by then.

**Fix.** The fork server names the release after it has loaded the program. If that computes otherwise than the agent's, the run goes on without that machine. If a second machine says the same, the run fails and asks for the restart.
A fork server that is already running can still import a new file late.

**Test.** The last test of `tests/simulation/test_releases.py`.

**Cost.** About 40 ms for each loading of a program.
