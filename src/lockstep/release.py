"""Names the installed code. `protocol/releases.py` says what follows from two such names."""

import hashlib
from pathlib import Path

from lockstep import __version__

_SOURCES = (".py", ".pyx", ".pxi", ".h", ".c", ".cpp")  # A wheel has the same as its checkout.
_OF_MESSAGES = ("protocol", "net")
_NOT_COMPUTING = (
    *("cli", "cluster", "controller", "dashboard", "ledger", "vault"),
    *("durable.py", "file_system.py", "folders.py", "locks.py", "service.py", "words.py"),
)


def release(package: Path = Path(__file__).parent) -> str:
    """The version, and checksums of all source, of that of messages, and of what computes."""
    whole, messages, engine = (hashlib.sha256() for _ in range(3))
    for path in sorted(package.rglob("*")):
        if path.suffix == ".c" and path.with_suffix(".pyx").exists():
            continue  # Cython writes it, in a checkout only.
        if path.suffix in _SOURCES and path.stem.isidentifier():  # Not an editor's own copies.
            top, source = path.relative_to(package).parts[0], path.read_bytes()
            if top == "__init__.py":
                source = source.replace(__version__.encode(), b"")
            whole.update(digest := hashlib.sha256(source).digest())
            messages.update(digest * (top in _OF_MESSAGES))
            engine.update(digest * (top not in _NOT_COMPUTING))
    return f"{__version__}+" + ".".join(each.hexdigest()[:8] for each in (whole, messages, engine))
