# A long task of a gang's analysis stood still for several turns

- **Found by** work on the gaps between the main job's results.
- **It showed** as results that came up to three steps late, on a node whose ranks hardly waited.
- **Cause.** A pause ends once the analysis fills under half of the cores. Its last tasks then became guests, and the analysis's share often rounded to no core.
- **Fix.** A malleable gang leaves them their cores until that step's analysis has ended.
- **Cost.** Two musters in such a turn.
- **Test.** `test_a_task_that_would_hardly_get_on_in_the_waits_keeps_its_core` in `tests/simulation/test_following_the_grants.py`.
