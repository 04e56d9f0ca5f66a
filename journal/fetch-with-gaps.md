# Fetching a run that has lost results

This entry was written afterwards, from commits 0f73e02 and 9d6f5e9 and their code. They record no measurement, and no other design that was built.

## The problem

Results are spread over a run's nodes in stripes of 16 steps, and each piece of a kept snapshot has its own pair of homes. So the loss of one pair takes
many separate stripes of results, and some pieces out of every kept snapshot.

Until then, [a folder never had a hole](resuming-and-gaps.md#results-that-are-gone). `fetch` stopped at the first thing that it could not get, and `--from-step` began a new folder after it. With spread data, that rule had two bad effects:

- A kept snapshot is written before its step's line. So a snapshot with a piece on dead homes withheld every result, although those results were intact.
- Each lost stripe of results needed a folder of its own.

## The design

One folder gets everything that survives, and says what it lacks. `fetch` still exits with 1, and `verify` still fails.

| Question | Decision | The reason, or what follows |
|---|---|---|
| How does a reader tell a gap from a bug? | `gaps.json` names the steps, and is on disk before any later line. | No reader meets a missing step that has not been named. |
| Where does a writer go on after a crash? | After the last whole line, as before. It finds the holes from the lines themselves. | A crash can leave `gaps.json` naming more steps than are missing. |
| When is a result taken for gone? | When every node that may have it says that it lacks it, in a second look. | The second look finds a copy that was on its way to a new home. |
| What if such a node is silent? | `fetch` stops before the gap, unless it has `--allow-gaps` or the cluster no longer lists the node. | A listed node may come back, and its results would then appear out of order. |
| When does an unlisted node count as forgotten? | After 20 s. | A cluster that is starting does not list all its nodes yet. |
| What happens when the machines return? | A later fetch merges the missing lines into a new `results.jsonl`, which replaces the old one. | The lines stay in step order, and all appear at once. |
| What protects the trajectory? | The hash chain is checked wherever two steps are consecutive, so on both sides of a filled gap. | The chain cannot be checked across a gap that is still open. |
| What becomes of a snapshot that lacks pieces? | The other pieces go to a `.incomplete` file, and the reason to a `.lost` note. A later fetch reuses those pieces. | A piece that cannot be had withholds no other piece, and no result. |
| How long does a snapshot wait for a silent home? | 20 s, once for each node. | One fault takes many pieces, and each need not wait anew. |
| Does `Run.results()` pass a gap? | No. It raises an error that names the steps. | Its caller reads the later steps with `start=`. |
| Does a gap stop a checkpoint? | No. The command warns, and writes the checkpoint. | A loss is all the more reason to save the run's state. |

The snapshots of the steps in a gap are still fetched, because they have other homes than those steps' results. Without the step's result, their digest has nothing to be checked against.

## What it costs

- A program that reads such a folder must take each line's `step`, and cannot count lines.
- Filling a gap rewrites `results.jsonl` and the file of checksums whole.
- `client/collect.py` now has two ways to read: the keepers' feed, and a search that asks the holders directly (`client/gaps.py`).

`tests/client/test_gaps.py` has the three cases: homes that are silent and return, homes that were forgotten, and homes that come back with empty disks.
