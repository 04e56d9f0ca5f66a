# An output that had been outvoted was saved

- **Found by** searching for the mistake of [the lost answer](lost-answer-acquitted-a-wrong-node.md) elsewhere.
- **It showed** in the simulation. A node that erred in one run of seven was outvoted, agreed in the next vote, and its wrong step was saved. A vote that a death or a `cancel` cut short left the suspect's earlier steps without a doubt.
- **Cause.** Agreement closed a trial, whatever had come before, and only the node that asked knew of an open vote. Outputs that were kept through a recovery were not sampled either.
- **Fix.** A vote goes on after agreement, and an output that nobody can repeat is computed again. Reports carry the open votes, which become doubts when their attempt ends. Kept outputs are sampled like any others.
- **Cost.** A difference that never comes again costs 64 votes, and one recovery if the step had used it.
- **Tests.** The last five in `tests/simulation/test_lost_votes.py`.
