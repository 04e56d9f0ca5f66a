# What a folder lacks

Researchers delete a run once `verify` or `fetch` has exited with 0. Independent tests found six ways to such an exit with data that only the nodes had. `verify`, `fetch`, `run`, `checkpoint` and a job each had their own test, and each knew another part of what a folder can lack.

Now `output/lacking.py` lists it all, and every command ends by that list. It needs facts that the folder did not have.

| Option | Outcome |
|---|---|
| A `.pending` file for the last snapshot too | Not built. That snapshot lies with the holders and not the homes, and it stops being due when the run is resumed. An earlier release would note it as lost. |
| Work out from `run.json` which snapshots must be there | Not built. Users may delete snapshots, so absence says nothing. |
| Note what is due in `.lockstep/due.json`, whenever the writer hears of it | Chosen. It changes only when the run stops or asks for snapshots, so a step costs no further write. |

The note cannot know of a run that has finished since its follower was killed. `verify` then said "still to come" and exited with 0. So it asks the cluster. A run can be deleted only if it has stopped and its leader answers, and that is exactly when the answer is there. A first version gave up after a second, which a failover outlasts, and then passed such a folder. Now it gives up early only if every controller refuses the connection.

A checkpoint holds the state of a stop, so its folder need not. At first the fetch with which `checkpoint` begins waived that snapshot, even if the checkpoint was then refused. Now only the fetch just before the checkpoint appears does.

| Option for `whole/` | Outcome |
|---|---|
| Trust `joined.json` | Not built. It shows an interrupted join, but no file that was cut or changed. |
| Note a checksum | Impossible to keep up: a part may patch any earlier byte, and a digest's state does not outlast its process. |
| Compare each file with its parts | Chosen. It works on the folders of all releases. `verify` reads the bytes, and the other commands compare sizes. |

A file that differs is reported and not replaced, since it may be its user's edit. Deleted frames and parts are fetched after the new lines, so that a disk which was cleared for room still gets the results first.

A job's takeover discards the hosts' copies if the fetch from them lacks something. What an earlier run lacks, or a file in `whole/`, must not count there, so those have an error of their own.

`tests/client/test_whole_or_not.py` draws programs, interrupts at any fsync, silent nodes, removals and commands, and compares each folder that a command has passed with an inline run's.

## The table of a long run

With 100,000 lines of `md`, comparing values.csv with the results took 16 s, and a fetch or a resume of a finished run did so two or three times. A line is now read by msgspec, without its lists, which takes 5.6 s for all.
A command also remembers the change times with which the two files agreed, so it compares them once. `verify` always reads them. A note of those times in the folder would spare that one pass too, but is a further format.
