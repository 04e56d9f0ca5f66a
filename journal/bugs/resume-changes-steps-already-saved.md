# A resume changed steps that were already saved

**Found by** model testers of the core and of programs.

**How it showed.** After Ctrl-C or a power cut, a resume accepted `rate from step 6`. Steps 6 to 8 were then found on the disks, and published with the old rate.

**Cause.** The identity and the number of steps were compared with the ledger's last saved step, before the disks had been searched.

**Fix.** A resume that changes either waits for that search, which takes a few seconds. If the search waits for a silent node, the resume is refused and names it. An unchanged resume does not wait. The first version ended the leader, whose answer could not be encoded; the simulation encodes no message, and only the real case showed it.

**Test.** `test_a_resume_cannot_change_a_step_that_only_the_disks_know`.
