# Anchors ahead of the atoms, and a thicker skin

## The problem

On 2 × 16 cores with 1,200 atoms a core, [renewing the lists](md-step-budget.md) took a fifth of LJ's time, a seventh of SW's and a tenth of `npt`'s. A renewal has a dozen short phases, none of which stands out. So it was made rarer, and not faster.

## The design

Lists hold while each atom is within half the skin of its anchor. Nothing requires the anchor to be where the atom was. It now lies ahead along the velocity, by 0.45 skins for the fastest atom and in proportion for the others.
All holders compute the same anchor, and no digit depends on the lists, so a run keeps its bytes.

In a cold solid, atoms turn back, and a lead would end lists that could last for ever. So the run tries each way once, and then takes the one whose last lists held longer. It tries again after 32 renewals, or with another skin.

The skin's tuner assumed that all work grows with the lists' volume. For SW it chose 0.36 Å, and paid 140 ns an atom and timestep for renewals, to save 20 in the kernel.
It now takes 0.6 of the work to grow for pair potentials, and 0.08 for those that first drop the pairs beyond their cutoff. Those shares are rough, and come from the LJ, EAM and SW studies alone.

## What each gains

Renewals in a run of `benchmarks.md.phases`, with 1,200 atoms a core:

| | Before | After | Cause |
|---|---|---|---|
| LJ, 2 × 16, both with a skin of 1 Å | 659 | 429 | The lead |
| `npt`, 2 × 3, both ending at 0.36 Å | 117 | 68 | The lead |
| `npt`, 2 × 16, ending at 0.22 and at 0.36 Å | 174 | 71 | Both |
| SW, 2 × 16, ending at 0.36 and at 1 Å | 173 | 55 | Both |

Core-nanoseconds for an atom and timestep on 2 × 16 cores of an EPYC of family 25, three runs in turn. Other tenants spoiled the runs with a \*, and slowed some others. The whole run includes [the move's prefetch](md-step-budget.md#inside-a-round).

| | Renewals with their waits, before | After | The whole run, before | After |
|---|---|---|---|---|
| LJ, 1,200 | 199, 335\*, 245 | 146, 160, 138 | 891, 2,203\*, 1,215 | 896, 888, 775 |
| SW, 1,200 | 142, 384\*, 155 | 65, 73, 68 | 942, 6,856\*, 1,057 | 848, 1,141, 835 |
| `npt`, 1,200 | 167, 242\*, 146 | 91, 100, 86 | 1,810, 10,227\*, 1,680 | 1,661, 1,659, 1,401 |
| SW, 30,000 | 102, 117, 90 | 80, 75, 72 | 1,742, 1,538, 1,324 | 1,648, 1,544, 1,441 |
| `npt`, 30,000 | 151, 175, 157 | 410\*, 160, 147 | 2,040, 2,010, 2,011 | 3,745\*, 2,287, 2,013 |

So the whole run gains about a tenth with 1,200 atoms a core, which is no more than these runs' noise. It gains nothing with 30,000, where it has under a hundred timesteps.

Not built: anchors at the centre of an atom's swing, from its force or its mean position. Lists made on the lattice's sites lasted SW's whole run on six cores, so that could spare a solid most of its renewals.
