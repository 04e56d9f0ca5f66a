"""The processes of a gang on one node: a launcher, and the ranks that it forks.

In reading order:

    The launcher        service, launcher, forking, seating, scratch, departures, stragglers,
                        lasting
    A rank              rank, messages, baton, executable, probe
    Its connections     mpi/, links/
    Its output          files/
    Its C library       preloaded/
"""
