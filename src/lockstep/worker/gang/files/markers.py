"""Holds back the ranks of a run whose pipe to a program was cut under Lockstep 0.9.1.

That release let such a program outlive its step. Until it had ended, its file had a marker.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from lockstep.errors import ProgramError

_UNFINISHED = (
    "{file} may lack output of saved steps. A program that a rank fed through a pipe was writing "
    "it, and did not end in order when the ranks stopped. The file may end in half a stream: to go "
    "on all the same, move it away, remove {marker} and resume"
)


def require_none(listed: Iterable[tuple[bytes, bytes]], home: Path | None) -> None:
    """A step's pieces list each file with its marker, which a local run keeps in `home`."""
    for file, name in sorted(listed):
        if (marker := Path(home or "/", os.fsdecode(name))).exists():
            raise ProgramError(_UNFINISHED.format(file=os.fsdecode(file), marker=marker))
