"""Copies what a run's tasks print into the job's log, since the hosts' logs end with the job."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress

from lockstep.client.leader import Leader
from lockstep.client.logs import LogReader
from lockstep.cluster.slurm.meanwhile import repeating
from lockstep.errors import LockstepError

_EVERY_S = 10.0
_PATIENCE_S = 3.0

Say = Callable[[str], None]


def relay(leader: Leader, run: str, say: Say) -> None:
    _say_all(_reader(leader, run).read(), say)


@contextmanager
def relayed(leader: Leader, run: str, say: Say) -> Iterator[None]:
    """From time to time, and in the end."""
    reader = _reader(leader, run)
    try:
        with repeating(lambda: _say_all(reader.read_whole_lines(), say), _EVERY_S):
            yield
    finally:
        _say_all(reader.read(), say)


def _reader(leader: Leader, run: str) -> LogReader:
    return LogReader(Leader(leader.access, _PATIENCE_S), run, "output")


def _say_all(found: Iterable[tuple[str, bytes]], say: Say) -> None:
    with suppress(LockstepError):  # The job itself reports a cluster that does not answer.
        for node, lines in found:
            for line in lines.decode(errors="replace").splitlines():
                say(f"{node}: {line}")
