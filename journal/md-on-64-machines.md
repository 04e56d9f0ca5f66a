# `md` on 8 to 64 separate machines

## The questions

On 32 machines, [`clusters` was no faster than under 0.7.0](md-many-domains.md#the-answer-no-faster), and its two fixes had run only on one machine.
That holds at most ten nodes of three cores, which share a clock, a memory bus and a kernel.

1. How long is a step of `clusters`, the melt and EAM on 8, 16, 32 and 64 machines, and are the bytes the same?
2. Which parts of a step grow with the machines: the timesteps' messages, the cuts, the way to the cells, or the pause for the analysis?
