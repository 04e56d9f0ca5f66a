# The critical path of a timestep on 64 machines

## The questions

On 74 machines a timestep of the main job took 72 to 157 ms, of which forces took 7 to 25. One machine cannot say why, since its nodes share a kernel and their messages take microseconds.

1. Where does that time go, along the critical path? What does a bare exchange take on the same machines? This needs 64 machines of 8 cores, since votes have two stages there and a domain has its full number of partners.
2. After each change: what has it gained on the same machines, and what is the largest part now?
