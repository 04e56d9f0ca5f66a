"""Takes a script through its steps.

In reading order: replica, stepping, live, interpreter, columns, single_columns, outputs, failures,
past, ramps, edits, replay, upgrade.
"""
