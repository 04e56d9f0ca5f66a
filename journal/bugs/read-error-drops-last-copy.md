# A passing read error cost a copy, even the last

**Found by** a model that read the vault's code.

**How it showed.** After one I/O error, a large result's file was deleted. A piece stayed unlisted until its node restarted. In the newest entries of a segment, the error was taken for a torn write.

**Cause.** An error of the disk was treated like a wrong checksum.

**Fix.** The bytes stay until a good copy replaces them. The repair tries a result's file again, and the next search a piece. Any bad copy now has the disk's other copies checked at once. Damage to a segment's newest entries together with a power cut still reads as a torn write, and is now logged. That loses nothing more: a restarted node is no witness, and it fetches what it lacks.

**Test.** `test_a_passing_read_error_does_not_cost_the_last_copy_of_a_large_result`, the one after it, and `test_one_bad_copy_has_the_others_checked_at_once`.
