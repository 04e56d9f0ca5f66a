# A small inclusion made most of a crystal `other`

- **Found by** an independent test of the analysis.
- **It showed** as 3,823 bcc atoms of OVITO's 4,951, and a coordination of 0.2, depending on where a diamond lay in the periodic box.
- **Cause.** The first shell was measured in one spot, and the search for structures ended at 1.6 times its gap.
- **Fix.** The shell is measured around atoms that their ids choose from the whole system, or in 64 scattered cells of a large input of `md`. An atom with under 14 neighbours searches again further out, up to 9 Å or 1.8 mean spacings. That also finds lead within diamond, and a sparse crystal in reduced units.
- **Test.** `test_counts_are_those_of_brute_force_and_of_ovito` in `tests/apps/analysis/test_invariance.py`.
- **Cost.** With structures, the halo is 9 Å deep, and a partition with a surface sorts its atoms up to three times, or more beside a large vacuum. Loading imports SciPy, which takes about 0.3 s.
