# Two more seeds failed by faults of their checks

**Found by** the audit of 0.10.0.

**How it showed.** `--storage 8000067` said that saved steps were simulated again, and `--healing 8500321` that a needed piece was deleted.

**Cause.** The first had destroyed the results of steps whose pieces had been released, and the checker did not know of releases. In the second, the simulated disk let an fsync that was under way undo a flipped bit, which the next fsync brought back.

**Fix.** The history records each piece that is deleted after its result was published. A step is excused only if that happened and the test destroyed its result, and no other step is. This also replaces a wider excuse in `test_kept_results.py`.
Damage now reaches the image of an fsync that is under way. With only these two changes, both seeds pass on 0.10.0.

**Test.** `test_the_simulated_disk_keeps_damage_that_strikes_during_an_fsync` in `tests/simulation/test_disk_errors.py`, and `test_it_stops_before_a_later_result_of_which_not_even_the_hash_is_left` in `test_copy_first.py`.
