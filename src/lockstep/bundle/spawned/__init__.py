"""Lets a fresh Python find the program's file, as a pool's worker must that is not forked.

Such a worker gets its parent's `sys.path` and environment. It then imports `lockstep_program`,
which is the module beside this one, when it unpickles one of the file's functions.
"""

import contextlib
import json
import os
import sys
from pathlib import Path

from lockstep.bundle import bundle, loading, parameters

_VARIABLE = "LOCKSTEP_LOADED"


def allow(source: Path) -> None:
    """Once the program has loaded, from an unzipped bundle or from its file."""
    # A bundle's manifest has them. With a variable above 128 KiB, Linux would start no program.
    given = {} if source.is_dir() else parameters.given
    os.environ[_VARIABLE] = json.dumps([str(source.absolute()), str(Path.cwd()), given])
    if (folder := str(Path(__file__).parent)) not in sys.path:
        sys.path.append(folder)


def load() -> None:
    """Puts the program's own module in the place of the one that is being imported."""
    name, cwd, parameters.given = json.loads(os.environ.pop(_VARIABLE))
    with contextlib.chdir(cwd):
        if (source := Path(name)).is_dir():
            bundle.load_unchecked(source)
        else:
            loading.load(source)
        allow(source)
