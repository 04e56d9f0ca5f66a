"""Lets a node hand its work over before it is stopped, so that no run repeats any.

Whoever stops it lays a file beside its data folder. The agent removes that once it may go.
"""

import asyncio
import contextlib
import os
import time
from pathlib import Path
from typing import TYPE_CHECKING

from lockstep import beats

if TYPE_CHECKING:
    from lockstep.node.core.node import Node

_PATIENCE_S = 180.0  # Runs with longer steps repeat one instead.
_STOPPING_S = 15.0  # If it still runs after this, it goes back to work.
_LOOK_EVERY_S = 0.5
_UNANSWERED_S = 5.0


def hand_over(data: Path) -> None:
    """Returns when the running node of this data folder may be stopped."""
    notice, deadline = _notice(data), time.monotonic() + _PATIENCE_S
    with contextlib.suppress(OSError):  # The file is gone, or the disk is broken.
        try:
            notice.touch()
            answered, answered_at = 0, time.monotonic()
            while time.monotonic() < min(deadline, answered_at + _UNANSWERED_S):
                time.sleep(0.1)
                if answered != (answered := notice.stat().st_mtime_ns):
                    answered_at = time.monotonic()
        finally:
            notice.unlink(missing_ok=True)


async def watch(data: Path, node: "Node") -> None:
    """It looks from a thread, since the disk may hang."""
    notice = _notice(data)
    while True:
        await asyncio.sleep(beats.wait_s(_LOOK_EVERY_S))
        node.is_leaving = await asyncio.to_thread(_answer, notice)
        if node.is_leaving and node.may_leave(time.monotonic()):
            with contextlib.suppress(OSError):
                await asyncio.to_thread(notice.unlink)
            await asyncio.sleep(_STOPPING_S)


def _answer(notice: Path) -> bool:
    """Shows that the agent is alive, if the file is there."""
    try:
        os.utime(notice)
    except OSError:
        return False
    return True


def _notice(data: Path) -> Path:
    return Path(f"{data}.leaving")
