# An older result let a gang suspend a healed node's first analysis

- **Found by** an audit on real processes, in one heal of nine, before any release had [lending](../lending-cores.md).
- **It shows** as 32 s until a healed node ends a task of the analysis, with steps of 14.5 s.
- **Cause.** The analysis went first only until any result came. One of a step from before the fault ended that, so the node's first task was a guest for a whole turn.
- **Fix.** It goes first until a step that this attempt has simulated is published. In the simulation, 28.5 s became 17.6 s. The real run was not repeated.
- **The other half:** [a turn began](result-slipped-behind-a-turn-after-a-cut.md) just as the last long task ended, and that result's brief tasks waited behind it.
- **Test.** `test_an_older_result_does_not_let_a_gang_suspend_a_healed_node_s_first_analysis`.
