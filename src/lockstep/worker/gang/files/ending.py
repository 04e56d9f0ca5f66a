"""Does for a rank what an exit does for a program, since its process is only ever killed."""

import atexit
import logging
import multiprocessing.util
import threading
from typing import ClassVar


class _KeepAlive:
    """`atexit` lists no handlers, but `unregister` compares each with its argument."""

    handlers: ClassVar[list[object]] = []

    def __call__(self) -> None: ...

    def __eq__(self, handler: object) -> bool:
        self.handlers.append(handler)
        return False


class ExitHandlers:
    """Those that are registered from now on. Earlier ones belong to the process that forked."""

    def __init__(self) -> None:
        # Freeing a handler can wait for threads that the fork has lost, as OVITO's does.
        atexit.unregister(_KeepAlive())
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
