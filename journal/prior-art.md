# What we took from OCR-Vx, DLB and TINS

We read DLB's own README. We could not get the OCR-Vx and TINS papers, so those two rows rest on summaries of
their abstracts, and claim no more than that.

| System | Its idea | What we took | What we changed |
|---|---|---|---|
| OCR-Vx and its agent | Two task runtimes report progress to an outside agent, which sets their thread counts. Workers park between tasks. | Tasks and write-once blocks; progress markers; a core changes hands only between tasks | The agent is a fenced leader for many nodes. It steers by cost, because under a lag limit both programs show the same rate whatever the split. |
| DLB | Lending idle cores (LeWI) is apart from changing who owns them (DROM), and both are apart from measuring (TALP). | That split: `core_table.py` lends, `grants.py` sets owners, `costs.py` measures. Its examples set `OMP_WAIT_POLICY=passive`, as we must after a wide task. | One process owns the table, where DLB shares it in memory, so a killed worker cannot leave it locked. That puts a Python process on every task's path: see `dispatch.md`. |
| TINS | Simulation and analysis are tasks on one work-stealing pool, and cores help the analysis only while it has work. | Analysis as the filler for the simulation's waits: see `contested-core.md` | Separate processes for the two programs, so that one cannot crash the other, and stealing across nodes. |

None of the three moves work between nodes or survives a fault. The first is where our gains of 2× and more come from.
