# A stopping agent dialled its peers again

- **It showed** as a traceback in most nodes' logs at an ordinary stop. Nothing was lost.
- **Cause.** A link that outlives its connection dials again when its peer hangs up, also after the agent's task group has ended.
- **Fix.** An agent that ends closes its links first, and carries out no more effects.
- **Test.** `tests/cluster/test_stopping_nodes.py`.
