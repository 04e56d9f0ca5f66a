"""Shows an exception as the user would see it in a script of their own."""

import re
import traceback
from pathlib import Path

_PACKAGES = ("bundle", "cli", "client", "model", "output", "worker")
_RUNTIME = (
    "<frozen",
    "src/lockstep/board/",
    *(f"{Path(__file__).parents[1] / name}/" for name in _PACKAGES),
)
_UNZIPPED = re.compile(r'(?<=File ")[^"\n]*/[0-9a-f]{32}/files/')


def describe(error: BaseException) -> str:
    """Leaves out the runtime's frames, and the folder in which a node unzipped the program."""
    report = traceback.TracebackException.from_exception(error)
    report.stack[:] = [each for each in report.stack if not each.filename.startswith(_RUNTIME)]
    return _UNZIPPED.sub("", "".join(report.format()).rstrip())
