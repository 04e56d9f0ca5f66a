"""Keeps the way back to the step before a failure, from which a corrected script goes on.

See journal/correcting-failed-scripts.md.
"""

from typing import Any

from msgspec import Struct

from lockstep.apps.lammps.driver import edits

BLOCK = "before the failure"


class Fallback(Struct):
    first_step: int
    state: dict[str, Any]  # The blocks of the step before that, which is the last with a state.
    steps: int = 0  # So many have succeeded since.
    failed: edits.Scripts | None = None  # The scripts with which the next has failed.
