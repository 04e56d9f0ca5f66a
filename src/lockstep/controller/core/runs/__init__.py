"""Keeps the runs that the leader knows, and moves each one's record forward.

In reading order: registry, coordinator, crews, stored, broadcast, edits, failures, stalls.
"""
