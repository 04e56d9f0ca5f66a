"""Hosts the PMIx server of Open MPI's own libpmix, which leaves only the fences to Lockstep."""

import ctypes
import functools
import os
import queue
import selectors
from collections.abc import Callable, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t, c_uint32, c_void_p
from pathlib import Path
from typing import Any

from lockstep.errors import LockstepError

_STRING, _UINT32, _REGEX = 3, 14, 49
_INFO_BYTES = 552
_DONE_AT_ONCE = -157
_CONNECTED_UPCALL, _FINALIZED_UPCALL, _FENCE_UPCALL, _UPCALLS = 0, 1, 3, 64

_Answer = ctypes.CFUNCTYPE(None, c_int, c_char_p, c_size_t, c_void_p, c_void_p, c_void_p)
_Fence = ctypes.CFUNCTYPE(c_int, *[c_void_p] * 5, c_size_t, _Answer, c_void_p)


class _Process(ctypes.Structure):
    _fields_ = (("job", ctypes.c_char * 256), ("rank", c_uint32))


def _note(ranks: set[int], process: Any) -> int:
    ranks.add(process[0].rank)
    return _DONE_AT_ONCE


class Pmix:
    """It starts threads, so the ranks must have been forked. Each node counts as a host."""

    _exists = False

    def __init__(
        self,
        library: str,
        gang: str,
        owners: Sequence[int],
        node: int,
        folder: Path,
        selector: selectors.BaseSelector,
        fence: Callable[[bytes], bytes],
    ) -> None:
        if Pmix._exists:  # The new ranks have inherited that server, and would wait for ever.
            raise LockstepError("one process can run only one inline gang with Open MPI")
        Pmix._exists = True
        self.joined: set[int] = set()
        self.finalized: set[int] = set()
        self._library = ctypes.CDLL(library, ctypes.RTLD_GLOBAL)
        self._job = gang.encode()
        self._fence = fence
        self._entered: queue.SimpleQueue[tuple[bytes, Any, int]] = queue.SimpleQueue()
        self._total = b""  # The library reads it later, from its own thread.
        self._bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE)
        selector.register(self._bell, selectors.EVENT_READ, self._pass_fence)
        of_process = ctypes.CFUNCTYPE(c_int, ctypes.POINTER(_Process))
        self._handlers = {
            _CONNECTED_UPCALL: of_process(functools.partial(_note, self.joined)),
            _FINALIZED_UPCALL: of_process(functools.partial(_note, self.finalized)),
            _FENCE_UPCALL: _Fence(self._on_fence),
        }
        self._upcalls = (c_void_p * _UPCALLS)()
        for at, handler in self._handlers.items():
            self._upcalls[at] = ctypes.cast(handler, c_void_p)
        os.environ.setdefault("PMIX_MCA_gds", "hash")  # The other needs one address in all ranks.
        place = bytes(folder)
        own = {b"pmix.hname": (b"node%d" % node, _STRING), b"pmix.srvr.tmpdir": (place, _STRING)}
        self._call("server_init", self._upcalls, *self._infos(own))
        job = self._maps(owners) | dict.fromkeys((b"pmix.tmpdir", b"pmix.nsdir"), (place, _STRING))
        for key in (b"pmix.job.size", b"pmix.univ.size", b"pmix.max.size"):
            job[key] = byref(c_uint32(len(owners))), _UINT32
        local = sum(each == node for each in owners)
        self._call("server_register_nspace", self._job, local, *self._infos(job), None, None)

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
        self._entered.put((ctypes.string_at(data, nbytes), answer, context))
        os.eventfd_write(self._bell, 1)
        return 0

    def _pass_fence(self) -> None:
        os.eventfd_read(self._bell)
        ours, answer, context = self._entered.get()
        self._total = self._fence(ours)
        answer(0, self._total, len(self._total), context, None, None)
