# A run that had filled the disk waited for ever

- **Found by** a test that failed once on a busy machine. With six copies on three cores it failed 7 times in 50.
- **It showed** as "loading the program on node-001; the disk of node-001 is full", and never the program's own error.
- **Cause.** A lack of room gets further tries on other machines. A node that had been set aside dropped the program, unless it was taken back within some milliseconds, and had no room to load it again.
- **Fix.** If a step has failed for lack of room without an excuse, and its next try cannot load for 20 s because of a full disk, that failure counts. The same trial then passed 50 times in 50, in at most 46 s.
- **Two more races,** found by reading, could excuse such a run. The node that had filled the disk could be set aside before its verdict came, so its first report of a death now says whether it may have. And a look at the disk in the midst of the filling made the rest seem slight, so the last two looks count.
- **Test.** `test_so_does_one_whose_next_machine_has_no_room_to_load_it` in `tests/faults/test_tasks_on_full_disks.py` failed every time, also for tasks.
