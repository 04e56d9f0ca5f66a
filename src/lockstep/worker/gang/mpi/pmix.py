"""Hosts the PMIx server of Open MPI's own libpmix, which leaves only the fences to Lockstep."""

import ctypes
import functools
import os
import queue
import selectors
from collections import Counter
from collections.abc import Callable, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t, c_uint32, c_void_p
from pathlib import Path
from typing import Any, NoReturn

import xxhash

from lockstep.errors import LockstepError, ProgramError
from lockstep.worker.gang.mpi.meetings import Meetings
from lockstep.worker.gang.mpi.pmi import NO_OTHER_JOBS

_STRING, _SIZE, _UINT32, _PROCESS, _ARRAY, _REGEX = 3, 4, 14, 22, 39, 49
_INFO_BYTES = 552
_DONE_AT_ONCE = -157
_CONNECTED_UPCALL, _FINALIZED_UPCALL, _FENCE_UPCALL, _UPCALLS = 0, 1, 3, 64
_GROUP_UPCALL, _CONSTRUCT = 25, 0
_UPCALLS_OF_OTHER_JOBS = (5, 6, 8, 9)  # publish, lookup, spawn, connect

_Answer = ctypes.CFUNCTYPE(None, c_int, c_char_p, c_size_t, c_void_p, c_void_p, c_void_p)
_Fence = ctypes.CFUNCTYPE(c_int, *[c_void_p] * 5, c_size_t, _Answer, c_void_p)
_InfoAnswer = ctypes.CFUNCTYPE(None, c_int, c_void_p, c_size_t, c_void_p, c_void_p, c_void_p)
_Group = ctypes.CFUNCTYPE(
    c_int, ctypes.c_uint8, c_char_p, c_void_p, c_size_t, c_void_p, c_size_t, _InfoAnswer, c_void_p
)


class _Process(ctypes.Structure):
    _fields_ = (("job", ctypes.c_char * 256), ("rank", c_uint32))


class _Array(ctypes.Structure):
    _fields_ = (("kind", ctypes.c_uint16), ("count", c_size_t), ("address", c_void_p))


def _note(ranks: set[int], process: Any) -> int:
    ranks.add(process[0].rank)
    return _DONE_AT_ONCE


def _refuse() -> NoReturn:
    raise ProgramError(NO_OTHER_JOBS)


class Pmix:
    """It starts threads, so the ranks must have been forked. Each node counts as a host."""

    _exists = False
    _serving: "Pmix | None" = None

    def __init__(
        self,
        library: str,
        gang: str,
        owners: Sequence[int],
        node: int,
        folder: Path,
        selector: selectors.BaseSelector,
        fence: Callable[[bytes], bytes],
        meetings: Meetings,
    ) -> None:
        if Pmix._exists:  # The new ranks have inherited that server, and would wait for ever.
            raise LockstepError("one process can run only one inline gang with Open MPI")
        Pmix._exists = True
        self.joined: set[int] = set()
        self.finalized: set[int] = set()
        self._library = ctypes.CDLL(library, ctypes.RTLD_GLOBAL)
        self._job = gang.encode()
        self._owners, self._fence, self._meetings = owners, fence, meetings
        self._requests = queue.SimpleQueue[Callable[[], None]]()
        self._groups = Counter[bytes]()  # How often each was made.
        self._answers: list[object] = []  # The library reads them later.
        self._total = b""  # The library reads it later, from its own thread.
        self._bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE)
        selector.register(self._bell, selectors.EVENT_READ, self._serve)
        of_process = ctypes.CFUNCTYPE(c_int, ctypes.POINTER(_Process))
        self._handlers = {
            _CONNECTED_UPCALL: of_process(functools.partial(_note, self.joined)),
            _FINALIZED_UPCALL: of_process(functools.partial(_note, self.finalized)),
            _FENCE_UPCALL: _Fence(self._on_fence),
            _GROUP_UPCALL: _Group(self._on_group),
        }
        refuse = ctypes.CFUNCTYPE(c_int)(lambda: self._defer(_refuse))
        self._handlers |= dict.fromkeys(_UPCALLS_OF_OTHER_JOBS, refuse)
        self._upcalls = (c_void_p * _UPCALLS)()
        for at, handler in self._handlers.items():
            self._upcalls[at] = ctypes.cast(handler, c_void_p)
        os.environ.setdefault("PMIX_MCA_gds", "hash")  # The other needs one address in all ranks.
        place = bytes(folder)
        own = {b"pmix.hname": (b"node%d" % node, _STRING), b"pmix.srvr.tmpdir": (place, _STRING)}
        self._call("server_init", self._upcalls, *self._infos(own))
        Pmix._serving = self
        job = self._maps(owners) | dict.fromkeys((b"pmix.tmpdir", b"pmix.nsdir"), (place, _STRING))
        for key in (b"pmix.job.size", b"pmix.univ.size", b"pmix.max.size"):
            job[key] = byref(c_uint32(len(owners))), _UINT32
        local = sum(each == node for each in owners)
        self._call("server_register_nspace", self._job, local, *self._infos(job), None, None)

    @classmethod
    def end(cls) -> None:
        """After an inline gang. A later child would inherit the server, and hang in `MPI_Init`."""
        if server := cls._serving:
            cls._serving = None
            server._library.PMIx_server_finalize()

    def connect(self, rank: int) -> dict[str, str]:
        """A rank's environment variables."""
        process, entries = byref(_Process(self._job, rank)), ctypes.POINTER(c_char_p)()
        self._call("server_register_client", process, os.getuid(), os.getgid(), None, None, None)
        self._call("server_setup_fork", process, byref(entries))
        variables: dict[str, str] = {}
        while entry := entries[len(variables)]:
            name, _, variables[name] = entry.decode().partition("=")
        return variables

    def _maps(self, owners: Sequence[int]) -> dict[bytes, tuple[object, int]]:
        ranks: list[list[bytes]] = [[] for _ in range(max(owners) + 1)]
        for rank, node in enumerate(owners):
            ranks[node].append(b"%d" % rank)
        names = b",".join(b"node%d" % node for node in range(len(ranks)))
        self._call("generate_regex", names, byref(nodes := c_void_p()))
        self._call("generate_ppn", b";".join(map(b",".join, ranks)), byref(places := c_void_p()))
        return {b"pmix.nmap": (nodes, _REGEX), b"pmix.pmap": (places, _REGEX)}

    def _infos(self, entries: dict[bytes, Any]) -> tuple[object, c_size_t]:
        array = ctypes.create_string_buffer(_INFO_BYTES * len(entries))
        for at, (key, (value, kind)) in enumerate(entries.items()):
            self._call("Info_load", byref(array, _INFO_BYTES * at), key, value, kind)
        return array, c_size_t(len(entries))

    def _call(self, name: str, *arguments: object) -> None:
        if (status := self._library[f"PMIx_{name}"](*arguments)) not in (0, _DONE_AT_ONCE):
            raise LockstepError(f"Open MPI cannot start: PMIx_{name} failed with status {status}")

    def _on_fence(self, *arguments: Any) -> int:
        *_, data, nbytes, answer, context = arguments
        ours = ctypes.string_at(data, nbytes)

        def pass_on() -> None:
            self._total = self._fence(ours)
            answer(0, self._total, len(self._total), context, None, None)

        return self._defer(pass_on)

    def _on_group(self, operation: int, name: bytes, members: int, count: int, *rest: Any) -> int:
        """A new group needs a number of its own. Each of its nodes derives the same.

        No member may go on before all have come: Open MPI loses a message that comes too early.
        """
        *_, answer, context = rest
        if operation != _CONSTRUCT:
            return self._defer(lambda: answer(0, None, 0, context, None, None))
        ranks = sorted(each.rank for each in (_Process * count).from_address(members))
        self._groups[group := b"%s %a" % (name, ranks)] += 1
        number = xxhash.xxh3_64_intdigest(group, seed=self._groups[group]) >> 1
        infos = self._infos(
            {
                b"pmix.grp.ctxid": (byref(c_size_t(number)), _SIZE),
                b"pmix.grp.mbrs": (byref(_Array(_PROCESS, count, members)), _ARRAY),
            }
        )
        self._answers.append(infos)
        is_all = ranks[-1] >= len(self._owners)  # The library's wildcard.
        nodes = set(self._owners) if is_all else {self._owners[rank] for rank in ranks}
        release = functools.partial(answer, 0, *infos, context, None, None)
        return self._defer(lambda: self._meetings.enter(number, nodes, release))

    def _defer(self, request: Callable[[], None]) -> int:
        """From the library's thread to the launcher's own."""
        self._requests.put(request)
        os.eventfd_write(self._bell, 1)
        return 0

    def _serve(self) -> None:
        os.eventfd_read(self._bell)
        self._requests.get()()
