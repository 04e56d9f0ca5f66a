# A closed terminal killed a local run

- **Found by** an independent test of gangs.
- **It showed** as a .gz without any saved step's lines, and a resume that failed over its marker, after an SSH link was lost while a rank fed `gzip`.
- **Cause.** Nothing handled `SIGHUP`, so the command died, and the kernel killed its nodes with it.
- **Fix.** `run`, `demo` and `sweep` stop as on SIGTERM, unless the signal is ignored, as under `nohup`. Only the first `SIGHUP` counts: the shell and the kernel each send one, and a second Ctrl-C means haste. Writes to a closed terminal fail with `EIO` even before the signal comes, so progress then goes to `/dev/null`. A run that was disowned now goes on, where it failed at its next line.
- **Test.** `test_a_closed_terminal_stops_a_gang_in_order` in `tests/gang/test_ends_of_ranks.py`. It was also tried in an interactive bash: in the foreground and background, through `tee`, under `nohup` and after `disown`.
- **Left as it was.** A cluster or node in the foreground, and a script that calls `lockstep.run`, still end at once, which counts as a killed node.
