"""Runs a file or a factory inline, in a child process with the environment of a worker.

A process cannot change the seed of its hashes, nor the threads with which it has loaded a file.
"""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Generator, Iterable
from multiprocessing.connection import Connection, Pipe
from typing import Any

from lockstep.errors import ProgramError
from lockstep.protocol.environment import OF_TASKS
from lockstep.protocol.result import Result


def is_needed() -> bool:
    """Not under a debugger, which could not follow the program there."""
    differs = sys.flags.hash_randomization or not OF_TASKS.items() <= os.environ.items()
    return bool(differs) and sys.gettrace() is None


def results(
    compute: Callable[[Any], Iterable[Result]], source: object
) -> Generator[Result, None, None]:
    """The child computes a step only when asked, and shares the terminal for `breakpoint()`."""
    ours, theirs = Pipe()
    command = [sys.executable, "-P", "-m", __name__, str(theirs.fileno())]
    environment = os.environ | OF_TASKS | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with theirs:
        child = subprocess.Popen(command, env=environment, pass_fds=[theirs.fileno()])
    with child, ours:
        try:
            ours.send((compute, source))
            while isinstance(answer := ours.recv(), Result):
                yield answer
                ours.send(None)
        except (EOFError, ConnectionError):
            raise ProgramError(f"{source} ended its process, with status {child.wait()}") from None
        except BaseException:
            child.kill()
            raise
    if answer is not None:
        raise _rebuilt(*answer)


def _rebuilt(pickled: bytes, story: str) -> BaseException:
    try:
        error: BaseException = pickle.loads(pickled)
    except Exception:  # Its class may exist only in the program's file.
        return ProgramError(f"the program failed:\n{story}")
    error.add_note(story)
    return error


def _serve(caller: Connection) -> None:
    from lockstep.model import tracebacks

    try:
        compute, source = caller.recv()
        for result in compute(source):
            caller.send(result)
            caller.recv()
    except Exception as error:
        try:
            pickled = pickle.dumps(error)
        except Exception:
            pickled = b""
        caller.send((pickled, tracebacks.describe(error)))
    else:
        caller.send(None)


if __name__ == "__main__":
    try:
        _serve(Connection(int(sys.argv[1])))
    except (KeyboardInterrupt, ConnectionError):
        sys.exit(1)
