"""What the status advises for a slow run, in the keys of a run file."""

FOR_ANY_RUN_FILE = {
    "step": "make timesteps_per_step {n} times as large",
    "analysis": "in [analysis], raise frame_every, lower width and height, or measure less",
    **dict.fromkeys(("tasks", "partitions", "hot", "serial", "unfolding"), ""),
}
FOR_MD = FOR_ANY_RUN_FILE | {"partitions": "set a grid of at least {n} partitions"}
