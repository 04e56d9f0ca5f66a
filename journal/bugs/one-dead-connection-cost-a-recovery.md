# One silent connection made a healthy node unreachable

- **Found by** a test that drops the packets of single connections. A link that broke without a fault on 30 machines, while their tunnels carried large copies, may have been the same.
- **It showed** as a recovery, and a debt for both nodes.
- **Cause.** After 4 s without an acknowledgement on one connection, a vault failed all its copies to that node.
- **Fix.** It replaces the connection once for each copy. The node is unreachable if it takes no new one within 0.5 s, gives no welcome on it within 4 s, or it falls silent too.
- **Cost.** A vault reports a dead machine 0.5 s later, and a path that drops only large packets 4 s later.
- **Test.** `tests/vault/test_one_dead_connection.py`.
