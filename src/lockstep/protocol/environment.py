"""The environment variables on which a task's result can depend. Libraries read them once."""

_THREADED = ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMBA", "NUMEXPR")

ONE_THREAD = {f"{library}_NUM_THREADS": "1" for library in _THREADED}
"""The digits of a threaded sum depend on the count."""

OF_TASKS = ONE_THREAD | {"PYTHONHASHSEED": "0"}
"""A set of strings must iterate alike on every node."""

UNBUFFERED, FOR_US_ONLY = "PYTHONUNBUFFERED", "lockstep"
"""With this value, tools do not inherit it. Such a Python drops the rest of a short write."""
