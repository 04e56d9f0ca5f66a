# A steer leaked memory

**Found by** a review of the code, in the simulation.

**How it showed.** After a steer, a board's notes of finished tasks grew from 10 KB to 585 KB by step 120.

**Cause.** Any change of the spec replaced the memo, while the board went on taking notes for the old one.

**Fix.** A change within an attempt keeps the memo, and one that is replaced first gives up its notes.

**Test.** The last test of `tests/simulation/test_memo.py`.
