"""LAMMPS starts only in child processes here: workers fork from this one, and MPI must not run."""

import multiprocessing
import os
import threading
from concurrent.futures import ProcessPoolExecutor


def child() -> ProcessPoolExecutor:
    """It ends with this process, even if that is killed in the middle of a long set-up."""
    return ProcessPoolExecutor(1, multiprocessing.get_context("fork"), _watch_parent)


def _watch_parent() -> None:
    def end_with_it() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    threading.Thread(target=end_with_it, daemon=True).start()
