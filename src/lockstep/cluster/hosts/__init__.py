"""A cluster on a list of hosts.

In reading order:

    The cluster file    hosts
    Reaching the hosts  remote, slurm_variables, probe
    On each host        host, left_data
"""
