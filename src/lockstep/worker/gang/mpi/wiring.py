"""Joins one node's ranks to the others, and knows which of them have lost a connection."""

import selectors
from collections.abc import Callable, Sequence
from pathlib import Path

from lockstep.protocol.gang import Launch
from lockstep.protocol.layout import unpack_indices
from lockstep.worker.gang.baton import Batons
from lockstep.worker.gang.mpi import mpi_library, reach
from lockstep.worker.gang.mpi.meetings import Meetings
from lockstep.worker.gang.mpi.pmi import Pmi
from lockstep.worker.gang.mpi.pmix import Pmix

ALL_SEATS = slice(None)


class PathClosed(Exception):
    """MPI cannot reach another host. The argument is the message."""


class Wiring:
    def __init__(
        self,
        gang: str,
        launch: Launch,
        batons: Batons,
        selector: selectors.BaseSelector,
        fence: Callable[[bytes], bytes],
        meetings: Meetings,
    ) -> None:
        self._meetings = meetings
        self._gang, self._launch, self._batons = gang, launch, batons
        self._selector, self._plain_fence, self._has_fenced = selector, fence, False
        self._owners = unpack_indices(launch.owners)
        self._ranks = [rank for rank, node in enumerate(self._owners) if node == launch.node]
        numbers = {host: at for at, host in enumerate(dict.fromkeys(launch.hosts))}
        self.is_on_one_host = len(numbers) == 1
        hosts = [numbers[launch.hosts[node]] for node in self._owners]
        self.pmi = Pmi(gang, hosts, selector, self._fence)
        self._pmix: Pmix | None = None

    def begin_again(self, gang: str, launch: Launch) -> None:
        """For another launch of ranks without MPI."""
        self.is_on_one_host = len({*launch.hosts}) == 1
        self.pmi.begin_again(gang)

    def pmix(self, library: str, folder: Path) -> Pmix:
        if self._pmix is None:
            place = (self._owners, self._launch.node, folder)
            peers = (self._fence, self._meetings)
            self._pmix = Pmix(library, self._gang, *place, self._selector, *peers)
        return self._pmix

    def has_joined(self, rank: int) -> bool:
        return any(each and rank in each.joined for each in (self.pmi, self._pmix))

    def has_finalized(self, rank: int) -> bool:
        return any(each and rank in each.finalized for each in (self.pmi, self._pmix))

    def connection_error(self, seats: slice = ALL_SEATS) -> int:
        return self._highest(self._batons.connection_errors(), seats)

    def has_lost_a_peer(self, seats: slice = ALL_SEATS) -> bool:
        return bool(self.connection_error(seats) or self._highest(self._batons.hang_ups(), seats))

    def _highest(self, values: Sequence[int], seats: slice) -> int:
        """Among those seats whose ranks still need their connections."""
        pairs = [*zip(self._ranks, values, strict=True)][seats]
        return max((value for rank, value in pairs if not self.has_finalized(rank)), default=0)

    def _fence(self, data: bytes) -> bytes:
        """MPI's first one comes before its connections, on which it would hang at a firewall."""
        is_first, self._has_fenced = not self._has_fenced, True
        starts_mpi = is_first and (self.pmi.serves_mpi or self._pmix)
        if starts_mpi and not self.is_on_one_host:
            ports, uses_tcp = mpi_library.port_range(), not mpi_library.has_infiniband()
            if complaint := reach.closed_path(self._launch, self._plain_fence, ports, uses_tcp):
                raise PathClosed(complaint)
        return self._plain_fence(data)
