# Mixed precision

## The problem

Floats fill twice the lanes. A prototype in C suggested five times the speed for LJ and EAM, but against kernels and a timestep that have since been replaced.

## The design

A many-body kernel takes its precision from its tables, so each potential still has one definition. Differences of positions are taken in doubles, and each atom's results are widened and rounded as ever.
So sums stay exact, and no byte depends on the cluster. Each run compares the mixed kernel with the double one on a sample, and refuses an error above 1e-3.

It is off because forces then agree with LAMMPS's to 1e-6, not 1e-10. `precision = "mixed"` turns it on.

| One Zen 5 core | ns an atom, double | Mixed | Error of the forces: relative RMS, and largest in eV/Å | Drift, double | Mixed |
|---|---|---|---|---|---|
| SW | 46 | 38 | 1.5e-6, 6e-6 | −74 | −78 |
| SW, molten | 82 | 55 | 9e-7, 8e-6 | | |
| Tersoff | 65 | 56 | 2e-6, 6e-6 | −117 | 949 |
| Tersoff, molten | 165 | 85 | 1e-6, 2e-5 | | |
| Tersoff, SiC | 106 | 85 | 6e-6, 8e-5 | | |
| MEAM | 640 | 330 | 2e-6, 1e-5 | 4,107 | 3,291 |
| SNAP with ZBL | 2,320 | 1,220 | 3.5e-6, 8e-6 | −17 | 27 |
| The same with AVX2 | 4,400 | 2,220 | | | |

Drifts are in µeV an atom and nanosecond, from one run each of about 500 atoms for 50,000 timesteps of 1 fs, at 1,150 to 1,400 K. One run cannot tell whether Tersoff's is the floats' or chance.

## Not for LJ and EAM

Three quarters of LJ's kernel, and over half of EAM's, gather rows and add to rows, which floats do not shorten. Their share of a timestep on 32 cores is under a half. So the switch is refused there,
and the goals of GROMACS's speed and of three times for EAM are not met. They would need [cluster pairs](md-pair-kernels.md#cluster-pairs-lost) with sixteen floats and refitted tables, which is a second definition of both.
