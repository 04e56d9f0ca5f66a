"""A node's decisions. Events go in, effects come out, and time is passed in.

From the top down. Each line imports only from the lines below it.

    node, run, attempt               The whole, one run on it, and one generation of that run
    replication/ stealing/ metrics/  Copies on two machines; tasks on other nodes; measuring
    scheduling/                      Which task gets a core
    effects, fencing, hardware       What the shell must do; whom the node obeys; what it has
"""
