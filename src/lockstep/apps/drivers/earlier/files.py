"""What 0.10.0 has noted of a driver's files."""

from pathlib import Path

import msgspec

import lockstep
from lockstep.apps.drivers.written import Saved


def lengths_in(saved: bytes, rank: lockstep.Rank) -> dict[str, int]:
    """Of the files that were opened last, by their absolute paths."""
    marks = msgspec.msgpack.decode(saved, type=Saved).marks
    return {
        str((rank.working_folder or Path()) / name): each.length for name, each in marks.items()
    }
