"""Errors that a person can act on. The command line prints them without a traceback."""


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
