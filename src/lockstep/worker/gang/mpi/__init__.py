"""Starts a gang's MPI library.

In reading order: wiring, mpi_library, ports, reach, pmi, pmix, meetings.
"""
