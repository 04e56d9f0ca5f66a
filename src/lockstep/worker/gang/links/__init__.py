"""The encrypted links between the ranks of a gang without MPI.

In reading order: mesh, switchboard, line, door, tls_link, stream.
"""
