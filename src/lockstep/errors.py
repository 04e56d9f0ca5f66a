"""Errors that a person can act on. The command line prints them without a traceback."""

import operator
from typing import SupportsIndex

KEEP_SNAPSHOTS = "keep_snapshots"
"""A result in which this is true keeps its program's last `keep_on_request` snapshots."""

RUN_ENDED = "run_ended"
"""A result in which this is true, or some text, ends its run four steps later."""

RUN_FAILED = "run_failed"
"""A text that is published under this name fails the run, once that result is published."""


class LockstepError(Exception):
    """Something that the user can mend. The message names the cause."""


class ProgramError(LockstepError):
    """A program or its run file is wrong."""


class Ended(LockstepError):
    """Raised in the simulation of a step: the run is finished with the step before."""


class RunFailed(LockstepError):
    """A run stopped before its last step. What it had saved is kept."""


def check_format(found: object, known: object, what: object) -> None:
    """Every stored format has a version, and none is read by guessing."""
    if found != known:
        raise LockstepError(f"{what} has format {found}, which needs a newer Lockstep")


def require_utf8(name: str) -> str:
    """For a file's name that goes into a record, since records are text."""
    try:
        name.encode()
    except UnicodeEncodeError:
        raise ProgramError(f"the name {name!a} is not UTF-8: rename it") from None
    return name


def whole_number(name: str, value: SupportsIndex) -> int:
    """NumPy's integers count too."""
    try:
        return operator.index(value)
    except TypeError:
        raise LockstepError(f"{name} must be a whole number, not {value!r}") from None
