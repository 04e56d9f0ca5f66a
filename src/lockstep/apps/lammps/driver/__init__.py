"""Takes a script through its steps.

In reading order: stepping, interpreter, columns, single_columns, outputs, failures, past, ramps,
edits, replay, upgrade.
"""
