# A link was closed as idle with bytes still unsent

- **Found by** a model tester of the core.
- **It showed** on a path of 100 kbit/s that was then cut for 10 s. The run never published again, with all nodes up.
- **Cause.** A halo link counted its 30 idle seconds from the last write into the kernel's buffer, and then reported that it had lost nothing. The closed socket died in the cut, and nobody heard of it. The agents' links had the same mistake.
- **Fix.** A link is idle only once the other machine has acknowledged every byte. Until then it stays open, so a break is reported, and the run recovers. It costs one system call every 0.25 s on a quiet halo link.
- **Test.** `tests/net/test_idle_links.py`.
