"""A cluster on a list of hosts.

In reading order:

    The cluster file    hosts
    Reaching the hosts  remote, probe
    On each host        host, left_data
"""
