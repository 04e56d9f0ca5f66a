# Listing all neighbours wrote past an array

A group's neighbours lie in one range for each column of bins, but its own column gives two: before it, and from it on. The array had a row for each column, so the last range lay 8 bytes past its end.
No wrong number was seen, probably since allocations are padded. `benchmarks.md.agreement` found it under `NUMBA_BOUNDSCHECK=1`. The array has one more row now.
