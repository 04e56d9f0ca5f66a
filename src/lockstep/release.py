"""Names the installed code, so that processes which may speak differently do not work together."""

import hashlib
from pathlib import Path

from lockstep import __version__

_SOURCES = (".py", ".pyx", ".pxi", ".h", ".c", ".cpp")  # A wheel has the same as its checkout.


def release(package: Path = Path(__file__).parent) -> str:
    """The version and a checksum of the source, since many commits carry the same version."""
    digest = hashlib.sha256()
    for path in sorted(package.rglob("*")):
        if path.suffix == ".c" and path.with_suffix(".pyx").exists():
            continue  # Cython writes it, in a checkout only.
        if path.suffix in _SOURCES and path.stem.isidentifier():  # Not an editor's own copies.
            digest.update(hashlib.sha256(path.read_bytes()).digest())
    return f"{__version__}+{digest.hexdigest()[:8]}"
