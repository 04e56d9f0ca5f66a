# Workers could wait for ever on a broken board's lock

- **Found by** a model tester of the data path.
- **It showed** as workers that slept and kept their cores after one had died under the lock. A wide task then hung.
- **Cause.** Trying a mutex that is not recoverable leaves it taken in glibc 2.36, and the loop that waits for it never looked at `broken`.
- **Fix.** The wait ends within a tenth of a second of the board breaking. It costs nothing.
- **Test.** `test_a_worker_stops_waiting_for_the_lock_once_the_board_is_broken` in `tests/board/test_board.py`.
