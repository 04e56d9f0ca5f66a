# Three small differences from OVITO did not come again

An independent test of the analysis saw each once, in 0.8.0. Twelve droplets in a vapour, in upright, tilted and open boxes, were then compared on several tiles.

| Seen | Now |
|---|---|
| One atom of 1,215 had another structure. | All counts agree. [The search was too short](inclusion-hides-the-crystal.md), which would explain it. |
| A mean shear strain of 0.096, against OVITO's 81.5. | The same atoms are left out, and the means agree to 1e-15. One atom whose neighbours lie in a plane to rounding would give such a mean. Lockstep leaves it out. |
| Areas that differ by 0.1%. | They agree to 1e-15. The likely cause is a perfect lattice, which has many equally valid triangulations. |

The original inputs were not at hand, so these causes are not proven.
