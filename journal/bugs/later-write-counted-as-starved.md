# A write for a later step made its run look starved

On a nearly full disk, a run stood still in two of eight simulated seeds. A write was refused as one of a later step, and a record came before the refusal was noted.
It then counted as the oldest step's, so the vault deleted the spare files that this step needed. A refusal now counts under the urgency with which it asked.

Test: `test_rule_08_room_for_the_oldest_step_is_enough_to_go_on`.
