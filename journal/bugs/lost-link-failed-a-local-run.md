# A lost link between ranks failed a run whose nodes share a host

- **Found by** the test that kills a quarter of a local run's processes again and again, twice on a crowded machine. 180 such runs by themselves passed.
- **It showed** as "the gang failed in step 2: the link to another rank has broken", after one round of kills.
- **Cause.** A link gives up 5 s after its other end has gone, by when the gang is usually dismissed. On one host, every error of a rank was final, since no network could have caused it. A killed node can.
- **Fix.** A lost connection leads to a recovery on one host too, as it does on several.
- **Not found:** why the dismissal came so late. Freezing the controllers, or a node's new fork server, did not delay it.
- **Test.** `tests/gang/test_lost_links.py`.
