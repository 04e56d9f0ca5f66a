"""What was observed of a cluster, as a list of events. Simulated and real runs record the same.

Every `at` is in seconds on one clock, the observer's. A history may be in any order.
"""

from pathlib import Path

import msgspec
from msgspec import Struct


class Event(Struct, tag=True, frozen=True, gc=False):
    at: float


class Begun(Event, frozen=True):
    """A run exists. `first_step` is above 0 for one that came from a checkpoint."""

    run: str
    partitions: int
    first_step: int = 0


class Stored(Event, frozen=True):
    """By now a machine has said, or shown, that it holds a copy of a piece."""

    run: str
    step: int
    partition: int
    generation: int
    machine: str
    node: str
    digest: str = ""  # In hex, if known. A snapshot's is the sum over its pieces, modulo 2**128.


class Destroyed(Event, frozen=True):
    """The test destroyed a node's copies: all, or one (run, step, partition, generation).

    Power loss and the system's own deletions are not recorded as this.
    """

    node: str
    piece: tuple[str, int, int, int] | None = None


class Frontier(Event, frozen=True):
    """At this time, no step after `published` was published. Note the time before you ask."""

    run: str
    published: int


class Line(Struct, frozen=True, gc=False):
    """One step's result."""

    step: int
    content: str  # The result itself, or a hash of it.
    snapshot: str | None = None  # In hex: the digest of the snapshot that it was made from.
    state: str | None = None  # With `parent`: a trajectory has parent[n] == state[n - 1].
    parent: str | None = None


class Released(Event, frozen=True):
    """A node has deleted its copy of a piece whose result was published."""

    node: str
    piece: tuple[str, int, int, int]


class ResultDestroyed(Event, frozen=True):
    """The test destroyed the last copy of a result, so the output may lack it."""

    run: str
    line: Line


class Seen(Event, frozen=True):
    """A reader was given a result. It keeps its name when it reconnects or restarts."""

    reader: str
    run: str
    line: Line


class Joined(Event, frozen=True):
    """A reader asked for the results from `step` on, and not for earlier ones."""

    reader: str
    run: str
    step: int


class Denied(Event, frozen=True):
    """A reader asked for a result, and was told that it is not published. `at` is when it asked."""

    reader: str
    run: str
    step: int
    answered_at: float = 0.0  # A question may wait through a fault.


class Retracted(Event, frozen=True):
    """A run stopped and said that it cannot repeat its results from `step` on. Its user resumed it.

    That excuses other results for those steps, but not other snapshots.
    """

    run: str
    step: int
    running_at: float = 0.0  # It had not stopped yet.


class Rewound(Event, frozen=True):
    """A run went back behind a step that it had called saved, and so may simulate again."""

    run: str


class Ended(Event, frozen=True):
    """A run's final output. Unless it is `complete`, it was stopped, or its program failed.

    A run that ended for the loss of a snapshot counts as complete.
    """

    run: str
    lines: list[Line]
    complete: bool = True
    expected: list[str] | None = None  # The contents that a run without faults gives.


class Running(Event, frozen=True):
    """At one instant, this many worker threads ran on a node's cores."""

    node: str
    cores: int
    threads: int
    which: str = ""  # For the reader, if they were too many.


class Elected(Event, frozen=True):
    epoch: int
    ledger: int = 0  # It rises whenever the ledger is lost, restored or rebuilt.


class Granted(Event, frozen=True):
    """A node accepted a grant. An observer that cannot see the epoch leaves it 0."""

    node: str
    cores: int
    granted: int
    epoch: int = 0
    ledger: int = 0  # The last that had the granting leader's term.


class Cut(Event, frozen=True):
    """From now on a node cannot reach any controller, or cannot be reached by any."""

    node: str


class Healed(Event, frozen=True):
    """Ends a `Cut`. `runs` are those that are running and should take the node back."""

    node: str
    runs: list[str]
    shared: bool = False  # Runs share the cluster, so work for any run will do.
    simulated: list[str] = []  # Runs whose last step is saved, so that only analysis is left.


class Disturbed(Event, frozen=True):
    """Another fault is in effect. A recovery that it falls into has no deadline."""


class Worked(Event, frozen=True):
    """A node finished a task. `side` is 0 for the simulation and 1 for the analysis."""

    node: str
    run: str
    side: int
    step: int | None = None  # For a task of its own partitions, if the observer can tell.


AnyEvent = (
    Begun
    | Stored
    | Destroyed
    | Frontier
    | Seen
    | Joined
    | Denied
    | Retracted
    | Released
    | ResultDestroyed
    | Rewound
    | Ended
    | Running
    | Elected
    | Granted
    | Cut
    | Healed
    | Disturbed
    | Worked
)


def save(history, path):
    """Keeps a history, so that a failure can be judged again."""
    Path(path).write_bytes(msgspec.json.Encoder().encode_lines(history))


def load(path):
    return msgspec.json.Decoder(AnyEvent).decode_lines(Path(path).read_bytes())


def of(history, *kinds):
    """The events of some kinds, in order of time."""
    return sorted((each for each in history if type(each) in kinds), key=lambda each: each.at)
