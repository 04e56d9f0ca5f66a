# Domains chose different depths, and the run failed

An independent test of `md` found it, before any release had [shells](../md-fewer-exchanges.md). On a slow network, nodes with two ranks and one, under `ulimit -v`, failed with "two domains disagree on the atoms that they share".

Each domain chooses the depth for itself, and all must come to the same. But each asked whether a shell would fit its *own* arrays, whose length follows from its ranks and its host's limits.
Now a domain reports that length with its times, and the choice reads only what all have reported. It costs three more numbers in a message that was sent anyway.

Test: `test_waits_lead_all_domains_to_a_shell_if_the_smallest_can_hold_it` in `test_md_shells.py`.
