"""Does for a rank what an exit does for a program, since its process is only ever killed."""

import atexit
import inspect
import itertools
import logging
import multiprocessing.util
import os
import threading
from typing import Any, ClassVar

from lockstep.worker import canonical


class _KeepAlive:
    """`atexit` lists no handlers, but `unregister` compares each with its argument."""

    handlers: ClassVar[list[Any]] = []

    def __call__(self) -> None: ...

    def __eq__(self, handler: object) -> bool:
        self.handlers.append(handler)
        return False


def _is_of_the_program(handler: Any) -> bool:
    file = getattr(inspect.getmodule(getattr(handler, "func", handler)), "__file__", None)
    home = canonical.bundle_folder
    return bool(home and file and os.path.realpath(file).startswith(f"{home}/"))


class ExitHandlers:
    """The program's own, and all later ones. Libraries' earlier ones belong to the fork server."""

    def __init__(self) -> None:
        # Freeing a handler can wait for threads that the fork has lost, as OVITO's does.
        known = len(_KeepAlive.handlers)
        atexit.unregister(_KeepAlive())
        if any(map(_is_of_the_program, found := _KeepAlive.handlers[known:])):
            for handler in itertools.filterfalse(_is_of_the_program, found):
                atexit.unregister(handler)
        else:
            atexit._clear()
        self._inherited = multiprocessing.active_children()

    def run(self) -> None:
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
        finalize = multiprocessing.util._run_finalizers  # type: ignore[attr-defined]
        finalize(0)  # Managers and pools, which would never end by themselves.
        for child in {*multiprocessing.active_children()}.difference(self._inherited):
            if child.daemon:
                child.terminate()
            child.join()
        finalize()
        logging.shutdown()
