"""Has a rank's files mended before it adds to them. See journal/files-of-ranks.md."""

import os
from collections.abc import Iterable

from lockstep.errors import ProgramError
from lockstep.packed import loading, torn
from lockstep.worker.gang.baton import native
from lockstep.worker.gang.files.descriptors import OpenFile


def begin(inherited: Iterable[OpenFile]) -> None:
    """In a rank, before any code of the program. That has opened some files while it loaded."""
    os.environ.update(torn.variable())
    native.lockstep_begin_mending()
    for each in inherited:
        if not native.lockstep_mend_once(each.fd):
            raise ProgramError(f"{os.fsdecode(each.path)} may be torn, and cannot be mended")
    loading.catch_up()
