"""Checks a script before its first step, and finds what it needs.

In reading order: rehearsal, inputs.
"""
