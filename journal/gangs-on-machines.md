# LAMMPS's gang on separate machines

## The questions

In [the one try so far](md-many-domains.md#the-answer-no-faster), a gang with PPPM on 16 machines had not ended its first step after 48 s.
That was a hang, or the cost of a round trip of 2 to 5 ms. One machine cannot tell, since its ranks share a kernel and a processor.

1. Does a gang run on separate machines, with the bytes that as many ranks give on one?
2. Does it keep those bytes when a machine loses power, and how long is the gap?
3. On 16 machines, how much of the time is LAMMPS's loop and the analysis?
