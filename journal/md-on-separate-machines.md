# Tiles and lasting ranks on separate machines

## The questions

Neither had run on more than one machine, whose nodes share a kernel, a clock and a processor, and whose messages take microseconds.

1. With 1,200 atoms a core under SNAP, how long is a timestep on 32 machines, over that on 2? What do plain LAMMPS and the bare network need there? Are the bytes the same on 2 and 32, and after a machine or a rack is lost? What does that loss cost, and a new cluster's first run? This needs 32 machines of 8 cores, as 0.9.1's figures had.
2. What do a link of 8 Mbit/s, a stranger on one node in four, and a task that takes all memory cost? One machine cannot show the last, since the kernel's killer would choose among all nodes. Four machines answer that.
3. Does the lab's job keep its speed for each core from 32 to 128 machines?
4. After the changes below, on 32 machines again: does the gang leave a stranger's node, and stay on all others? How long are a first run, and the start from a data file of 19 million atoms?
