# One job for each file, and one class for each name

## The problem

A reader who met `Run` or `Survey` could not tell which of five classes it was. Ten files had over 500 lines, and most of them
had a second job. Three modules that only read `/proc` and `/sys` lay in `node/` and `cluster/`, from where the client imported them.

## What changed

| File | Lines before and after | What left it |
|---|---|---|
| `node/core/run.py` | 743, 601 | Long tasks (`overruns.py`) and failed ones (`task_failures.py`) |
| `node/core/node.py` | 563, 507 | Each run's figures (`meters.py`) |
| `controller/core/runs/coordinator.py` | 673, 584 | One generation and its faults (`generation.py`), and one commit's steps (`advancing.py`) |
| `client/remote.py` | 675, 449 | `submitting.py`, `resuming.py` and `fetching.py` |
| `protocol/record.py` | 567, 351 | It is a package with the same exports, since 298 files import it. |
| `apps/lammps/program.py` | 521, 325 | The keys (`run_file.py`) and the analysis (`analysing.py`) |
| `apps/lammps/image/files.py` | 742, 613 | The table of `FILE`s (`streams.py`), and loans between ranks (`other_ranks.py`) |

Only the public class is now called `Run`. Stored pickles name classes, so `protocol/moved_modules.py` lists the former names.

To show that no decision changed, 40 seeds of the simulation were played before and after, in ten modes.
Each pair has the same story, line for line, and ends at the same simulated time.

## What stays, and why

- **The two bisections.** `Geometry.divide` cuts a grid of whole partitions with known costs, in plain Python, and keeps a cut
  where the old owners have it. `md`'s `Bisection` cuts real space by a sample of atoms, with NumPy, and keeps a cut's axis.
  They share only the stack of parts. The controller may load no arrays, and an app may use only the public API.
- **`attempt.py` and `shipping.py`.** The first follows a piece. In the second, the owner and the thief share what they know of
  their peers' loads. Each cut that was considered would have passed most of the fields back and forth.
- **Loading the program,** in `run.py`. It fails the run, announces news and distrusts files, so a class of its own would need three callbacks.
- **The client's message `Survey`.** Its name is its tag on the wire, which other releases send.
- **`Piece`,** in `image/files.py`. Stored blocks may name its module.
- **Repeated lines.** The pairs of six equal lines are nearly all imports, signatures and fields.

## What went wrong

- `Meters` first kept the node's `Hardware`. A test gives a node another processor by replacing that, so its reports would have
  kept the old one. The processor is now passed with each report.
- `Source | None` passed the type checker and failed on import, since `Source` is a string at run time.
- The naive controller of the benchmarks lifts the lag limit by patching a constant, which the split of the record had moved. The patch then changed nothing, and the test that the naive one runs out of memory failed.
