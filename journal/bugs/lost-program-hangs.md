# A run whose program was lost waited without saying why

**Found by** the project's own simulation.

**How it showed.** The status said `loading the program` for ever.

**Cause.** The vaults went on asking each other, and told nobody.

**Fix.** They report it, and the status names `lockstep resume RUN FILE`, which uploads the program again. The run does not fail, since a silent node may still bring it.

**Test.** `test_a_run_whose_program_is_lost_says_how_to_go_on`. The simulation no longer accepts such a wait in silence.
