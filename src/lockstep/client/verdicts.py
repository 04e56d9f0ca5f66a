"""Turns what a folder lacks into the error with which a command ends."""

import logging
from pathlib import Path

from lockstep.client import gaps
from lockstep.errors import LockstepError
from lockstep.output import lacking, pending
from lockstep.output.lacking import Cause, Lack

log = logging.getLogger(__name__)


class Incomplete(LockstepError):
    """The folder has everything that could be had, and names what could not."""


class NotOnItsNodes(Incomplete):
    """All that it lacks is of an earlier run, or is made of the folder's other files."""


def may_be_on_nodes(lack: Lack) -> bool:
    """Whether deleting its run may be what loses it."""
    if lack.cause is Cause.LOST:
        return gaps.may_return(lack.text) or pending.reason(lack.steps.start) in lack.text
    return lack.cause is Cause.UNFETCHED


def is_own(lack: Lack, first: int) -> bool:
    """Whether it is for the run whose first result is that of step `first` to mend."""
    return lack.steps.stop > first or lack.cause is Cause.UNMADE


def require_whole(out: Path, first: int, lacks: list[Lack] | None = None) -> None:
    """Of the steps before `first`, what is gone for good earns only a warning."""
    lacks = lacking.of(out) if lacks is None else lacks
    more = f"`lockstep verify` lists all {len(lacks):,} gaps. " if lacks[1:] else ""
    left = [each for each in lacks if is_own(each, first)] or [*filter(may_be_on_nodes, lacks)]
    if on_nodes := [
        each for each in left if is_own(each, first) and each.cause is not Cause.UNMADE
    ]:
        raise Incomplete(
            f"{on_nodes[0].text}. {more}Everything else is in {out}. "
            "If the nodes come back with their disks, fetch again"
        )
    if left:
        advice = ". Keep the earlier run, and fetch it too" * (left[0].cause is not Cause.UNMADE)
        raise NotOnItsNodes(f"{left[0].text}. {more}Everything else is in {out}{advice}")
    if lacks:
        log.warning("Of the runs before this one, %s", lacks[0].text)
