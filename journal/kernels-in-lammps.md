# Our kernels inside LAMMPS's ranks

## The problem

Most real scripts need something that `md` lacks, and so run on LAMMPS's ranks. There 70 to 99% of their time goes into the pair style, which the wheel compiles for SSE2.
`md` has kernels for the same styles that are 3 to 30 times as fast. A prototype plugin showed that they keep most of that within LAMMPS.

It must hold that a stop, a fault or another processor changes no byte, that an upgrade changes no run's digits, and that no force is wrong.

## The design

- **A plugin subclasses the stock style while it runs.** LAMMPS installs no header of a concrete style, so the object gets a copy of its virtual table with a few slots replaced. Parsing, errors, restart files, cutoffs and lists stay LAMMPS's.
- **The plugin notes the words that LAMMPS gives the style,** after hybrids and type labels are resolved, with digests of the files that they name. That text is the key of a *binding*: compiled kernels and their tables.
- **Bindings are made once, in the rehearsal,** by `md`'s own readers and its comparison on clusters, and travel with the run. Nodes compile nothing. A style whose key the rehearsal did not meet stays LAMMPS's, and the log says so.
- **Code and tables are part of the memory image.** So a snapshot is complete whatever Lockstep's release, and needs no compiler or cache.
- **Each kernel is compiled for AVX2 and for AVX-512 from the same LLVM code,** without regrouping, so both give the same digits. Which one runs is decided outside the image.
- **Forces always come from the kernel,** whatever is tallied. Otherwise a dump or a measurement would change the trajectory. What a kernel splits otherwise than LAMMPS does, such as Tersoff's stress of single atoms, is added by the stock code once somebody reads it.
- **The stock style checks the kernel on the true system,** atom by atom: at the first call, and then ever more rarely. A check that passes changes nothing.
- **Whatever can reach into the stock style gets the stock style:** `fix adapt`, tally computes, readers of EAM's densities, `newton off`.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| Who makes the tables | The rehearsal | Rank 0, on demand. That covers arguments that depend on results. But each new cluster would compile for 10 to 30 s while all ranks wait, and MEAM's tables need a second LAMMPS within a rank. |
| Where the code lives | In the image | In the run's bundle. That spares each snapshot some hundred kilobytes, but a snapshot could outlive the code that it points into. |
| How a style is replaced | A copied virtual table | A style of our own under the stock name. It would have to repeat LAMMPS's parsing, restart data and `single`, and would have nothing to be checked against. |
| Which neighbours | A subset of LAMMPS's list | `md`'s own lists. They are faster to build, but exclusions, hybrids and `neigh_modify` would have to be repeated. |
