# Cores that come and go within a step of `md`

## The problem

`md` took turns with its analysis and ignored the grants, and it cut its box again only between steps. The runtime can now [move single cores](following-the-grants.md), if the program lets them go.

## The design

One more vote, between "the lists expire" and "they have broken", halts all domains just after a move. That *muster* then runs the code that begins a step: crews are counted, costs compared, the skin tuned, and the box cut again if need be.

- **Leaving** needs no hand-over of atoms, since a crew shares them. Only a blow-up that the worker has seen is passed on.
- **Joining.** A rank knocks in shared memory. The first worker takes it in, and tells it the frame, the timestep and the integrator's variables.
- **Its price is bounded.** No worker votes for its core's sake before ten times the last muster's duration has passed. So on many nodes, all changes of that time share one muster.
  Ranks that knock wait less, until their idle cores have lost a muster's worth, and a leg lasts about 0.1 s at most. With the same bound for both ways, three cores of four idled for 1 s after the analysis had had them for 0.1 s: with 30,000 atoms a core that step took 1.65 times the one before, and now 1.19 (one run each, on 2 × 4 cores).
- **A slow node** gets fewer atoms at the musters that follow every second, or every hundred times their duration.

### Not built

- **A crew that changes by itself,** without the other domains. Stripes pass between equal seats, so partners must learn of it anyway. And a node with fewer cores needs fewer atoms, or all others wait for it.
- **Ending the timesteps early, as a pause does.** Two half kicks round otherwise than a whole one, so the bytes would depend on the cores.
- **Joining under an `Observer`.** A worker there keeps its atoms of the last pause, in case of a blow-up, and the script's own state. Translated scripts therefore still take turns, although their ranks [last](lasting-ranks.md).
