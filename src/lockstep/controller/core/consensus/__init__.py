"""Elects the leader, and fences its writes to the ledger.

In reading order: election, fenced_key.
"""
