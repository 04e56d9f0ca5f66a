"""A node's decisions. Events go in, effects come out, and time is passed in.

From the top down. Each line imports only from the lines below it.

    node                             The whole
    meters, overruns, task_failures  What it reports; tasks that take long; tasks that fail
    run, attempt                     One run on it, and one generation of that run
    gang/ preemption, freezes        Ranks that wait for each other; making way for a task or a run
    replication/ stealing/ metrics/  Copies on two machines; tasks on other nodes; measuring
    scheduling/                      Which task gets a core
    events                           What the shell tells the node
    effects, fencing, hardware       What the shell must do; whom the node obeys; what it has

An object changes only its own fields, and those of the plain records that it made. Each `validate`
states the invariants of its class, and the simulation calls `Node.validate` ten times a second.
"""
