"""A simulation that keeps its own main loop, in processes that are called ranks."""

import math
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from lockstep.errors import ProgramError, whole_number
from lockstep.protocol.gang import HIDDEN, RANKS_MAX, STATE


@dataclass(frozen=True)
class Gang:
    """Stands in a program's `simulate`. The ranks may wait for each other, and recover together."""

    main: Callable[["Rank"], object]
    """Called once in each rank's process."""
    _: KW_ONLY
    mpi: bool = True
    """`MPI_Init` in `main` joins the ranks in one `MPI_COMM_WORLD`."""
    replay: bool = False
    """Promises that every step can be repeated exactly, so a large state is saved only at times.

    That spares about 3 s a step for each GB of a node's state. The default is off, since a run that
    breaks the promise cannot go on after a stop. See journal/gang-state.md.
    """
    ranks_max: int | None = None
    """Makes the gang elastic: it has a rank for each core, up to so many, and never replays."""
    probe: Callable[[int], Any] | None = None
    """From a number alone, it computes a few others as `main` would. Nodes are compared on it."""
    steady: bool = False
    """No rank computes alone for long while the others wait, so one that does so hangs."""
    independent: bool = False
    """No rank waits for another within a step, so each core takes one rank after the other."""
    malleable: bool = False
    """Its ranks can leave a step and join it, so its cores follow the grants within a step."""
    lasting: bool = False
    """After a move or a fault elsewhere, `main` is called again in the same processes."""
    keeps_files: bool = True
    """Off for ranks that write none to their working folder: that spares three sums a step."""
    threads: int = 1
    """The gang's only rank holds up to so many of its node's cores."""
    step_core_s: float = 0.0
    """An estimate of a step's work. With `exchanges`, it decides on how many nodes a run begins."""
    exchanges: float = 0.0
    """An estimate of how often in a step a rank must wait for a message."""

    def __post_init__(self) -> None:
        if not callable(self.main):
            raise ProgramError(f"a gang's main must be a function, not {self.main!r}")
        if not (self.probe is None or callable(self.probe)):
            raise ProgramError(f"a gang's probe must be a function, not {self.probe!r}")
        if self.independent and self.ranks_max:
            raise ProgramError("a gang with ranks_max has a core for each rank: drop independent")
        if self.malleable and (self.mpi or not self.ranks_max):
            raise ProgramError("a malleable gang needs ranks_max and mpi=False")
        if not 1 <= whole_number("threads", self.threads) <= RANKS_MAX:
            raise ProgramError(f"threads must be from 1 to {RANKS_MAX:,}, not {self.threads}")
        if self.lasting and (self.mpi or self.keeps_files or not self.ranks_max):
            raise ProgramError("a lasting gang needs ranks_max, mpi=False and keeps_files=False")
        estimates = (self.step_core_s, self.exchanges)
        if any(estimates) and not all(0 < each < math.inf for each in estimates):
            raise ProgramError("give both step_core_s and exchanges, as positive numbers")
        most = self.ranks_max
        if most is not None and not 1 <= whole_number("ranks_max", most) <= RANKS_MAX:
            raise ProgramError(f"ranks_max must be from 1 to {RANKS_MAX:,}, not {most}")


class RankStep:
    """One step of one rank."""

    def __init__(
        self,
        number: int,
        wants_state: bool,
        is_replay: bool,
        first_on_cores: tuple[int, ...],
        rank: "Rank",
        keep: Callable[[int, str, Any, bool], None],
        should_leave: NDArray[np.int32] | None = None,
        is_joining: bool = False,
    ) -> None:
        self.number = number
        self.wants_state = wants_state
        """Whether to call `save_state`. It is the same on all ranks."""
        self.is_replay = is_replay
        """The step is saved already. It is computed again, on the way from an older state."""
        self.first_on_cores = first_on_cores
        """Of the ranks `beside`, one for each core that they have as this step begins."""
        self.should_leave = np.zeros(1, np.int32) if should_leave is None else should_leave
        """In a malleable gang, its one element becomes 1 when the rank's core is wanted back."""
        self.is_joining = is_joining
        """The rank has ended this step before, and has been given a core while it goes on."""
        self._rank = rank
        self._keep: Callable[[int, str, Any, bool], None] | None = keep
        self._names: set[tuple[int, str]] = set()
        self._waited_s = 0.0

    def save(
        self, name: str, value: Any, *, checked: bool = True, partition: int | None = None
    ) -> None:
        """Copies a value into a piece of this rank, which the analysis reads with `snapshot`.

        A replay must repeat its bytes if it is `checked`. A log with timings cannot be.
        """
        self._save(partition, "", name, value, checked)

    def save_state(self, name: str, value: Any, *, partition: int | None = None) -> None:
        """Copies what else the rank needs to go on after this step, if the step `wants_state`."""
        if self.wants_state:
            self._save(partition, STATE, name, value, False)

    def waited(self, seconds: float) -> None:
        """So much of this step went to spinning for other ranks. It does not count as work."""
        if not 0 <= seconds < math.inf:
            raise ProgramError(f"a rank cannot have waited for {seconds} s")
        self._waited_s += float(seconds)

    def _save(
        self, partition: int | None, prefix: str, name: str, value: Any, checked: bool
    ) -> None:
        if partition is None and len(self._rank.partitions) == 1:
            [partition] = self._rank.partitions
        if partition is None or partition not in self._rank.partitions_beside:
            raise ProgramError(f"{name!r} needs one of rank.partitions_beside, not {partition=}")
        if self._keep is None:
            raise ProgramError(f"{name!r} is saved after the end of step {self.number}")
        if not isinstance(name, str) or name.startswith(HIDDEN):
            raise ProgramError(f"a block cannot have the name {name!r:.80}")
        if (partition, name) in self._names:
            raise ProgramError(f"{name!r} is saved twice in step {self.number}")
        self._names.add((partition, name))
        self._keep(int(partition), prefix + name, value, checked)


class RankLink(ABC):
    """An encrypted stream to another rank. It never waits, and it outlasts a reset."""

    addresses: tuple[Any, ...]
    """For compiled code: of OpenSSL's session, `SSL_read`, `SSL_write` and `SSL_get_error`.

    That code must not hold the GIL while it waits, since a thread mends the link.
    """

    @abstractmethod
    def send(self, data: Any) -> int:
        """Returns how many bytes it has taken. The next call must bring all the others."""

    @abstractmethod
    def receive_into(self, room: Any) -> int:
        """Returns how many bytes have come."""

    @abstractmethod
    def renew_key(self) -> None:
        """Call it between two messages, at least once for every 300 GB that are sent."""


class Rank(ABC):
    """What a gang's `main` is given."""

    number: int
    """Its rank in `MPI_COMM_WORLD`."""
    count: int
    partitions: tuple[int, ...]
    """Those that it restores and saves: that of its `number`, or in an elastic gang any or none."""
    partitions_beside: tuple[int, ...]
    """Those that it may save. In an elastic gang, they are all of this node's."""
    beside: tuple[int, ...]
    """The ranks on this node, with this one. No result may depend on them."""
    nodes: tuple[tuple[int, ...], ...]
    """The ranks of each node."""
    scratch: Path
    """A folder in memory that those ranks share. It goes when they end."""
    working_folder: Path | None = None
    """Where it begins, if Lockstep keeps what it writes there. An inline rank has none."""
    notes_folder: Path | None = None
    """Only for ranks that take over from a local run of 0.10.0: what its ranks have left there."""
    first_step: int
    """0, or the step after the one that `pieces` are from."""
    pieces: Mapping[int, Mapping[str, Any]]
    """By partition: all that was saved in that step. Read it before the first step begins."""
    is_idle = False
    """Set by a rank that has nothing left to compute. Ranks that never talk can so end together."""
    all_are_idle = False
    """Whether every rank was when the present step began."""
    is_retry = True
    """False if this is a first try of the present step, so that a crash would get another."""
    replay_may_differ = False
    """Set by a rank that has gone on from `restored` inexactly, and tells its user so."""

    @property
    def restored(self) -> Mapping[str, Any]:
        """The piece of a rank that has exactly one."""
        if len(self.partitions) != 1:
            raise ProgramError("in a gang with ranks_max, read rank.pieces and not rank.restored")
        return self.pieces[self.partitions[0]]

    @abstractmethod
    def partitions_of(self, rank: int) -> tuple[int, ...]:
        """Any rank's `partitions`."""

    def steps(self) -> Iterator[RankStep]:
        """Each step ends with the loop's body. Leaving the loop drops that step."""
        while step := self.begin_step():
            yield step
            self.end_step()

    @abstractmethod
    def finish(self, rest: Callable[[], object]) -> NoReturn:
        """Calls `rest` in place of what is left of `main`: for a callback that must not return."""

    @abstractmethod
    def begin_step(self) -> RankStep | None:
        """Sleeps until all ranks are here, and the step has its cores. None after the last step."""

    @abstractmethod
    def end_step(self) -> None:
        """Completes this rank's pieces. They are saved once every rank on the node has moved on."""

    @abstractmethod
    def connect(self, peers: Collection[int]) -> Mapping[int, RankLink]:
        """New links to ranks that name this one too. Without MPI. All ranks make a first call."""

    @abstractmethod
    def execute(self, command: Sequence[str | os.PathLike[str]]) -> None:
        """Runs a program in this rank's place. It makes the steps, with `lockstep.h`."""

    @abstractmethod
    def keep_open(self, path: str | os.PathLike[str] | int) -> None:
        """Promises that a file that Lockstep cannot flush has all its bytes after each step.

        A folder stands for its files, and a program for its work and the pipes that it reads.
        A signal stands for its timers, whose handler writes nothing of a step.
        """

    def mark_files(self) -> None:  # noqa: B027
        """Later ranks find the working folder as it is now. `written/` gets the whole step's files.

        One rank of each node calls it within a step, while the others there wait.
        """


def include_folder() -> Path:
    """Where `lockstep.h` and `lockstep.f90` are."""
    return Path(__file__).parents[1] / "include"
