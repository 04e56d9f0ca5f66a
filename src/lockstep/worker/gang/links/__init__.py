"""The encrypted links between the ranks of a gang without MPI.

In reading order: mesh, switchboard, door, tls_link, stream.
"""
