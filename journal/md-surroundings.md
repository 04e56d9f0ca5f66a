# Surroundings for a researcher's own functions

**The problem.** `colour` and `total` functions got one partition's atoms. Common-neighbour analysis then found 352,800 fcc atoms in a
perfect crystal of 500,000, and drew the grid as grain boundaries. The same function under `measure` was right.

**What a function should be able to assume.** People write and test it on a whole system, with the minimum image. So ghosts keep their
positions inside the box and come once each. Ghosts shifted next to the partition, as forces have them, break `cKDTree(boxsize=...)`
and every profile along an axis.

For `colour` that is enough: the ghosts' numbers are dropped. A `total` returns one sum, and cannot be told afterwards to leave ghosts out.

| Option | Why not |
|---|---|
| Give it ghosts and an `owned` mask | Every existing function would count ghosts, or would have to stay without them. Forgetting the mask is silently wrong. |
| Make it return a value for each atom | A histogram does not fit, and existing functions break. |
| f(own and ghosts) − f(ghosts) | Wrong: the inner ghosts lose their neighbours in the second call. |
| **Inclusion and exclusion** | Chosen. For parts that overlap by twice the reach, f(A ∪ B) = f(A) + f(B) − f(A ∩ B) exactly. |

The unchanged function now finds 500,000. The price is up to eight calls, which see (1 + 4 reach / width)³ times the partition's atoms:
2.5 times for 20,000 copper atoms at a reach of 5.5 Å, where a mask would need 1.6. A widened cell must not meet its own periodic image,
so where the other cells of an axis are together narrower than three reaches, the first cell takes that whole axis.

**A stated reach can be wrong,** so the run tests it: it cuts a partition's atoms in two, and compares. Overlapping halves find a function
that looks too far. They pass a maximum or a constant, so a second test uses halves that lie apart. That one alone would pass a
common-neighbour analysis with too short a reach, because atoms at a cut face are "other" either way. Colours may differ for 1% of the atoms at
the cut, so that one evaporated atom's twelve nearest neighbours do not stop a run of days.
