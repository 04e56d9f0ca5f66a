# A shell overflowed its lists, and the gang died again and again

An independent test of the speed-ups found it, before any release had [shells](../md-fewer-exchanges.md). A droplet in a large vacuum ran on a very slow network under `ulimit -f`. Its nodes "ran out of memory" whenever the run had chosen a shell, and two were set aside. The results were right, but took twice as long.

Whether a shell fits was judged by the boxes' volumes, which a vacuum dilutes, and without the pairs of an atom. Now each domain reports the entries of its own lists. A shell is allowed only while the smallest domain's arrays could hold those of the 32 fullest twice over. That forgoes shells for some runs under tight limits, and for domains with over 65,000 atoms on 32 nodes or more.

Test: `test_waits_lead_all_domains_to_a_shell_if_the_smallest_can_hold_it` in `test_md_shells.py`, with the long cutoff.
