"""Serves PMI-1, by which the ranks of MPICH, and of MPIs derived from it, find each other."""

import functools
import itertools
import selectors
import socket
from collections.abc import Callable, Sequence

from lockstep.errors import ProgramError

NO_OTHER_JOBS = (
    "a gang's ranks cannot meet other jobs, so they cannot call MPI_Comm_spawn, MPI_Publish_name "
    "or MPI_Lookup_name, nor Open MPI's MPI_Comm_connect and MPI_Comm_accept"
)

_VALUE_CHARS_MIN = 1024
_OF_OTHER_JOBS = (b"spawn", b"publish_name", b"unpublish_name", b"lookup_name")


class Aborted(Exception):
    """A rank has called `MPI_Abort`. The arguments are its number and the error code."""


class Pmi:
    """For one node's ranks. `fence` gives some bytes to all nodes, and returns those of all."""

    def __init__(
        self,
        gang: str,
        hosts: Sequence[int],
        selector: selectors.BaseSelector,
        fence: Callable[[bytes], bytes],
    ) -> None:
        """`hosts` has a number for each rank of the gang. Ranks with the same share memory."""
        self.joined: set[int] = set()
        self.finalized: set[int] = set()
        self.serves_mpi = False  # And not `rank.connect`.
        self._size = len(hosts)
        self._selector = selector
        self._fence = fence
        self._values = {b"PMI_process_mapping": (mapping := _mapping(hosts))}
        self._new: list[bytes] = []
        self._links: dict[int, socket.socket] = {}
        self._arrived = 0
        chars = max(_VALUE_CHARS_MIN, len(mapping) + 1)
        self._answers = {
            b"init": b"response_to_init pmi_version=1 pmi_subversion=1 rc=0",
            b"get_maxes": b"maxes kvsname_max=256 keylen_max=64 vallen_max=%d" % chars,
            b"get_appnum": b"appnum appnum=0",
            b"get_universe_size": b"universe_size size=%d" % len(hosts),
            b"put": b"put_result rc=0",
            b"get": b"get_result rc=-1 msg=missing value=unknown",
            b"finalize": b"finalize_ack",
        }
        self._name(gang)

    def begin_again(self, gang: str) -> None:
        """For another launch of ranks without MPI."""
        self._values.clear()
        self._name(gang)

    def connect(self, rank: int) -> tuple[socket.socket, dict[str, str]]:
        """The socket that a rank must inherit, and its environment variables."""
        ours, theirs = socket.socketpair()
        theirs.set_inheritable(True)
        self._links[rank] = ours
        read = functools.partial(self._read, rank, bytearray())
        self._selector.register(ours, selectors.EVENT_READ, read)
        numbers = {"PMI_FD": theirs.fileno(), "PMI_RANK": rank, "PMI_SIZE": self._size}
        return theirs, {name: str(number) for name, number in numbers.items()}

    def close(self) -> None:
        for link in self._links.values():
            link.close()

    def _name(self, gang: str) -> None:
        self._answers[b"get_my_kvsname"] = b"my_kvsname kvsname=" + gang.encode()

    def _read(self, rank: int, inbox: bytearray) -> None:
        link = self._links[rank]
        try:
            if not (data := link.recv(1 << 16)):
                raise ConnectionResetError
            *lines, inbox[:] = bytes(inbox + data).split(b"\n")
            for line in lines:
                self._answer(rank, dict(each.partition(b"=")[::2] for each in line.split()))
        except (ConnectionError, KeyError):  # MPI then says that its request has failed.
            self._selector.unregister(link)
            link.close()

    def _answer(self, rank: int, request: dict[bytes, bytes]) -> None:
        self.joined.add(rank)
        command = request.get(b"mcmd") or request[b"cmd"]
        if command in _OF_OTHER_JOBS:
            raise ProgramError(NO_OTHER_JOBS)
        self.serves_mpi |= command == b"init"
        if command == b"abort":
            raise Aborted(rank, int(request.get(b"exitcode", 1)))
        if command == b"finalize":
            self.finalized.add(rank)
        if command == b"put":
            self._values[request[b"key"]] = request[b"value"]
            self._new.append(b"%s=%s " % (request[b"key"], request[b"value"]))
        if command == b"barrier_in":
            self._arrive()
        elif command == b"get" and (value := self._values.get(request[b"key"])) is not None:
            self._links[rank].sendall(b"cmd=get_result rc=0 value=%s\n" % value)
        else:
            self._links[rank].sendall(b"cmd=%s\n" % self._answers[command])

    def _arrive(self) -> None:
        self._arrived += 1
        if self._arrived == len(self._links):
            ours, self._new, self._arrived = b"".join(self._new), [], 0
            self._values.update(each.partition(b"=")[::2] for each in self._fence(ours).split())
            for link in self._links.values():
                if link.fileno() >= 0:
                    link.sendall(b"cmd=barrier_out\n")


def _mapping(hosts: Sequence[int]) -> bytes:
    """In triples: a first host, how many hosts follow on from it, and the ranks on each."""
    triples: list[list[int]] = []
    for host, ranks in itertools.groupby(hosts):
        count = len([*ranks])
        if triples and triples[-1][2] == count and sum(triples[-1][:2]) == host:
            triples[-1][1] += 1
        else:
            triples.append([host, 1, count])
    return b"(vector,%s)" % b",".join(b"(%d,%d,%d)" % (*each,) for each in triples)
