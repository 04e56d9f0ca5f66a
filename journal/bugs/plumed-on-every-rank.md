# PLUMED's files came out once for each rank

With `RESTART`, the joined `HILLS` had the earlier hills as often as there were ranks, and an XTC file had frames twice. PLUMED opens these on every rank. On a shared disk they land on the same bytes, but here each rank has its own folder, and their parts were joined.

PLUMED now writes only on the first rank. During `fix plumed`, the others are lent the files that it names.
