"""Answers users' requests.

In reading order: requests, batch_job, statuses, tombstones.
"""
