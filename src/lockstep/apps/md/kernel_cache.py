"""Finds Numba a place for compiled kernels where the installation and the home are read-only."""

import os
import stat
import tempfile
from pathlib import Path

import numba


def ensure_writable() -> None:
    """Call this before any kernel is defined, which is when Numba chooses its folder."""
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
    usual = (numba.config.CACHE_DIR, Path(__file__).with_name("__pycache__"), Path(home, "numba"))
    if not any(_is_writable(Path(folder)) for folder in usual if folder):
        numba.config.CACHE_DIR = os.environ["NUMBA_CACHE_DIR"] = _private_folder()


def _is_writable(folder: Path) -> bool:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.write(bytes(4096))  # A full quota still allows an empty file.
    except OSError:
        return False
    return True


def _private_folder() -> str:
    """The same one each time, unless someone else could have put code there."""
    folder = Path(tempfile.gettempdir(), f"lockstep-kernels-{os.getuid()}")
    try:
        folder.mkdir(mode=0o700)
    except FileExistsError:
        found = folder.lstat()
        if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode) or found.st_mode & 0o077:
            return tempfile.mkdtemp(prefix="lockstep-kernels-")
    return str(folder)
