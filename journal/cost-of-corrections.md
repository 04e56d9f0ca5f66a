# What the corrections of 0.4.0 cost

0.3.0 (26d455b) and 0.4.0 (3170c26) ran in turns, three times each, on an otherwise idle AMD EPYC virtual machine with 32 vCPUs, as 2 × 16 cores.
Every run is listed, in order. The first turn compiled the kernels, and its machine was short of CPU time.

| Measurement | Command | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Efficiency with tasks of 1 ms | `python -m benchmarks run small-ring-1ms-2x16 --quick` | 0.876, 0.890, 0.897 | 0.865, 0.872, 0.877 |
| EAM, as a multiple of LAMMPS | `python -m benchmarks.md.grain eam --quick` | 0.65, 0.96, 1.01 | 0.95, 0.96, 0.95 |
| Tersoff, likewise | `python -m benchmarks.md.grain tersoff --quick` | out of time, 2.15, 2.24 | 2.74, 2.18, 2.22 |

Short tasks lose about 2%. Which correction costs that was not measured. SNAP, MEAM and runs on many machines were not measured again.
The largest cost is that more LAMMPS scripts [stay on one node](../docs/from-lammps.md).
