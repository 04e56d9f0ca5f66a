"""Measures where a node's time goes, for people to read.

In reading order: idle_time, long_tasks, logs, story.
"""
