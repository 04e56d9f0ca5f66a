"""Checks a script before its first step, and finds what it needs.

In reading order: survey, rehearsal, miniature, data_files, inputs.
"""
