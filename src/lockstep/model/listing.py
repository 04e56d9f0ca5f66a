"""Lists the files that a program can name with `input_file`."""

import fnmatch
import glob
import os
from pathlib import Path, PurePath

from lockstep.model import loading


def input_names(pattern: str, folder: str | os.PathLike[str] = "") -> list[str]:
    """The files that match a shell pattern, as named from `folder`. They do not travel yet.

    `folder` starts where the paths of `input_file` do. A node sees only the files that travelled.
    """
    origin = loading.origin
    if loading.under_way and origin.has_travelled:
        names = list(origin.inputs)
        if not PurePath(pattern).is_absolute():
            paths = (path for path in map(PurePath, names) if PurePath(folder) in path.parents)
            names = [str(path.relative_to(folder)) for path in paths]
        return sorted(fnmatch.filter(names, pattern))
    root = (origin.folder if loading.under_way else Path.cwd()) / Path(folder).expanduser()
    found = glob.glob(pattern, root_dir=root, include_hidden=True)  # noqa: PTH207 (may be absolute)
    return sorted(name for name in found if (root / name).is_file())
