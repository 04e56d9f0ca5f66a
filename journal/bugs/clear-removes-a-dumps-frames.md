# A `clear` removed the frames of a dump

- **Found by** an independent test of scripts, before 0.9.1 was released.
- **It showed** in a loop over structures that defines a dump for each and skips the `run` of one. The frames that the step had written before were missing, and the run exited with 0.
- **Cause.** For `lockstep export`, each `clear` has LAMMPS write a restart file. That sets LAMMPS up, which opens the file of a dump that has had no run. All files that were opened meanwhile were then removed.
- **Fix.** Meanwhile only Lockstep's own files are real, and all others open as `/dev/null`.
- **Test.** `test_a_dump_that_has_had_no_run_leaves_its_file_alone` in `tests/apps/lammps/test_lammps_on_one_node.py`.
