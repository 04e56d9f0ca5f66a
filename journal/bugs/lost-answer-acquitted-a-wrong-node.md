# A lost answer in a vote acquitted a node with wrong numbers

- **Found by** a review of the design, and shown on real processes by an independent test of the limits.
- **It showed** as 110 of 110 wrong steps with exit status 0, after one worker had died during the vote.
- **Cause.** A vote was counted with whatever answers had come. Without a sound machine the rest tied, which passed for a random task. Without the suspect they agreed. An answer that was late before any difference released the step uncompared.
- **Fix.** Every vote has the machines of the first. One that misses is asked three times, and then its last answer stands. [The design](../comparing-nodes.md#a-vote-ends-in-one-of-three-ways) has the options.
- **Cost.** A machine whose tasks hang holds a sample's step for up to three times its patience, where it was once.
- **Tests.** `test_a_lost_answer_acquits_nobody` and `test_a_sample_waits_for_a_machine_that_answers` in `tests/simulation/test_lost_votes.py`.
