# A node whose links lost only large packets forced a recovery every few seconds

- **Found by** a model tester of the core.
- **It showed** as 13 recoveries and 57 steps in 75 s, with jumbo frames that one path dropped. A full cut costs one recovery.
- **Cause.** A node that was set aside came back as soon as a TLS handshake with its peer ended, and a handshake has no packet of full size.
- **Fix.** The probe sends 128 KiB, and the peer must read them. That costs each end 256 KiB a second while a node is set aside but reachable.
- **Test.** `tests/net/test_probes.py`.
