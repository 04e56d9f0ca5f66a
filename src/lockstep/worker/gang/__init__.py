"""The processes of a gang on one node: a launcher, and the ranks that it forks.

In reading order: service, launcher, rank, baton, mpi, pmi, pmix, executable, scratch.
"""
