# Under `mlip` and `nep`, a script's atoms had the stresses of `pace`

An independent test of scripts found a heat flux of 2.5, -3.0 and -2.6 where conda-forge's LAMMPS has 0.0, 0.5 and 0.9. The kernel gave each atom half of a bond's virial, and the test against LAMMPS left these columns out. The styles' own codes differ:

| Code | Who gets a bond's virial | Checked against |
|---|---|---|
| `pace` | Each atom half | LAMMPS |
| MLIP 2 | The atom whose energy it is | Its source, and the slope of that energy |
| MLIP 3 | Nobody: `compute stress/atom` has only the other terms | LAMMPS |
| NEP | The neighbour. Its plugin gives that only as a centroid stress, with nine components. | calorine |

A script now gets each style's own share, on any build. Under MLIP 3 that makes a heat flux incomplete, as it is in LAMMPS, and the start says so. Six components cannot give NEP's flux, so `compute heat/flux` is refused there. A script that takes these stresses stays on LAMMPS's ranks. A run file of `md` keeps its halves, which the manual states.

Tests: `test_lammps_learned.py`.
