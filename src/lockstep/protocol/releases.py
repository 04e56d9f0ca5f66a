"""Which releases may form one cluster, and which may compute for one run."""

import functools
import re

ONE_OFF_VARIABLE = "LOCKSTEP_ONE_OFF"
"""Set for the nodes of a cluster that ends with its command, and which nobody will restart."""
AWAITS_RESTART = "the node's release"
"""The `Fatal.retry` of a node whose installation was replaced under it."""

_NAME = re.compile(r"(?P<series>\d+\.\d+)\..*\+\w+\.(?P<messages>\w+)\.(?P<engine>\w+)")


@functools.lru_cache
def work_together(one: str, other: str) -> bool:
    """A change of what a message means needs a new series. One of its form shows by itself."""
    ours, theirs = _NAME.fullmatch(one), _NAME.fullmatch(other)
    if ours and theirs:
        return ours.group("series", "messages") == theirs.group("series", "messages")
    return one == other


@functools.lru_cache
def engine_of(release: str) -> str:
    """It is the same for two releases that differ in nothing that computes."""
    return found["engine"] if (found := _NAME.fullmatch(release)) else ""


def numbers_of(release: str) -> tuple[int, ...]:
    """Those of its version. A later release has higher ones."""
    return tuple(map(int, re.findall(r"\d+", release.partition("+")[0])))
