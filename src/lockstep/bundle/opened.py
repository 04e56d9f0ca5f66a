"""Makes inputs of the files that a user's code opens without naming them."""

import filecmp
import functools
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lockstep.bundle import loading
from lockstep.bundle.imports import Imports
from lockstep.errors import ProgramError

_CODE = (".py", ".pyc", ".so", ".nbi", ".nbc")
_SYSTEM = ("/proc", "/sys", "/dev", "/etc", "/usr", "/run", "/var", sys.prefix)

_watching: list[dict[Path, bool]] = []  # By file: whether it was only read.


@contextmanager
def noting_inputs() -> Iterator[None]:
    """Within this, a data file that Python opens for reading is an `input_file`.

    So a resume notices that it has changed, and it travels to the same place beside the program.
    Installed packages, the system's files, and caches in hidden or temporary folders are left out.
    """
    with watching() as opened:
        yield
    folder, named = loading.origin.folder, {*loading.inputs().values()}
    for path, only_read in sorted(opened.items()):
        if only_read and path.resolve() not in named and _is_users_data(path, folder):
            name = path.relative_to(folder) if path.is_relative_to(folder) else path
            if not filecmp.cmp(path, loading.input_file(name), shallow=False):
                raise ProgramError(f"{path} has changed since the run was submitted")


@contextmanager
def watching() -> Iterator[dict[Path, bool]]:
    """By each file that Python opens meanwhile, whether it was only read."""
    _install_hook()
    opened: dict[Path, bool] = {}
    _watching.append(opened)
    try:
        yield opened
    finally:
        _watching.pop()


def _is_users_data(path: Path, folder: Path) -> bool:
    is_beside = path.is_relative_to(folder)
    parts = path.relative_to(folder).parts if is_beside else path.parts
    if path.suffix in _CODE or any(part.startswith(".") for part in parts) or not path.is_file():
        return False
    is_foreign = any(map(path.is_relative_to, (*_SYSTEM, tempfile.gettempdir())))
    return (is_beside or not is_foreign) and Imports().is_own(path)


@functools.cache
def _install_hook() -> None:
    """It cannot be removed again, and does nothing while nobody watches."""

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if _watching and event == "open" and not isinstance(arguments[0], int):
            path = Path(os.path.abspath(os.fsdecode(arguments[0])))  # noqa: PTH100
            reads = arguments[2] & os.O_ACCMODE == os.O_RDONLY
            for opened in _watching:
                opened[path] = reads and opened.get(path, True)

    sys.addaudithook(hook)
