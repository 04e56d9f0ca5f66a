"""What becomes of a script's error: it ends that replica, and its step is still published.

Such a step says so in its values and in the names of its files. The run fails once no replica has
anything left to publish.
"""

import functools
import os
import re
from collections.abc import Mapping, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps.image import LEFT_BEHIND, SHORTAGES

FAILED = "failed"
"""A value of a step: the error that has ended the script."""
QUIT = "quit"
"""Likewise: the status with which the script has given up."""
ANY = frozenset({FAILED, QUIT})
RUN_FAILED = "run_failed"
"""The runtime fails a run with this value of a result, once it has published that."""
COUNT = "failed_replicas"

Outlook = tuple[bool, list[str]]
"""Of some replicas: whether any may have more to publish, and why those failed that have."""

_NAMED_MAX = 8
_OF_THE_MACHINE = re.compile(
    r"(Failed|Unable) to (re)?allocate(?! -| \d{15})|"  # No machine has room for such a number.
    r"bad_alloc|[Oo]ut of memory|I/O error|Error (while )?writing|"
    + "|".join([*map(os.strerror, SHORTAGES), LEFT_BEHIND])
)


class InDoubt(lockstep.ProgramError):
    """An error for which the script may not be to blame."""


def is_of_the_script(error: lockstep.ProgramError) -> bool:
    """If not, another try may succeed. So nothing is published, and a resume repeats the step."""
    return not (isinstance(error, InDoubt) or _OF_THE_MACHINE.search(str(error)))


def marked(values: Mapping[str, Any]) -> dict[str, Any]:
    """Names the files among them as those of a failed step: `NAME-000012.failed.SUFFIX`."""
    return {
        name: lockstep.File(each.data, f".{FAILED}{each.suffix}")
        if isinstance(each, lockstep.File)
        else each
        for name, each in values.items()
    }


mark = lockstep.task(marked)


def describe(script: str, values: Mapping[str, Any], which: str) -> str | None:
    """Why a replica has failed, by the values of its step. `which` tells it from the others."""
    if status := values.get(QUIT):
        return f"{script} has quit with status {status}{which}"
    if error := values.get(FAILED):
        return f"{script} has failed{which}: {error}"
    return None


@lockstep.task
def outlook(backlog: Sequence[Any], failure: str) -> Outlook:
    """That of a replica that has failed, and may still have files to publish."""
    return bool(backlog), [failure]


def together(one: Outlook, other: Outlook) -> Outlook:
    return one[0] or other[0], one[1] + other[1]


def verdict(outlooks: Sequence[Outlook]) -> dict[str, Any]:
    """What a result says of the failures of all replicas."""
    goes_on, failed = functools.reduce(together, outlooks)
    values: dict[str, Any] = {COUNT: len(failed)} if failed and len(outlooks) > 1 else {}
    return values | ({RUN_FAILED: sum_up(failed)} if failed and not goes_on else {})


def sum_up(failed: Sequence[str]) -> str:
    """The run's error, from what `describe` says of its replicas."""
    if len(failed) == 1:
        return f"{failed[0]}: see its log in files/"
    head = f"{len(failed)} replicas have failed: see their logs in files/"
    more = ["results.jsonl names the others"] * (len(failed) > _NAMED_MAX)
    return "\n".join([head, *failed[:_NAMED_MAX], *more])
