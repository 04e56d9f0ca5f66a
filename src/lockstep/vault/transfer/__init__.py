"""Moves copies from the agent to this disk, and between this disk and others.

In reading order: job, dispatch, group_commit, sender, dedup, wire, network, server, connection,
links, link_rate, repair, fetcher, failed_lookups, relay.
"""
