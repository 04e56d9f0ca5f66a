# NEP within `hybrid/scaled` was refused

- **Found by** a run of `hybrid/scaled 0.5 pace 0.5 nep` with published files. It ended at its start with "numbers with which its kernel differs from a plain evaluation".
- **Cause.** The kernel passes a part's factor to the way back through the embeddings, which serve ACE and MTP. The way back through a network ignored it, so NEP's energy was scaled and its forces were not. The check before each run saw that, so no run had such forces. The tests of hybrids compare with LAMMPS, which has no `nep`.
- **Fix.** The network's slopes take the same factor. With a factor of 1 the bytes are the same.
- **Test.** `test_a_factor_scales_the_forces_of_every_kind` in `tests/apps/md/test_md_learned.py`, which needs no reference.
