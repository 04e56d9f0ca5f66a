# A waiting `drain` undid a later `drain --undo`

- **Found by** an independent record of requests under faults.
- **It showed** as a node that stayed out of service after a confirmed undo.
- **Cause.** The waiting command took a node in service for a sign of a new leader, and ordered the drain again.
- **Fix.** A confirmed drain is never sent again, since every later leader learns of it. The waiting command fails, and says that the node is back in service.
- **Test.** `tests/cluster/test_operators_orders.py`.
