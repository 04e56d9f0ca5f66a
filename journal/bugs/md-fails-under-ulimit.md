# Small runs of `md` crashed under `ulimit`

- **Found by** an independent test of `md`.
- **It showed** as a bare `OSError` with 864 atoms under `ulimit -f` of 1 GB.
- **Cause.** A crew's arrays are sparse files of their largest possible size, and the limits count untouched pages.
- **Fix.** Notes lie on pads of their own size. A domain has as many rows as the limits allow, and an error for too few rows names the limits.
- **Test.** `tests/apps/md/test_md_ulimits.py`.
- **Limit.** Each seat has room for the whole domain, so the atoms that fit under a limit fall with a node's cores.
