"""Tells whether later ranks have begun a file afresh, or do to it what every step does.

Both are the same calls. A needless copy makes a result depend on where ranks started, and a
missing one loses saved steps. So each file's entry records what steps have done to it.
"""

from lockstep.protocol.saved_folder import Entry, Kind, Life
from lockstep.worker.gang.files.versions import Version


def life_after(old: Entry, now: Version, is_first: bool) -> Life:
    """The ranks' first change of a file may be a fresh start, and so shows no habit."""
    if not (old.kind is now.entry.kind is Kind.FILE):
        return Life.NEW
    if not old.nbytes or (now.continues and now.entry.nbytes == old.nbytes):
        return old.life
    if is_first and old.life is Life.NEW and not now.continues:
        return old.life
    if now.entry.nbytes <= old.nbytes:
        return Life.REWRITTEN
    if old.life >= Life.REWRITTEN:
        return Life.REGROWN
    return max(old.life, Life.GROWN if now.continues else Life.LENGTHENED)


def breaks_habit(old: Entry, new: Entry, is_open: bool) -> bool:
    """For a first change within a step, which does not continue the file."""
    match old.life:
        case Life.NEW:
            return is_open
        case Life.GROWN:
            return True
        case Life.LENGTHENED:
            return new.nbytes <= old.nbytes
        case Life.REGROWN:
            return 2 * new.nbytes <= old.nbytes
    return False
