"""Tells Lockstep's own code from a user's. Only the first may be suspended.

A signal or a pause can change what a user's code computes: it cuts writes and sleeps short, and
lets time limits run out. See journal/suspending-tasks.md.
"""

from types import FunctionType, MethodType


def is_bundled(function: object) -> bool:
    """Where Lockstep makes a task of a user's function, it marks that as wrapped."""
    if isinstance(function, MethodType):
        return _is_own(type(function.__self__).__module__) and is_bundled(function.__func__)
    if not isinstance(function, FunctionType) or hasattr(function, "__wrapped__"):
        return False
    return _is_own(function.__globals__.get("__name__", ""))


def _is_own(module: str) -> bool:
    return module.startswith("lockstep.")
