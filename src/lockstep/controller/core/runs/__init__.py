"""Keeps the runs that the leader knows, and moves each one's record forward.

In reading order: registry, coordinator, generation, advancing, crews, engines, stored, broadcast,
edits, failures, stalls, slow_disks, slow_links.
"""
