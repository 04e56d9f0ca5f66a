# Why `md` has no exchange for each layer of MACE

## The problem

A message-passing model reaches as far as all its layers together. `md` gives it a halo of that whole reach, and so computes many atoms' features several times.
By counting, at 1,200 atoms a core and 0.085 atoms/Å³, this is the work relative to one exchange for each layer. The lower figure drops a shell of the halo after each layer.

| Model | A domain for each core | For each node | Exchanges | MB a node and timestep, in floats |
|---|---|---|---|---|
| MACE, 2 layers of 6 Å | 2.1 to 3.1 | 1.3 to 1.5 | 2 | 83 |
| SevenNet-0, 5 layers of 5 Å | 6.6 to 14.8 | 2.1 to 3.3 | 8 | 255 |

So MACE could gain up to three times. Nothing of this was built or timed.

## What stands in the way

| Obstacle | What it would take |
|---|---|
| The way back adds up the slopes of features over ghosts, and `md`'s sums must not depend on the domains. | Each of 512 values for each edge is rounded to a grid whose scale nobody knows beforehand. Or an atom's owner computes all its edges again, which costs part of the gain. |
| PyTorch's matrix products round by the batch's size and by the processor. | Kernels of our own for the whole model, as for ACE. Otherwise the bytes depend on the division. |
| Weights come as pickled modules, whose classes change between releases of `mace-torch`. | A converter that needs PyTorch, and a test against each variant. For ACE, only published files showed the misreadings, and we have none for MACE. |
| A round has four to a dozen columns, in doubles. | Rounds of 512 columns, with about 4 KB more for each atom and ghost |

The second is the real task, and would probably gain more than the exchange: the scalar codes of ACE, MTP and NEP were 5 to 50 times slower than our kernels.
It comes first, then. MACE's first layer is an ACE with a network for its radial functions, so [that kernel](md-learned-potentials.md) is the place to start.

The goals for the existing kernels are not all met either, and those serve more labs today.
