"""Runs a simulation whose partitions are long-lived ranks, which wait for each other.

In reading order: gang, stint, states, launchers, schedule, sizing, fences, sharing, division,
following, probes, failures.
"""
