# Ranks on two builds of LAMMPS hung

Each rank decides by itself whether it can load its state or must replay the script. Where one node had another build, some loaded and others replayed, and all waited in different calls of MPI. A new run mixed the builds without a word.

Before scripts ran as gangs, one process decided and another loaded, so a mismatch was refused. That test had gone with the old path.

The ranks of a replica now compare their builds when they join. Replicas may still differ from each other: each replays alone, and is then compared with its snapshot.
