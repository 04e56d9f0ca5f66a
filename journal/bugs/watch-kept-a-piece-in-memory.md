# The watch for long tasks kept a piece in memory

A node with room for two pieces ran out of memory in one run of twelve, and in one of four on crowded CPUs.
The watch looks at the running tasks twice a second, and kept each until its next look. An unfolding that it had met held the last step's piece for that long, while the step after had already begun.

We suspected gaps in the arena, and the comparison of nodes. A list of who referred to each live task, made at the error, showed the sighting every time. A task now leaves the watch when it leaves its row.
