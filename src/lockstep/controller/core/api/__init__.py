"""Answers users' requests.

In reading order: requests, statuses, tombstones.
"""
