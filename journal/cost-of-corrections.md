# What the corrections cost

## 0.4.0

0.3.0 (26d455b) and 0.4.0 (3170c26) ran in turns, three times each, on an otherwise idle AMD EPYC virtual machine with 32 vCPUs, as 2 × 16 cores.
Every run is listed, in order. The first turn compiled the kernels, and its machine was short of CPU time.

| Measurement | Command | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Efficiency with tasks of 1 ms | `python -m benchmarks run small-ring-1ms-2x16 --quick` | 0.876, 0.890, 0.897 | 0.865, 0.872, 0.877 |
| EAM, as a multiple of LAMMPS | `python -m benchmarks.md.grain eam --quick` | 0.65, 0.96, 1.01 | 0.95, 0.96, 0.95 |
| Tersoff, likewise | `python -m benchmarks.md.grain tersoff --quick` | out of time, 2.15, 2.24 | 2.74, 2.18, 2.22 |

Short tasks lose about 2%. Which correction costs that was not measured. SNAP, MEAM and runs on many machines were not measured again.
The largest cost is that more LAMMPS scripts [stay on one node](../docs/guide/from-lammps.md).

## 0.5.0

0.4.0 (a9d68b5) and dd6365c, shortly before 0.5.0, ran in the same way, after one untimed turn that compiled the kernels. The command for a potential is `python -m benchmarks.md.grain STUDY --quick`.

| Measurement | 0.4.0 | 0.5.0 |
|---|---|---|
| Efficiency with tasks of 1 ms | 0.878, 0.886, 0.882 | 0.885, 0.878, 0.883 |
| SNAP, as a multiple of LAMMPS | 5.50, 6.15, 5.91 | 5.45, 5.25, 5.28 |
| MEAM | 2.65, 2.75, 2.70 | 2.64, 2.60, 2.60 |
| Tersoff | 2.09, 2.28, 2.23 | 1.91, 2.06, 1.87 |
| EAM | 0.96, 0.96, 1.02 | 0.90, 0.90, 0.96 |

`md` loses 4 to 14%. The workers' overhead grew by 0.01 to 0.04 of the cores' time, which fits [arrays that lie apart](bugs/far-overrun.md), but the corrections were not timed one by one.
Runs on many machines were not measured again.

## All corrections together

0.3.0 (26d455b) and 4af7885, shortly before 0.7.0, ran in the same way, after one untimed turn.

| As a multiple of LAMMPS | 0.3.0 | 0.7.0 | Loss in the median |
|---|---|---|---|
| SNAP | 5.21, 4.92, 5.31 | 4.88, 4.81, 5.06 | 6% |
| MEAM | 2.67, 2.48, 2.66 | 2.46, 2.44, 2.46 | 8% |
| Tersoff | 2.22, 2.05, 2.09 | 1.78, 1.79, 1.84 | 14% |
| EAM | 1.01, 0.99, 0.94 | 0.86, 0.82, 0.93 | 13% |

The workers' overhead grew by 0.03 to 0.05 of the cores' time. Runs on many machines were not measured again.
