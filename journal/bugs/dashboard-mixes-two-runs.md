# The dashboard mixed two runs, and six smaller untruths

- **It showed** as a new run's results under the old run's name, for about a second after a folder was filled anew.
- **Cause.** A run's name came from a survey each second, and its results from the folder at the time of the request. Nothing tied the two together, and all inline runs have one id.
- **Fix.** Each read of a folder checks afterwards whose the folder is. Each request for a step names the edition of the results that the page has, and gets no other.
- **Also:** a failed inline run now leaves its error in `summary.json`. A stopped run's efficiency is the summary's, which counts the time until a result is visible. A folder's page ignores a run in its address.
  Back returns to the first run. A slow node stays in the banner without work, and is red. The picture no longer sinks to the middle of a card as tall as its neighbours.
- **Test.** `tests/dashboard/test_a_folder_that_changes.py`. The test of a dead node now also allows a slow one after it, since on a crowded machine an idle node really is slow.
