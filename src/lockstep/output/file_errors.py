"""All errors of the Python client are `LockstepError`s, those of the user's disk too."""

from collections.abc import Iterator
from contextlib import contextmanager

from lockstep.errors import LockstepError


class FileError(LockstepError, OSError):
    """It is an `OSError` too, with the same `errno` and `filename`."""

    def __str__(self) -> str:
        where = f"{self.filename}: " if self.filename else ""
        return f"{where}{self.strerror}"


@contextmanager
def own_errors() -> Iterator[None]:
    """Also a decorator."""
    try:
        yield
    except FileError:
        raise
    except OSError as error:
        own = FileError(str(error))
        own.errno, own.strerror = error.errno, error.strerror or str(error)
        own.filename = error.filename
        raise own from error
